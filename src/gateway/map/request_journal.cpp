#include "gateway/map/request_journal.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <array>
#include <atomic>

#include "io/descriptor.h"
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
  std::uint32_t length = 0;
  std::uint32_t tag = 0;
  nbd::CommandType type{};
  bool is_ambiguous = false;  // The kernel may have ended the request, or may resend it with another tag.
  std::chrono::system_clock::time_point start_time;
  // The kernel fails a request only after it has queued it for a new socket, and has then had none for the timeout.
  Instant earliest_failure_time = Instant::max();
  std::uint64_t reply_end = 0;  // 0 without a reply on the current connection.
};

// The upper half of the kernel's cookie counts the transmissions.
std::uint32_t get_tag(const nbd::Request& request) { return static_cast<std::uint32_t>(request.cookie); }

// A kill interrupts the thread as a signal does, so the compiler alone could reorder its stores.
void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

}  // namespace

struct RequestJournal::File {
  std::uint64_t device_id = 0;
  ClientId client = {draw_random() | 1};
  std::uint64_t last_first_number = 0;
  // The connection has sent `sent_size` + `message.msg_len` bytes. The kernel stores the latter within sendmmsg, so no
  // kill separates a reply from its record.
  std::uint64_t sent_size = 0;
  mmsghdr message{};
  std::array<Record, kSlotCount> records{};
};

void RequestJournal::FileUnmapper::operator()(File* file) const { ::munmap(file, sizeof(File)); }

Result<RequestJournal> RequestJournal::open_journal(const std::string& path, std::uint64_t device_id) {
  const UniqueDescriptor descriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!descriptor) return make_system_error(errno, "open " + path);
  if (const int error = ::posix_fallocate(descriptor.get(), 0, sizeof(File)); error != 0)
    return make_system_error(error, "allocate " + path);
  void* const data = ::mmap(nullptr, sizeof(File), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (data == MAP_FAILED) return make_system_error(errno, "map " + path);
  auto* const file = static_cast<File*>(data);
  if (file->device_id != device_id) {
    std::construct_at(file);
    order_stores();
    file->device_id = device_id;
  }
  return RequestJournal(file);
}

void RequestJournal::start_connection(bool has_stable_tags, Duration reconnect_timeout) {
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
    record.is_ambiguous |= !has_stable_tags || get_time() >= record.earliest_failure_time;
    record.earliest_failure_time = std::min(record.earliest_failure_time, get_time() + reconnect_timeout);
    inherited_slots_.push_back(slot);
  }
  order_stores();
  file_->sent_size = file_->message.msg_len = 0;
}

std::optional<RequestJournal::Slot> RequestJournal::find_first_transmission(const nbd::Request& request) {
  const auto has_same_range = [&](Slot slot) {
    const Record& record = file_->records[slot];
    return record.type == request.type && record.offset == request.offset && record.length == request.length;
  };
  const auto entry = std::ranges::find_if(inherited_slots_, [&](Slot slot) {
    return has_stable_tags_ ? file_->records[slot].tag == get_tag(request) : has_same_range(slot);
  });
  if (entry == inherited_slots_.end()) return std::nullopt;
  const Slot slot = *entry;
  inherited_slots_.erase(entry);
  if (has_same_range(slot)) return slot;
  free_slot(slot);  // The kernel has failed that request, and reused its tag.
  return std::nullopt;
}

Result<std::optional<RequestJournal::Slot>> RequestJournal::record_request(const nbd::Request& request) {
  const auto now = Scheduler::get_current().get_wall_time();
  if (const std::optional<Slot> slot = find_first_transmission(request)) {
    Record& record = file_->records[*slot];
    record.is_ambiguous |=
        now - record.start_time > kMutationOutcomeTimeout;  // The volume may have dropped the result.
    record.earliest_failure_time = Instant::max();
    return slot;
  }
  if (!nbd::get_command_traits(request.type).is_modification) return std::nullopt;
  if (free_slots_.empty())
    return make_error(ErrorCode::busy, "the device has {} modifications without a reply", kSlotCount);
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  const std::uint64_t number = file_->last_first_number += block::ModificationId::kNumberCount;
  file_->records[slot] = {.last_number = number,
                          .offset = request.offset,
                          .length = request.length,
                          .tag = get_tag(request),
                          .type = request.type,
                          .start_time = now};
  order_stores();
  file_->records[slot].first_number = number;
  return slot;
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
  // In this order, the sum is never too high.
  order_stores();
  const std::size_t size = std::exchange(message.msg_len, 0);
  order_stores();
  file_->sent_size = sent_size;
  return size;
}

void RequestJournal::free_slot(Slot slot) {
  file_->records[slot].first_number = 0;
  free_slots_.push_back(slot);
}

}  // namespace fhv::map
