#include "fleet/split_buckets.h"

#include "client/bucket_allowances.h"
#include "client/bucket_settings.h"
#include "client/routed_volume.h"
#include "io/partial_effect.h"
#include "io/task_pool.h"
#include "volume/bucket/deletion_check.h"

namespace fhv {
namespace {

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};
constexpr std::string_view kUnfinishedDeletion = "the bucket may be closed; its owner then finishes the deletion";

Task<Status> visit_range(VolumeClient& root, std::uint32_t index, const bucket::RangeVisitor& visitor) {
  const auto range = co_await bucket::open_bucket_shard(root, index);
  if (!range) co_return make_error(ErrorCode::unreachable, "shard {}: {}", index, range.error().message);
  co_return co_await visitor(index, **range);
}

// The root comes first, and its reply makes the map current.
Task<Status> visit_serving_ranges(VolumeClient& root, const std::set<std::uint32_t>& skipped_indexes,
                                  const bucket::RangeVisitor& visitor) {
  if (!skipped_indexes.contains(0)) FHV_TRY(co_return, co_await visit_range(root, 0, visitor));
  std::vector<Task<Status>> tasks;
  for (const std::uint32_t index : list_shard_indexes(root.get_configuration().properties, ShardType::range)) {
    if (!skipped_indexes.contains(index)) tasks.push_back(visit_range(root, index, visitor));
  }
  co_return co_await await_first_failure(std::move(tasks), kMaxConcurrentShardCount);
}

template <typename Operation>
Task<Status> run_on_ranges(VolumeClient& root, const std::set<std::uint32_t>& skipped_indexes, Operation operation) {
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor run_on_range = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY(co_return, co_await bucket::run_operation(range, operation));
    co_return Status();
  };
  co_return co_await visit_serving_ranges(root, skipped_indexes, run_on_range);
}

// Fails if `range` has a retention in compliance mode, and otherwise yields whether it has object lock.
Task<Result<bool>> search_range(VolumeClient& root, VolumeClient& range, bool reads_versions) {
  const std::string name = root.get_configuration().properties.name;
  bucket::FindComplianceLock command{get_unix_milliseconds()};
  if (reads_versions) command.cursor.emplace();
  while (true) {
    auto found = co_await bucket::run_operation(range, command);
    // An owner of release 0.5 cannot decode the command.
    if (!found && found.error().code == ErrorCode::invalid_argument) {
      FHV_TRY_VALUE(co_return, has_lock, co_await bucket::has_object_lock(root));
      if (has_lock) co_return bucket::make_compliance_error(name, 0);
      co_return false;
    }
    FHV_TRY(co_return, found);
    if (found->until_unix_ms != 0) co_return bucket::make_compliance_error(name, found->until_unix_ms);
    if (found->next_cursor.empty()) co_return found->has_object_lock;
    command.cursor = std::move(found->next_cursor);
  }
}

Task<Result<ComplianceCheck>> search_ranges(VolumeClient& root, const std::set<std::uint32_t>& skipped_indexes,
                                            bool reads_versions) {
  bool has_lock = false;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const bucket::RangeVisitor search = [&](std::uint32_t, VolumeClient& range) -> Task<Status> {
    FHV_TRY_VALUE(co_return, has_range_lock, co_await search_range(root, range, reads_versions));
    has_lock |= has_range_lock;
    co_return Status();
  };
  FHV_TRY(co_return, co_await visit_serving_ranges(root, skipped_indexes, search));
  if (!has_lock) co_return ComplianceCheck::pending;
  const VolumeProperties& properties = root.get_configuration().properties;
  const auto is_skipped = [&](std::uint32_t index) { return skipped_indexes.contains(index); };
  if (is_skipped(0) || std::ranges::any_of(list_shard_indexes(properties, ShardType::range), is_skipped))
    co_return bucket::make_compliance_error(properties.name, 0);
  co_return ComplianceCheck::searched;
}

Task<Status> close_root(VolumeClient& root, bucket::SettingsEpoch attempt) {
  const bucket::CloseBucket command{.attempt = attempt, .is_forced = true, .keeps_compliance_locks = true};
  const auto closed = co_await bucket::execute_operation(root, command);
  if (!closed) co_return make_partial_failure(closed.error(), std::string(kUnfinishedDeletion));
  if (closed->outcome == bucket::Outcome::ok) co_return Status();
  co_return make_error(ErrorCode::busy, "bucket '{}' may have gained compliance locks meanwhile; repeat the command",
                       root.get_configuration().properties.name);
}

// No range takes a version during the attempt, so none gets a lock between its check and the closing of the root.
Task<Status> close_root_with_object_lock(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, begun, co_await bucket::execute_operation(root, bucket::BeginClosing{.is_forced = true}));
  if (begun.outcome == bucket::Outcome::bucket_closed) co_return Status();  // DeleteBucket has found it empty.
  if (begun.outcome != bucket::Outcome::ok) co_return bucket::make_outcome_error(root, begun.outcome);
  const bucket::SettingsEpoch attempt = begun.reply;
  Status status = co_await bucket::publish_settings(root);
  if (status) {
    const std::set<std::uint32_t> no_indexes;
    const Result<ComplianceCheck> searched = co_await search_ranges(root, no_indexes, /*reads_versions=*/false);
    if (!searched) status = std::unexpected(searched.error());
  }
  if (status) status = co_await close_root(root, attempt);
  if (!status && co_await bucket::run_operation(root, bucket::CancelClosing{attempt}))
    std::ignore = co_await bucket::publish_settings(root);
  co_return status;
}

Task<Status> check_range_unlocked(RoutingContext& context, Configuration shard) {
  const VolumeProperties properties = shard.properties;
  RoutedVolume range(context, kClientOptions, std::move(shard));
  bucket::FindComplianceLock command{get_unix_milliseconds(), std::string()};
  auto found = co_await bucket::run_operation(range, command);
  // An accepted loss of the root can have removed the setting, and kept a version.
  while (found && !found->has_object_lock && found->until_unix_ms == 0 && !found->next_cursor.empty()) {
    command.cursor = std::move(found->next_cursor);
    found = co_await bucket::run_operation(range, command);
  }
  if (!found) {
    co_return make_error(ErrorCode::busy,
                         "the root of bucket '{}' is lost, and shard {} cannot be searched for compliance locks: {}; "
                         "only an operator's --ignore-compliance-locks deletes it now",
                         properties.name, get_shard_index(properties), found.error().message);
  }
  if (!found->has_object_lock && found->until_unix_ms == 0) co_return Status();
  co_return bucket::make_compliance_error(properties.name, found->until_unix_ms);
}

}  // namespace

Task<Status> close_bucket_by_force(Transport& transport, Configuration root, std::set<std::uint32_t> skipped_indexes,
                                   ComplianceCheck compliance_check) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  // A range answers this also during a restore.
  FHV_TRY(co_return, co_await run_on_ranges(volume, skipped_indexes, bucket::ListKeys{}));
  if (compliance_check == ComplianceCheck::searched) FHV_TRY(co_return, co_await close_root_with_object_lock(volume));
  if (compliance_check == ComplianceCheck::pending && !skipped_indexes.contains(0))
    FHV_TRY(co_return, co_await close_root(volume, {}));
  const Status closed = co_await run_on_ranges(
      volume, skipped_indexes, bucket::CloseBucket{.attempt = bucket::kDecidedClosingAttempt, .is_forced = true});
  co_return closed ? closed : make_partial_failure(closed.error(), std::string(kUnfinishedDeletion));
}

Task<Result<ComplianceCheck>> search_compliance_locks(Transport& transport, Configuration root,
                                                      std::set<std::uint32_t> skipped_indexes) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  Result<ComplianceCheck> check = co_await search_ranges(volume, skipped_indexes, /*reads_versions=*/true);
  // The owner of a whole bucket decides without a search, as far as it can. So a damaged one can still be deleted.
  if (!check && check.error().code != ErrorCode::busy && !has_range_shards(volume.get_configuration().properties))
    co_return ComplianceCheck::pending;
  co_return check;
}

Task<Status> check_ranges_unlocked(Transport& transport, std::vector<Configuration> shards) {
  RoutingContext context{transport};
  std::vector<Task<Status>> checks;
  checks.reserve(shards.size());
  for (Configuration& shard : shards) checks.push_back(check_range_unlocked(context, std::move(shard)));
  co_return co_await await_first_failure(std::move(checks), kMaxConcurrentShardCount);
}

Task<Status> apply_bucket_quota(Transport& transport, Configuration root) {
  RoutingContext context{transport};
  RoutedVolume volume(context, kClientOptions, std::move(root));
  const Result<std::uint64_t> recalled = co_await bucket::recall_allowances(volume);
  if (recalled) co_return Status();
  co_return make_partial_failure(recalled.error(), "the quota is changed, but does not limit every shard yet");
}

}  // namespace fhv
