#include "gateway/vhost/write_journal.h"

#include <unistd.h>

#include "gateway/nbd/journal_file.h"
#include "io/timeouts.h"

namespace fhv::vhost {

static_assert(kMaxQueueSize <= kMaxSlotCount);

// A later release must still read both.
struct WriteJournal::Header {
  ClientId client;
  std::uint64_t last_first_number = 0;
};
struct WriteJournal::Record {
  std::atomic<Part> part;
  std::uint64_t first_number = 0;  // As in ModificationId.
  std::uint64_t last_number = 0;
  std::chrono::system_clock::time_point start_time;
  BlockRequest request;
  std::atomic<std::uint32_t> completion_number;  // The `used_index` of start_completion plus 1, or 0 before it.
};

Result<WriteJournal> WriteJournal::open_journal(std::string path, std::uint32_t queue_size, const Virtqueue& queue) {
  const Result<std::shared_ptr<void>> file = nbd::map_journal_file(path, sizeof(Header) + queue_size * sizeof(Record));
  if (!file) {
    ::unlink(path.c_str());  // The next gateway would apply its records to later requests.
    return std::unexpected(file.error());
  }
  WriteJournal journal;
  journal.path_ = std::move(path);
  journal.header_ = std::static_pointer_cast<Header>(*file);
  if (!journal.header_->client) journal.header_->client = {draw_random() | 1};
  for (std::uint32_t head = 0; head < queue_size; ++head) {
    const std::uint32_t completion_number = journal.get_record(head).completion_number.load();
    const bool is_complete = completion_number != 0 && completion_number != queue.get_used_index() + 1U;
    if (is_complete || std::ranges::count(queue.get_unfinished_heads(), head) == 0) journal.end_request(head);
  }
  return journal;
}

void WriteJournal::remove_file() const {
  if (header_) ::unlink(path_.c_str());
}

WriteJournal::Record& WriteJournal::get_record(std::uint16_t head) const {
  return reinterpret_cast<Record*>(header_.get() + 1)[head];
}

void WriteJournal::start_request(std::uint16_t head, const BlockRequest& request, bool has_started_status) {
  if (!header_) return;
  Record& record = get_record(head);
  if (record.request != request || (!has_started_status && record.completion_number.load() == 0)) {
    end_request(head);
    record.request = request;
  }
  nbd::order_stores();
}

WriteJournal::Part WriteJournal::get_part(std::uint16_t head) const {
  return header_ ? get_record(head).part.load(std::memory_order_relaxed) : Part();
}

std::optional<block::AttemptRange> WriteJournal::get_attempts(std::uint16_t head) const {
  if (!header_) return std::nullopt;
  return block::AttemptRange{header_->client, head, get_record(head).first_number};
}

Result<std::optional<block::ModificationId>> WriteJournal::start_part(std::uint16_t head, Part part) {
  if (!header_) return std::nullopt;
  Record& record = get_record(head);
  record.completion_number.store(0, std::memory_order_release);  // The status identifies the request again.
  const auto now = Scheduler::get_current().get_wall_time();
  if (const Part recorded = get_part(head); recorded.offset != part.offset || recorded.length != part.length) {
    record.part.store({part.offset, 0}, std::memory_order_relaxed);
    nbd::order_stores();
    record.first_number = record.last_number = header_->last_first_number += block::ModificationId::kNumberCount;
    record.start_time = now;
    record.part.store(part, std::memory_order_release);
  } else if (now - record.start_time > kMutationOutcomeTimeout) {
    return make_error(ErrorCode::unknown, "an earlier gateway may have executed the write of descriptor {}", head);
  }
  return block::ModificationId{{header_->client, head, record.first_number}, &record.last_number};
}

void WriteJournal::start_completion(std::uint16_t head, std::uint16_t used_index) {
  if (header_) get_record(head).completion_number.store(used_index + 1U, std::memory_order_relaxed);
  nbd::order_stores();
}

void WriteJournal::end_request(std::uint16_t head) {
  if (!header_) return;
  get_record(head).part.store({}, std::memory_order_release);
  get_record(head).completion_number.store(0, std::memory_order_release);
  nbd::order_stores();
}

}  // namespace fhv::vhost
