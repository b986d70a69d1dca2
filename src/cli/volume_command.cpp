#include <fmt/chrono.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/deletion.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "client/bucket_settings.h"
#include "fleet/history_choice.h"
#include "fleet/lost_shards.h"
#include "fleet/volumes.h"
#include "gateway/s3/shard_sweep.h"
#include "orchestrator/json.h"
#include "orchestrator/volume_requests.h"

namespace fhv {
namespace {

std::string describe_limit(std::uint64_t limit, std::string text) { return limit == 0 ? "none" : std::move(text); }

Task<Status> run_show(const Arguments& arguments, Transport& transport) {
  const Result<LocatedVolume> inspected = co_await inspect_volume(transport, arguments.get_text("NAME"));
  if (!inspected) co_return std::unexpected(inspected.error());
  const ShardSet set(inspected->view, inspected->get_volume());
  const VolumeView volume = set.merge_shards();
  if (arguments.is_json) {
    print_json(format_volume(inspected->view, set.get_root()));
    co_return Status();
  }
  const Configuration& configuration = volume.configuration;
  const VolumeProperties& properties = configuration.properties;
  std::vector<TableRow> rows = {
      {"name", properties.name},
      {"kind", std::string(get_kind_name(properties.kind))},
      {"size", describe_limit(properties.size_bytes, format_size(properties.size_bytes))},
      {"allocated", format_size(volume.allocated_bytes)},
      {"IOPS limit", describe_limit(properties.iops_limit, std::to_string(properties.iops_limit))},
      {"bandwidth limit", describe_limit(properties.bandwidth_limit, format_size(properties.bandwidth_limit) + "/s")},
      {"state", std::string(get_state_name(volume.state))},
      {"generation", std::to_string(configuration.generation)}};
  if (is_sharded(properties)) {
    rows.push_back(
        {"shards", fmt::format("{} of {}", set.get_shards().size(), format_size(get_shard_size(properties)))});
  }
  if (volume.state == VolumeState::unknown) rows.push_back({"needed nodes", join_names(volume.needed_nodes)});
  if (set.get_root().state != VolumeState::unknown) {
    rows.insert(rows.end(),
                {{"owner", configuration.owner.name},
                 {"mirror", configuration.mirror.name},
                 {"witness", configuration.witness.name + (volume.is_witness_confirmed ? "" : " (unconfirmed)")},
                 {"complete copies", join_names(volume.complete_copies)}});
  }
  if (!volume.damage.empty()) rows.push_back({"damage", volume.damage});
  if (volume.lost_mutation_count > 0) rows.push_back({"lost writes", std::to_string(volume.lost_mutation_count)});
  if (!volume.conflicting_nodes.empty()) rows.push_back({"other history on", join_names(volume.conflicting_nodes)});
  if (!properties.tenant.empty()) rows.push_back({"tenant", properties.tenant});
  if (volume.move) rows.push_back({"move", describe_move(*volume.move)});
  print_table({}, rows);
  if (arguments.has_value("--shards")) print_volumes({set}, true);
  co_return Status();
}

Task<Status> run_history(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, root, co_await find_volume_members(transport, arguments.get_text("NAME")));
  const Result<LocatedVolume> located = select_shard(root, arguments.find_number("--shard").value_or(0));
  if (!located) co_return std::unexpected(located.error());
  const Result<Configuration> configuration = co_await fetch_history(transport, located->get_volume());
  if (!configuration) co_return std::unexpected(configuration.error());
  if (arguments.is_json) {
    print_json(format_history(*configuration));
    co_return Status();
  }
  std::vector<TableRow> rows;
  for (const HistoryEntry& entry : configuration->history) {
    rows.push_back({std::to_string(entry.generation),
                    fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(entry.unix_ms / 1000))),
                    std::string(get_cause_name(entry.cause)), entry.initiator, entry.owner, entry.mirror,
                    entry.witness});
  }
  print_table({"GENERATION", "TIME", "CAUSE", "INITIATOR", "OWNER", "MIRROR", "WITNESS"}, rows);
  co_return Status();
}

Task<Status> apply_change(const Arguments& arguments, Transport& transport, PropertyChange change) {
  const Result<VolumeStatus> status =
      co_await update_user_volume(transport, arguments.get_text("NAME"), change, get_initiator());
  if (!status) co_return std::unexpected(status.error());
  print_result(arguments.is_json, format_record(*status), "Updated " + describe_configuration(status->configuration));
  co_return Status();
}

Task<Status> run_resize(const Arguments& arguments, Transport& transport) {
  return apply_change(
      arguments, transport,
      {.size_bytes = arguments.get_number("--size"), .shard_size = arguments.find_number("--shard-size")});
}

Task<Status> run_set_tenant(const Arguments& arguments, Transport& transport) {
  return apply_change(arguments, transport, {.tenant = arguments.get_text("TENANT")});
}

Task<Status> run_limit(const Arguments& arguments, Transport& transport) {
  const PropertyChange change{.iops_limit = arguments.find_number("--iops"),
                              .bandwidth_limit = arguments.find_number("--bandwidth")};
  if (!change.iops_limit && !change.bandwidth_limit) {
    co_return make_error(ErrorCode::invalid_argument, "give --iops, --bandwidth or both");
  }
  co_return co_await apply_change(arguments, transport, change);
}

Task<Status> run_delete(const Arguments& arguments, Transport& transport) {
  const std::vector<std::string> names = arguments.get_list("NAME");
  const std::string id_text = arguments.get_text("--id");
  const char* id_end = id_text.data() + id_text.size();
  VolumeId id;
  const bool is_id_valid = std::from_chars(id_text.data(), id_end, id.value, 16).ptr == id_end && id;
  if (arguments.has_value("--id") && (!is_id_valid || names.size() != 1)) {
    co_return make_error(ErrorCode::invalid_argument, "--id {:?} must be the hexadecimal id of the only named volume",
                         id_text);
  }
  DeletionMode mode = arguments.has_value("--with-snapshots") ? DeletionMode::with_snapshots : DeletionMode::plain;
  if (arguments.has_value("--force")) mode = DeletionMode::forced;
  if (arguments.has_value("--ignore-compliance-locks")) mode = DeletionMode::unconditional;
  co_return co_await delete_in_order(arguments, names, [&](std::size_t index) {
    return delete_user_volume(transport, names[index], mode, get_initiator(), id);
  });
}

// Yields nullopt for a volume without data shards.
Task<Result<std::optional<std::uint64_t>>> sweep_volume(Transport& transport, const Configuration& configuration) {
  if (configuration.properties.kind != VolumeKind::bucket || !is_sharded(configuration.properties))
    co_return std::nullopt;
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = 10s});
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume(configuration.properties.name));
  const Result<std::uint64_t> freed_count = co_await s3::sweep_data_shards(*root);
  if (freed_count) co_return *freed_count;
  co_return make_error(ErrorCode::unknown,
                       "the shards of bucket '{}' may hold unreferenced data, so repeat the command: {}",
                       configuration.properties.name, freed_count.error().message);
}

// The lost mutations are unknown, and can have enabled object lock.
Task<std::string> describe_lost_locks(Transport& transport, const std::string& bucket_name) {
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = 10s});
  const auto root = co_await client->open_volume(bucket_name);
  if (root && co_await bucket::has_object_lock(**root) == true) {
    co_return "The bucket has object lock: the locked versions, retentions and legal holds among the lost writes are "
        "lost too, also in compliance mode";
  }
  co_return "If the lost writes enabled object lock, their locked versions are lost too";
}

Task<Result<VolumeStatus>> resume_volume(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  const bool allows_mix = arguments.has_value("--allow-mix");
  if (arguments.has_value("--keep"))
    co_return co_await keep_history(transport, name, arguments.get_list("--keep"), allows_mix, get_initiator());
  if (allows_mix) co_return make_error(ErrorCode::invalid_argument, "--allow-mix needs --keep");
  FHV_TRY(co_return, co_await restart_lost_shards(transport, name, get_initiator()));
  co_return co_await accept_volume_loss(transport, name, get_initiator());
}

Task<Status> run_accept_loss(const Arguments& arguments, Transport& transport) {
  const Result<VolumeStatus> status = co_await resume_volume(arguments, transport);
  // A command that has no loss left to accept still finishes the sweep of an interrupted one.
  const std::optional<VolumeStatus> record = status ? *status : get_refusal_status(status.error());
  if (!status && (!record || record->state != LocalState::attached || arguments.has_value("--keep")))
    co_return std::unexpected(status.error());
  if (status && !arguments.is_json) print_line("Resumed " + describe_configuration(status->configuration));
  if (status && !arguments.is_json && status->configuration.properties.kind == VolumeKind::bucket)
    print_line(
        "The loss can include revocations, so this volume's own access keys are suspended: see `fhv key list`, "
        "and run `fhv key resume` or `fhv key revoke` for each");
  std::string lock_warning;
  if (status && status->configuration.properties.kind == VolumeKind::bucket)
    lock_warning = co_await describe_lost_locks(transport, status->configuration.properties.name);
  if (!lock_warning.empty() && !arguments.is_json) print_line(lock_warning);
  FHV_TRY_VALUE(co_return, freed_count, co_await sweep_volume(transport, record->configuration));
  if (!status && !freed_count) co_return std::unexpected(status.error());
  Json document = format_record(*record);
  if (!lock_warning.empty()) document["lock_warning"] = lock_warning;
  if (freed_count) document["freed_blob_count"] = *freed_count;
  if (arguments.is_json) print_json(document);
  if (!status && !arguments.is_json) print_line("No loss is left to accept");
  if (freed_count.value_or(0) > 0 && !arguments.is_json)
    print_line(fmt::format("Freed {} unreferenced blobs in its shards", *freed_count));
  co_return Status();
}

const CommandRegistration kShow({
    .name = "volume show",
    .summary = "Show a volume's state, members and move",
    .parameters = {kVolumeParameter, kShardsParameter},
    .run = run_with_transport<run_show>,
});

const CommandRegistration kHistory({
    .name = "volume history",
    .summary = "Show the time, cause and initiator of a volume's last 32 generations",
    .parameters = {kVolumeParameter, kShardParameter},
    .run = run_with_transport<run_history>,
});

const CommandRegistration kResize({
    .name = "volume resize",
    .summary = "Grow a block volume, or change the quota of a file tree or bucket, online",
    .parameters = {kVolumeParameter,
                   {.name = "--size", .help = "The new size", .type = ValueType::size, .is_required = true},
                   {.name = "--shard-size",
                    .help = "For a volume without shards, the size of those that it gains; 0 keeps it whole",
                    .type = ValueType::size}},
    .run = run_with_transport<run_resize>,
});

const CommandRegistration kSetTenant({
    .name = "volume set-tenant",
    .summary = "Give a disk or a file tree to another tenant, or a bucket to its first one",
    .parameters = {kVolumeParameter, {.name = "TENANT", .help = "The new tenant", .is_required = true}},
    .run = run_with_transport<run_set_tenant>,
});

const CommandRegistration kLimit({
    .name = "volume limit",
    .summary = "Limit a volume's requests or bytes per second",
    .parameters = {kVolumeParameter,
                   {.name = "--iops", .help = "Requests per second; 0 is unlimited", .type = ValueType::integer},
                   {.name = "--bandwidth", .help = "Bytes per second; 0 is unlimited", .type = ValueType::size}},
    .run = run_with_transport<run_limit>,
});

const CommandRegistration kAcceptLoss({
    .name = "volume accept-loss",
    .summary =
        "Resume a volume without the writes that both of its copies lost, or those of another history; irreversible",
    .parameters = {kVolumeParameter,
                   {.name = "--keep",
                    .help = "Of two histories, keep the one whose copy this node holds. Repeat it for further shards",
                    .type = ValueType::node,
                    .is_repeated = true},
                   {.name = "--allow-mix",
                    .help = "Also if other shards have no copy of that history, and so keep their present data",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_accept_loss>,
});

const CommandRegistration kDelete({
    .name = "volume delete",
    .summary = "Delete volumes and their data, stopping at the first failure",
    .parameters =
        {{.name = "NAME", .help = "The volumes", .is_required = true, .is_repeated = true},
         {.name = "--with-snapshots", .help = "Also if it has snapshots, unless one is open", .type = ValueType::flag},
         {.name = "--force", .help = "Also if a client may use it, or it has snapshots", .type = ValueType::flag},
         {.name = "--ignore-compliance-locks",
          .help = "Like --force, and also if it has versions that are locked in compliance mode",
          .type = ValueType::flag},
         {.name = "--id", .help = "The volume's id, needed if several volumes have the name"}},
    .run = run_with_transport<run_delete>,
});

}  // namespace
}  // namespace fhv
