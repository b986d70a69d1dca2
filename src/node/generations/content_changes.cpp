#include "node/generations/content_changes.h"

#include "io/scheduler.h"
#include "store/cached_reads.h"
#include "volume/block/writers.h"
#include "volume/file/client_records.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxBatchBytes = 256 * kKiB;
// The second bytes of the reserved keys of the clock, the former copies and the requests (docs/internals/formats.md).
constexpr std::string_view kBookkeepingKeyTypes = "cfqr";

// A key that is not listed counts as content.
bool changes_content(VolumeKind kind, const Operation& operation) {
  if (operation.type != Operation::Type::put_key && operation.type != Operation::Type::delete_key) return true;
  const std::string_view key = operation.key;
  if (is_reserved_key(key)) return key.size() < 2 || !kBookkeepingKeyTypes.contains(key[1]);
  if (kind == VolumeKind::block) return !block::is_writers_key(key);
  return kind != VolumeKind::file || !file::is_session_key(key);
}

}  // namespace

Task<bool> may_have_content_changes(Store& store, const Configuration& configuration, Sequence sequence) {
  const VolumeId volume = configuration.volume;
  const auto is_content_change = std::bind_front(changes_content, configuration.properties.kind);
  for (const Mutation& mutation : store.get_copy(volume).tail) {
    if (mutation.sequence > sequence && std::ranges::any_of(mutation.operations, is_content_change)) co_return true;
  }
  if (!store.get_copy(volume).gaps.empty()) co_return true;
  for (ChangeRange range{.after = sequence}; range.start < range.end; co_await sleep_for(0s)) {
    Result<ChangeBatch> batch =
        co_await run_cached_read(store, [&] { return store.list_changes(volume, range, kMaxBatchBytes); });
    if (!batch || std::ranges::any_of(batch->changes, is_content_change, &Change::operation)) co_return true;
    range.start = std::move(batch->next);
  }
  // A deletion below the horizon may have left no tombstone.
  co_return store.get_copy(volume).tombstone_horizon > sequence;
}

}  // namespace fhv
