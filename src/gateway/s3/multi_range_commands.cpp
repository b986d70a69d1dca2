#include "gateway/s3/multi_range_commands.h"

#include "client/proof_batch.h"

namespace fhv::s3 {
namespace {

using PartFunction = std::function<Task<S3Status>(std::vector<std::string> sorted_keys)>;

// Divides `keys` by the ranges that probably have them, and runs the parts concurrently. No keys are one part.
Task<S3Status> run_per_range(BucketHandle& bucket, std::vector<std::string> keys, const PartFunction& run_part) {
  std::ranges::sort(keys);
  if (keys.empty() || !bucket.get_volume() || !has_range_shards(bucket.get_volume()->get_configuration().properties))
    co_return co_await run_part(std::move(keys));
  const bucket::RangeRouter& router = bucket.get_gateway().routers.get_router(bucket.get_volume());
  std::map<std::uint32_t, std::vector<std::string>> parts;
  for (std::string& key : keys) parts[router.find_range(key)].push_back(std::move(key));
  std::optional<ProofBatch> batch;
  if (parts.size() > 1 && bucket.get_connection() != nullptr) batch.emplace(*bucket.get_connection(), parts.size());
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const PartFunction run_in_batch = [&](std::vector<std::string> part) -> Task<S3Status> {
    S3Status status = co_await run_part(std::move(part));
    if (batch) batch->record_finished_task();
    co_return status;
  };
  std::vector<Task<S3Status>> tasks;
  tasks.reserve(parts.size());
  for (auto& [index, part] : parts) tasks.push_back(run_in_batch(std::move(part)));
  S3Status result;
  // SlowDown says that a retry may succeed, so a refusal takes precedence. Only InternalError says that a part may have
  // taken effect, so it precedes both.
  for (S3Status& status : co_await await_all(std::move(tasks))) {
    if (!status && (result || result.error().has_kind(kSlowDown) || status.error().has_kind(kInternalError)))
      result = std::move(status);
  }
  co_return result;
}

}  // namespace

// The owner bounds the work of each command, so a page can take several even within one range.
Task<S3Result<bucket::ListReply>> list_entries(BucketHandle& bucket, bucket::ListEntries command) {
  bucket::ListReply page;
  for (const std::size_t page_size = command.max_count;;) {
    // After a full page, one further entry shows that it is truncated.
    const bool is_full = page.entries.size() == page_size;
    command.max_count = is_full ? 1 : page_size - page.entries.size();
    const bucket::Billing billing{.omits_bytes = is_full};
    FHV_TRY_VALUE(co_return, result, co_await bucket.execute(command, {}, Step::boundary, billing));
    bucket::ListReply& reply = result.reply;
    page.is_truncated = is_full ? !reply.entries.empty() : reply.is_truncated;
    if (page.entries.empty()) {
      page.entries = std::move(reply.entries);
    } else if (!is_full) {
      std::ranges::move(reply.entries, std::back_inserter(page.entries));
    }
    if (page.is_truncated ? page.entries.size() == page_size : reply.next_key.empty()) co_return page;
    if (!page.is_truncated) command.from = std::move(reply.next_key);
    if (page.entries.empty()) continue;
    command.after = page.entries.back().name;
    command.after_upload = page.entries.back().upload;
    command.after_version = page.entries.back().version;
  }
}

Task<S3Result<bool>> offer_range_bases(BucketHandle& bucket, CallerConnection& connection,
                                       std::vector<std::string> keys) {
  if (keys.size() < 2) co_return false;
  if (!has_range_shards(bucket.get_volume()->get_configuration().properties)) co_return false;
  std::size_t range_count = 0;
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const PartFunction offer_bases = [&](std::vector<std::string> part) -> Task<S3Status> {
    for (auto key = part.begin(); key != part.end(); ++range_count) {
      const bucket::FindBounds command{*key};
      FHV_TRY_VALUE(co_return, result, co_await bucket.execute(command));
      bucket.get_range().volume->record_base(connection);
      key = std::lower_bound(std::next(key), part.end(), result.reply.end);
    }
    co_return S3Status();
  };
  FHV_TRY(co_return, co_await run_per_range(bucket, std::move(keys), offer_bases));
  co_return range_count > 1;
}

Task<S3Result<std::vector<DeletionResult>>> delete_keys(BucketHandle& bucket, bucket::DeleteObjects command,
                                                        bool& has_deleted) {
  std::vector<DeletionResult> results(command.keys.size());
  // NOLINTNEXTLINE(*-capturing-lambda-coroutines): the closure outlives its tasks.
  const PartFunction delete_part = [&](std::vector<std::string> keys) -> Task<S3Status> {
    std::vector<std::size_t> indexes;
    for (const std::string& key : keys) {
      const bool is_repeated = !indexes.empty() && command.keys[indexes.back()] == key;
      indexes.push_back(is_repeated ? indexes.back() + 1
                                    : std::ranges::lower_bound(command.keys, key) - command.keys.begin());
    }
    // A split gives its lowest keys away, and each arrival needs a further proof (R11). In descending order, the keys
    // that the donor still has are deleted before the first of those proofs, and so cannot follow.
    std::ranges::sort(indexes, [&](std::size_t left, std::size_t right) {
      return std::tie(command.keys[right], left) < std::tie(command.keys[left], right);
    });
    std::span<const std::size_t> rest = indexes;
    do {
      bucket::DeleteObjects part{.condition = command.condition, .authority = command.authority};
      for (const std::size_t index : rest.first(std::min(rest.size(), bucket::kMaxDeleteCount))) {
        part.keys.push_back(command.keys[index]);
        part.versions.push_back(command.versions[index]);
      }
      auto executed = co_await bucket.execute(part);
      // The owner refuses a command only for its first key, and otherwise skips the rest.
      if (!executed && executed.error().has_kind(kQuotaExceeded) && !rest.empty()) {
        results[rest.front()] = std::unexpected(std::move(executed.error()));
        rest = rest.subspan(1);
        continue;
      }
      FHV_TRY_VALUE(co_return, result, std::move(executed));
      has_deleted = true;
      const std::size_t count = part.keys.size() - result.reply.skipped_count;
      result.reply.results.resize(count);
      for (std::size_t position = 0; position < count; ++position)
        results[rest[position]] = result.reply.results[position];
      rest = rest.subspan(count);
    } while (!rest.empty());
    co_return S3Status();
  };
  FHV_TRY(co_return, co_await run_per_range(bucket, command.keys, delete_part));
  co_return results;
}

}  // namespace fhv::s3
