#include "client/bucket_settings.h"

namespace fhv::bucket {
namespace {

// Yields `ok` only if the root is closed.
Task<Result<Outcome>> finish_closing(VolumeClient& root, KeyId key, SettingsEpoch attempt) {
  bool are_all_prepared = true;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor prepare_shard = [&](std::uint32_t, VolumeClient& shard) -> Task<Status> {
    FHV_TRY_VALUE(co_return, prepared_attempt, co_await copy_settings(root, shard));
    are_all_prepared &= prepared_attempt == attempt;
    co_return Status();
  };
  if (const Status prepared = co_await visit_range_shards(root, prepare_shard); !prepared)
    co_return make_error(ErrorCode::busy, "{}", prepared.error().message);
  if (!are_all_prepared) co_return Outcome::settings_changed;
  FHV_TRY_VALUE(co_return, closed, co_await execute_operation(root, CloseBucket{attempt}, {}, key));
  co_return closed.outcome;
}

}  // namespace

Task<Result<std::optional<SettingsEpoch>>> copy_settings(VolumeClient& root, VolumeClient& shard) {
  for (ReadSettings command;;) {
    FHV_TRY_VALUE(co_return, page, co_await run_operation(root, command));
    const ApplySettings application{page};
    FHV_TRY_VALUE(co_return, reply, co_await run_operation(shard, application));
    if (reply.is_outdated) continue;
    if (page.end.empty()) co_return reply.is_prepared ? page.closing_attempt : std::nullopt;
    command.start = page.end;
  }
}

// The reply to the change has made the map current. A later shard gets the settings before its first slice.
Task<Status> publish_settings(VolumeClient& root) {
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const RangeVisitor update_shard = [&](std::uint32_t, VolumeClient& shard) -> Task<Status> {
    FHV_TRY(co_return, co_await copy_settings(root, shard));
    co_return Status();
  };
  const Status status = co_await visit_range_shards(root, update_shard);
  if (status) co_return status;
  co_return make_error(ErrorCode::unknown, "the change has not reached every shard of bucket '{}': {}",
                       root.get_configuration().properties.name, status.error().message);
}

Task<Result<bool>> has_object_lock(VolumeClient& root) {
  FHV_TRY_VALUE(co_return, reply, co_await run_operation(root, GetSettings{}));
  const auto setting = std::ranges::find(reply.settings, kVersioningSetting, &Setting::name);
  if (setting == reply.settings.end()) co_return false;
  FHV_TRY_VALUE(co_return, rules, decode<VersioningRules>(setting->value));
  co_return rules.lock.has_value();
}

Task<Result<Outcome>> close_split_bucket(VolumeClient& root, KeyId key) {
  // An attempt interrupts the bucket, so it starts only if it can succeed.
  FHV_TRY_VALUE(co_return, statuses, co_await describe_ranges(root));
  for (const auto& [index, status] : statuses) {
    const bool is_count_exact = !status.needs_recount && status.state.stale.empty() && status.is_confirmed();
    if (status.object_count != 0 && is_count_exact) co_return Outcome::bucket_not_empty;
  }
  FHV_TRY_VALUE(co_return, attempt, co_await execute_operation(root, BeginClosing{}, {}, key));
  if (attempt.outcome != Outcome::ok)
    co_return attempt.outcome == Outcome::bucket_closed ? Outcome::ok : attempt.outcome;
  const Result<Outcome> outcome = co_await finish_closing(root, key, attempt.reply);
  if (outcome == Outcome::ok) co_return outcome;
  if (co_await execute_operation(root, CancelClosing{attempt.reply})) std::ignore = co_await publish_settings(root);
  co_return outcome;
}

}  // namespace fhv::bucket
