#include "gateway/vhost/write_journal.h"

#include <unistd.h>

#include "gateway/nbd/journal_file.h"
#include "gateway/vhost/virtqueue.h"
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
};

Result<WriteJournal> WriteJournal::open_journal(std::string path, std::uint32_t queue_size,
                                                const std::deque<std::uint16_t>& unfinished_heads) {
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
    if (std::ranges::count(unfinished_heads, head) == 0) journal.end_request(head);
  }
  return journal;
}

void WriteJournal::remove_file() const {
  if (header_) ::unlink(path_.c_str());
}

WriteJournal::Record& WriteJournal::get_record(std::uint16_t head) const {
  return reinterpret_cast<Record*>(header_.get() + 1)[head];
}

WriteJournal::Part WriteJournal::get_part(std::uint16_t head) const {
  return header_ ? get_record(head).part.load(std::memory_order_relaxed) : Part();
}

Result<std::optional<block::ModificationId>> WriteJournal::start_part(std::uint16_t head, Part part) {
  if (!header_) return std::nullopt;
  Record& record = get_record(head);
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

void WriteJournal::end_request(std::uint16_t head) {
  if (header_) get_record(head).part.store({}, std::memory_order_release);
}

}  // namespace fhv::vhost
