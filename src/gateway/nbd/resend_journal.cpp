#include "gateway/nbd/resend_journal.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

#include "base/log.h"
#include "gateway/nbd/journal_file.h"
#include "io/timeouts.h"

namespace fhv::nbd {
namespace {

constexpr ResendJournal::Slot kSlotCount = 1024;
static_assert(kSlotCount <= kMaxSlotCount);
constexpr std::ptrdiff_t kMaxUnreadReplyCount = 16;  // QEMU's MAX_NBD_REQUESTS.

// A later release must still read these and ResendJournal::File.
struct Fingerprint {
  std::uint64_t offset = 0;
  std::uint64_t data_hash = 0;
  std::uint32_t length = 0;
  CommandType type{};

  bool operator==(const Fingerprint&) const = default;
  bool overlaps_range(const Fingerprint& other) const {
    return offset < other.offset + other.length && other.offset < offset + length;
  }
};
struct Record {
  std::uint64_t first_number = 0;  // As in ModificationId. It is 0 in a free slot.
  std::uint64_t last_number = 0;
  Fingerprint fingerprint;
  std::chrono::system_clock::time_point start_time;
  bool is_overlapped = false;
};

}  // namespace

struct ResendJournal::File {
  ClientId client;
  std::uint64_t last_first_number = 0;
  std::array<Record, kSlotCount> records{};
};

void ResendJournal::open_file() {
  const Result<std::shared_ptr<void>> mapping = map_journal_file(path_, sizeof(File));
  if (!mapping) return log_message(LogLevel::warning, "{}; a resend can repeat a write", mapping.error().message);
  file_ = std::static_pointer_cast<File>(*mapping);
  if (!file_->client) file_->client = {draw_random() | 1};
  connections_.resize(kSlotCount);
  for (Slot slot = kSlotCount; slot-- > 0;)
    (file_->records[slot].first_number == 0 ? free_slots_ : finished_slots_).push_back(slot);
}

template <typename Predicate>
void ResendJournal::free_finished_slots(const Predicate& is_obsolete) {
  std::erase_if(finished_slots_, [&](Slot slot) {
    if (!is_obsolete(slot)) return false;
    file_->records[slot].first_number = 0;
    free_slots_.push_back(slot);
    return true;
  });
  order_stores();
}

std::optional<ResendJournal::Entry> ResendJournal::record_request(ConnectionId connection, const Request& request) {
  if (path_.empty()) return std::nullopt;
  const Fingerprint fingerprint{request.offset, XXH3_64bits(request.payload.view().data(), request.payload.size()),
                                request.length, request.type};
  const auto now = Scheduler::get_current().get_wall_time();
  const std::lock_guard lock(mutex_);
  if (!std::exchange(has_opened_, true)) open_file();
  const auto make_entry = [&](Slot slot, Repetition repetition) {
    connections_[slot] = connection;
    Record& record = file_->records[slot];
    for (const Slot running_slot : running_slots_) {
      Record& other = file_->records[running_slot];
      if (other.fingerprint.overlaps_range(fingerprint)) other.is_overlapped = record.is_overlapped = true;
    }
    running_slots_.push_back(slot);
    return Entry{slot, {{file_->client, slot, record.first_number}, &record.last_number}, repetition};
  };
  const auto match = std::ranges::find_if(finished_slots_, [&](Slot slot) {
    return !connections_[slot] && file_->records[slot].fingerprint == fingerprint;
  });
  if (match != finished_slots_.end()) {
    const Slot slot = *match;
    finished_slots_.erase(match);
    const bool is_expired = now - file_->records[slot].start_time > kMutationOutcomeTimeout;
    return make_entry(slot, is_expired ? Repetition::without_id : Repetition::possible);
  }
  // A client that overwrites a range has finished with its earlier writes there.
  free_finished_slots([&](Slot slot) { return file_->records[slot].fingerprint.overlaps_range(fingerprint); });
  // A client that never resends would otherwise fill the file with its interrupted connections.
  if (free_slots_.empty() && !finished_slots_.empty())
    free_finished_slots([oldest = finished_slots_.front()](Slot slot) { return slot == oldest; });
  if (free_slots_.empty()) return std::nullopt;
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  const std::uint64_t number = file_->last_first_number += block::ModificationId::kNumberCount;
  file_->records[slot] = {.last_number = number, .fingerprint = fingerprint, .start_time = now};
  order_stores();
  file_->records[slot].first_number = number;
  return make_entry(slot, Repetition::none);
}

bool ResendJournal::is_overlapped(Slot slot) {
  const std::lock_guard lock(mutex_);
  return file_->records[slot].is_overlapped;
}

void ResendJournal::record_reply(Slot slot) {
  const std::lock_guard lock(mutex_);
  std::erase(running_slots_, slot);
  finished_slots_.push_back(slot);
  const auto has_same_connection = [&](Slot other) { return connections_[other] == connections_[slot]; };
  std::ptrdiff_t count = std::ranges::count_if(finished_slots_, has_same_connection);
  free_finished_slots([&](Slot other) { return has_same_connection(other) && count-- > kMaxUnreadReplyCount; });
}

void ResendJournal::end_answered_records(ConnectionId connection) {
  const std::lock_guard lock(mutex_);
  free_finished_slots([&](Slot slot) { return connections_[slot] == connection; });
}

void ResendJournal::end_connection(ConnectionId connection) {
  const std::lock_guard lock(mutex_);
  for (Slot slot = 0; slot < connections_.size(); ++slot) {
    if (connections_[slot] != connection) continue;
    connections_[slot] = {};
    if (std::erase(running_slots_, slot) != 0) finished_slots_.push_back(slot);
  }
}

}  // namespace fhv::nbd
