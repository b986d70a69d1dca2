#include "gateway/s3/multi_range_commands.h"

namespace fhv::s3 {

// The owner bounds the work of each command, so a page can take several even within one range.
Task<S3Result<bucket::ListReply>> list_entries(BucketHandle& bucket, bucket::ListEntries command) {
  bucket::ListReply page;
  for (const std::size_t page_size = command.max_count;;) {
    // After a full page, one further entry shows that it is truncated.
    const bool is_full = page.entries.size() == page_size;
    command.max_count = is_full ? 1 : page_size - page.entries.size();
    FHV_TRY_VALUE(co_return, result, co_await bucket.execute(command));
    bucket::ListReply& reply = result.reply;
    if (!is_full) std::ranges::move(reply.entries, std::back_inserter(page.entries));
    page.is_truncated = is_full ? !reply.entries.empty() : reply.is_truncated;
    if (page.is_truncated ? page.entries.size() == page_size : reply.next_key.empty()) co_return page;
    if (!page.is_truncated) command.from = std::move(reply.next_key);
    if (page.entries.empty()) continue;
    command.after = page.entries.back().name;
    command.after_upload = page.entries.back().upload;
  }
}

Task<S3Status> delete_keys(BucketHandle& bucket, bucket::DeleteObjects command, bool& has_deleted) {
  do {
    FHV_TRY_VALUE(co_return, result, co_await bucket.execute(command));
    has_deleted = true;
    command.keys.erase(command.keys.begin(), command.keys.end() - result.reply.skipped_count);
  } while (!command.keys.empty());
  co_return S3Status();
}

}  // namespace fhv::s3
