#include "replication/transfer/payload_table.h"

#include "base/try.h"
#include "replication/transfer/record.h"

namespace fhv {

std::size_t PayloadTable::get_size(const Content& content) {
  const Bytes* bytes = std::get_if<Bytes>(&content);
  return bytes != nullptr ? bytes->size() : std::get<1>(content)->get_size();
}

std::uint64_t PayloadTable::add_payload(Content content) {
  const std::uint64_t id = draw_random() | 1;
  const std::size_t size = get_size(content);
  const std::size_t memory_size = content.index() == 0 ? size : std::get<1>(content)->get_memory_size();
  held_bytes_ += memory_size;
  std::ignore = added_.push({id, {std::move(content), size, memory_size}});
  return id;
}

void PayloadTable::insert_added_entries() {
  while (auto added = added_.pop()) entries_.insert(std::move(*added));
}

Result<FetchFragmentReply> PayloadTable::serve_fragment(const FetchFragmentRequest& request) {
  Content content;
  {
    const std::lock_guard lock(mutex_);
    insert_added_entries();
    const auto found = entries_.find(request.staged_id);
    const std::size_t size = found == entries_.end() ? 0 : get_size(found->second.content);
    if (request.offset >= size || request.length > size - request.offset) {
      return make_error(ErrorCode::not_found, "pull {:016x} has no {} bytes at offset {}", request.staged_id,
                        request.length, request.offset);
    }
    Entry& entry = found->second;
    content = entry.content;
    entry.idle_count = 0;
    entry.unsent_bytes -= std::min<std::size_t>(entry.unsent_bytes, request.length);
    if (entry.unsent_bytes == 0) {
      held_bytes_ -= entry.memory_size;
      entries_.erase(found);
    }
  }
  const Bytes* bytes = std::get_if<Bytes>(&content);
  FHV_TRY_VALUE(return, data,
                      bytes != nullptr ? bytes->slice(request.offset, request.length)
                                       : read_record(*std::get<1>(content), request));
  sent_bytes_ += request.length;
  return FetchFragmentReply{std::move(data)};
}

void PayloadTable::remove_unused_payloads(int call_count) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  insert_added_entries();
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const bool is_unused = entry->second.idle_count++ == call_count;
    if (is_unused) held_bytes_ -= entry->second.memory_size;
    entry = is_unused ? entries_.erase(entry) : std::next(entry);
  }
}

}  // namespace fhv
