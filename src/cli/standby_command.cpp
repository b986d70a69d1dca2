#include <csignal>
#include <nlohmann/json.hpp>

#include "backup/scheduler.h"
#include "backup/transfer.h"
#include "base/log.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/metrics_server.h"
#include "cli/service_manager.h"
#include "gateway/s3/key_replication.h"
#include "orchestrator/import_requests.h"
#include "rpc/cluster_secret.h"
#include "store/packed_changes.h"
#include "volume/snapshot/commands.h"

namespace fhv {
namespace {

// Outlasts a failover.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kMinInterval = 1s;
constexpr std::uint64_t kMaxKeepCount = snapshot::kMaxCatalogSize - 12;

// The backups to different standby clusters must not delete each other's snapshots.
std::string make_snapshot_prefix(const std::filesystem::path& standby_directory) {
  const Bytes text = Bytes::copy_from(standby_directory.string());
  return fmt::format("backup-{:08x}-", static_cast<std::uint32_t>(compute_payload_checksum({&text, 1})));
}

// Only this file has the revocations from before the nodes stored them. The command also runs without it.
std::vector<std::string> read_revoked_token_names(const Arguments& arguments) {
  return load_cluster_secret(arguments.cluster_directory).value_or(ClusterSecret{}).revoked_token_names;
}

Task<Status> copy_all_revocations(const Arguments& arguments, backup::BackupSite source, backup::BackupSite standby) {
  const Status status = co_await s3::copy_revocations(source.transport, standby.transport, standby.client,
                                                      read_revoked_token_names(arguments));
  FHV_TRY(co_return, co_await s3::copy_tenant_revocations(source.client, standby.transport, standby.client,
                                                          arguments.get_list("NAME")));
  co_return status;
}

std::string format_summary(const backup::BackupSummary& summary) {
  return fmt::format("{} copied, {} unchanged, {} failed", summary.copied_count, summary.unchanged_count,
                     summary.failures.size());
}

Task<Status> run_single_pass(const Arguments& arguments, backup::BackupScheduler& scheduler) {
  FHV_TRY(co_return, co_await scheduler.start_pass());
  co_await scheduler.wait_until_idle();
  const backup::BackupSummary summary = scheduler.take_summary();
  if (!summary.failures.empty()) {
    const auto& [name, error] = *summary.failures.begin();
    co_return make_error(ErrorCode::unknown, "{}. The first failure is of '{}': {}", format_summary(summary), name,
                         error.message);
  }
  print_result(arguments.is_json,
               {{"copied_count", summary.copied_count}, {"unchanged_count", summary.unchanged_count}},
               format_summary(summary));
  co_return Status();
}

Task<Status> run_backups(const Arguments& arguments, Transport& source) {
  const Duration interval = arguments.get_duration("--interval");
  const std::uint64_t keep_count = arguments.get_number("--keep");
  if (!arguments.has_value("--once") && interval < kMinInterval)
    co_return make_error(ErrorCode::invalid_argument, "without --once, --interval must be given and at least 1s");
  if (keep_count == 0 || keep_count > kMaxKeepCount)
    co_return make_error(ErrorCode::invalid_argument, "--keep is {}, but must be 1 to {}", keep_count, kMaxKeepCount);
  const std::string standby_text = arguments.get_text("--to-cluster");
  FHV_TRY(co_return, check_cluster_directory(standby_text, Identity::Role::administrator));
  std::error_code error;
  const std::filesystem::path standby_directory = std::filesystem::canonical(standby_text, error);
  if (error) co_return make_system_error(error.value(), fmt::format("resolve {}", standby_text));
  if (std::filesystem::equivalent(standby_directory, arguments.cluster_directory, error))
    co_return make_error(ErrorCode::invalid_argument, "--to-cluster {} is the source cluster", standby_text);
  const Result<std::unique_ptr<Transport>> standby = open_transport(standby_directory);
  if (!standby) co_return make_failure(standby.error());
  FHV_TRY_VALUE(co_return, metrics_server, start_metrics_server(arguments));
  std::signal(SIGPIPE, SIG_IGN);

  const std::unique_ptr<Client> source_client = create_client(source, {kRetryTimeout});
  const std::unique_ptr<Client> standby_client = create_client(**standby, {kRetryTimeout});
  backup::BackupPolicy policy{make_snapshot_prefix(standby_directory), keep_count,
                              std::bind_front(backup::transfer_snapshot, arguments.cluster_directory, standby_directory,
                                              import_backup_stream, arguments.has_value("--bypass-governance"))};
  policy.copy_access_keys =
      std::bind_front(s3::copy_access_keys, std::ref(*source_client), std::ref(**standby), std::ref(*standby_client));
  policy.copy_revocations = [&] {
    return copy_all_revocations(arguments, {source, *source_client}, {**standby, *standby_client});
  };
  backup::BackupScheduler scheduler({source, *source_client}, {**standby, *standby_client}, std::move(policy),
                                    arguments.get_list("NAME"));
  if (arguments.has_value("--once")) co_return co_await run_single_pass(arguments, scheduler);
  get_metric(MetricType::gauge, "fhv_backup_interval_seconds", "The time between two passes") = interval / 1s;
  notify_readiness();
  while (true) {
    const Instant next_pass_time = get_time() + interval;
    const Status status = co_await scheduler.start_pass();
    if (!status) log_message(LogLevel::warning, "cannot list the source's volumes: {}", status.error().message);
    co_await sleep_for(std::max<Duration>(next_pass_time - get_time(), {}));
    log_message(LogLevel::info, "{}", format_summary(scheduler.take_summary()));
  }
}

const CommandRegistration kRun({
    .name = "backup run",
    .summary = "Keep copies of volumes and access keys in a standby cluster up to date",
    .parameters = {{.name = "NAME", .help = "The volumes; all by default", .is_repeated = true},
                   {.name = "--to-cluster",
                    .help = "The directory of the standby cluster",
                    .type = ValueType::path,
                    .is_required = true},
                   {.name = "--interval", .help = "The time between two passes", .type = ValueType::duration},
                   {.name = "--keep",
                    .help = "How many backups of each volume the standby keeps",
                    .type = ValueType::integer,
                    .default_value = "24"},
                   {.name = "--once", .help = "Make one pass and exit", .type = ValueType::flag},
                   {.name = "--bypass-governance",
                    .help = "Follow the removal of object versions with a legal hold or a governance retention",
                    .type = ValueType::flag},
                   kMetricsListenParameter,
                   kMetricsAllowParameter},
    .run = run_with_transport<run_backups>,
});

}  // namespace
}  // namespace fhv
