#include "gateway/map/request_journal.h"

#include <sys/socket.h>

#include <array>
#include <bit>

#include "base/try.h"
#include "gateway/nbd/journal_file.h"
#include "io/timeouts.h"

namespace fhv::map {
namespace {

constexpr RequestJournal::Slot kSlotCount = 1024;  // The kernel has 128 requests in progress at most.
static_assert(kSlotCount <= kMaxSlotCount);

// A later release must still read this and RequestJournal::File.
struct Record {
  std::uint64_t first_number = 0;  // As in ModificationId. It is 0 in a free slot.
  std::uint64_t last_number = 0;
  std::uint64_t offset = 0;
  std::uint64_t cookie = 0;
  std::uint32_t length = 0;
  nbd::CommandType type{};
  bool is_ambiguous = false;  // The kernel may have ended the request, or may resend it with another tag.
  std::chrono::system_clock::time_point start_time;
  // The kernel fails a request only after it has queued it for a new socket, and has then had none for the timeout.
  Instant earliest_failure_time = Instant::max();
  std::uint64_t reply_end = 0;               // 0 without a reply on the current connection.
  std::uint32_t later_connection_count = 0;  // The kernel transmits the request at most once on each.
  std::uint32_t resend_count = 0;            // Of the transmissions that servers with this journal have received.
};

// The kernel's cookie has a count of transmissions in its upper 32 bits, then the queue's index 0, and a 16-bit tag.
bool can_be_cookie(std::uint64_t value) { return static_cast<std::uint32_t>(value) >> 16 == 0; }

}  // namespace

struct RequestJournal::File {
  std::uint64_t device_id = 0;
  ClientId client = {draw_random() | 1};
  std::uint64_t last_first_number = 0;
  bool has_swapped_cookies = false;  // Linux 6.1 sends them in the machine's byte order, and 6.12 in the network's.
  // The connection has sent `sent_size` + `message.msg_len` bytes. The kernel stores the latter within sendmmsg, so no
  // kill separates a reply from its record.
  std::uint64_t sent_size = 0;
  mmsghdr message{};
  std::array<Record, kSlotCount> records{};
  std::uint64_t next_sent_size = 0;  // The same sum while `message.msg_len` is being added to `sent_size`.
};

Result<RequestJournal> RequestJournal::open_journal(const std::string& path, std::uint64_t device_id) {
  FHV_TRY_VALUE(return, mapping, nbd::map_journal_file(path, sizeof(File)));
  const auto file = std::static_pointer_cast<File>(mapping);
  if (file->device_id != device_id) {
    std::construct_at(file.get());
    nbd::order_stores();
    file->device_id = device_id;
  }
  return RequestJournal(file);
}

std::uint64_t RequestJournal::get_sent_size() const {
  return std::max(file_->sent_size + file_->message.msg_len, file_->next_sent_size);
}

void RequestJournal::resume_connection(bool has_stable_tags) {
  has_stable_tags_ = has_stable_tags;
  free_slots_.clear();
  inherited_slots_.clear();
  answered_slots_.clear();
  for (Slot slot = kSlotCount; slot-- > 0;) {
    Record& record = file_->records[slot];
    const bool is_answered = record.reply_end != 0 && record.reply_end <= file_->sent_size + file_->message.msg_len;
    if (record.first_number == 0 || is_answered) {
      free_slot(slot);
      continue;
    }
    record.reply_end = 0;
    inherited_slots_.push_back(slot);
  }
  add_message_length();
}

void RequestJournal::start_connection(bool has_stable_tags, Duration reconnect_timeout) {
  file_->next_sent_size = 0;  // A server without this field can have had a connection since.
  resume_connection(has_stable_tags);
  for (const Slot slot : inherited_slots_) {
    Record& record = file_->records[slot];
    ++record.later_connection_count;
    record.is_ambiguous |= !has_stable_tags || get_time() >= record.earliest_failure_time;
    record.earliest_failure_time = std::min(record.earliest_failure_time, get_time() + reconnect_timeout);
  }
  nbd::order_stores();
  file_->sent_size = file_->next_sent_size = 0;
}

// In this order, the sum is never too high, and get_sent_size is exact.
void RequestJournal::add_message_length() {
  nbd::order_stores();
  file_->next_sent_size = get_sent_size();
  nbd::order_stores();
  file_->message.msg_len = 0;
  nbd::order_stores();
  file_->sent_size = file_->next_sent_size;
}

// Returns the parts that earlier connections have recorded for `request`, in the order of their offsets.
std::vector<RequestJournal::Part> RequestJournal::take_inherited_parts(const nbd::Request& request) {
  const auto decode_cookie = [&](std::uint64_t cookie) {
    return file_->has_swapped_cookies ? std::byteswap(cookie) : cookie;
  };
  const std::uint64_t cookie = decode_cookie(request.cookie);
  std::vector<Part> parts;
  std::erase_if(inherited_slots_, [&](Slot slot) {
    Record& record = file_->records[slot];
    const std::uint64_t first_cookie = decode_cookie(record.cookie);
    // The kernel merges adjacent writes into a request that waits for its resend.
    const bool is_covered = record.type == request.type && record.offset >= request.offset &&
                            record.offset + record.length <= request.offset + request.length;
    const bool has_same_tag = static_cast<std::uint32_t>(first_cookie) == static_cast<std::uint32_t>(cookie);
    if (!(has_stable_tags_ ? has_same_tag : is_covered)) return false;
    if (!is_covered) {
      free_slot(slot);  // The kernel has ended that request, and reused its tag.
      return true;
    }
    // A further transmission went to a server without this journal, such as one of 0.5, which may have answered it.
    const auto later_transmission_count = static_cast<std::uint32_t>((cookie >> 32) - (first_cookie >> 32));
    record.is_ambiguous |= later_transmission_count > record.later_connection_count;
    // The volume may have dropped the result.
    record.is_ambiguous |= Scheduler::get_current().get_wall_time() - record.start_time > kMutationOutcomeTimeout;
    record.earliest_failure_time = Instant::max();
    // One that no server has recorded went to a server that was killed first, or again to one without this journal.
    const bool is_certain = later_transmission_count == ++record.resend_count;
    parts.push_back(
        {slot, record.offset, record.length, is_certain ? nbd::Repetition::none : nbd::Repetition::possible});
    return true;
  });
  std::ranges::sort(parts, {}, &Part::offset);
  return parts;
}

Result<std::vector<RequestJournal::Part>> RequestJournal::record_request(const nbd::Request& request) {
  // Both orders fit only for one count in 65,536, and so never for both a request and its resend.
  if (can_be_cookie(request.cookie) != can_be_cookie(std::byteswap(request.cookie)))
    file_->has_swapped_cookies = !can_be_cookie(request.cookie);
  const std::vector<Part> inherited_parts = take_inherited_parts(request);
  std::vector<Part> parts;
  if (!nbd::get_command_traits(request.type).is_modification) return parts;
  if (free_slots_.size() <= inherited_parts.size())
    return make_error(ErrorCode::busy, "the device has {} modifications without a reply", kSlotCount);
  std::uint64_t offset = request.offset;
  for (const Part& part : inherited_parts) {
    if (offset < part.offset) parts.push_back(record_part(request, offset, part.offset));
    parts.push_back(part);
    offset = std::max(offset, part.offset + part.length);
  }
  if (const std::uint64_t end = request.offset + request.length; offset < end || parts.empty())
    parts.push_back(record_part(request, offset, end));
  return parts;
}

// Precondition: a slot is free.
RequestJournal::Part RequestJournal::record_part(const nbd::Request& request, std::uint64_t offset, std::uint64_t end) {
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  const std::uint64_t number = file_->last_first_number += block::ModificationId::kNumberCount;
  file_->records[slot] = {.last_number = number,
                          .offset = offset,
                          .cookie = request.cookie,
                          .length = static_cast<std::uint32_t>(end - offset),
                          .type = request.type,
                          .start_time = Scheduler::get_current().get_wall_time()};
  nbd::order_stores();
  file_->records[slot].first_number = number;
  return {slot, offset, end - offset};
}

Result<block::ModificationId> RequestJournal::get_modification_id(Slot slot) {
  Record& record = file_->records[slot];
  if (!record.is_ambiguous)
    return block::ModificationId{{file_->client, slot, record.first_number}, &record.last_number};
  return make_error(ErrorCode::unknown, "the write at offset {} may repeat one that an earlier server has executed",
                    record.offset);
}

void RequestJournal::record_reply(Slot slot, std::uint64_t reply_end) {
  file_->records[slot].reply_end = reply_end;
  answered_slots_.push_back(slot);
}

Result<std::size_t> RequestJournal::send_bytes(int socket, std::span<iovec> buffers) {
  mmsghdr& message = file_->message;
  message.msg_hdr = {.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  if (::sendmmsg(socket, &message, 1, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    if (errno == EAGAIN) return 0;
    return make_system_error(errno, "send replies to the kernel");
  }
  const std::uint64_t sent_size = file_->sent_size + message.msg_len;
  while (!answered_slots_.empty() && file_->records[answered_slots_.front()].reply_end <= sent_size) {
    free_slot(answered_slots_.front());
    answered_slots_.pop_front();
  }
  const std::size_t size = message.msg_len;
  add_message_length();
  return size;
}

void RequestJournal::free_slot(Slot slot) {
  file_->records[slot].first_number = 0;
  free_slots_.push_back(slot);
}

}  // namespace fhv::map
