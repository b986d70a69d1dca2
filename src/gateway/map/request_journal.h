#pragma once

// The modifications of a device that the kernel has no reply to, in a file that outlasts the server. The kernel resends
// them to the next server, which must not execute them as new ones (R10). The file is right after every single store,
// so the process can be killed anywhere (journal/decisions/kernel-device-resends.md).

#include <sys/uio.h>

#include <deque>
#include <memory>
#include <span>

#include "gateway/nbd/modification.h"
#include "gateway/nbd/request.h"

namespace fhv::map {

class RequestJournal {
 public:
  using Slot = std::uint32_t;
  // A range of a modification that has its own record and id.
  struct Part {
    Slot slot = 0;
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    nbd::Repetition repetition = nbd::Repetition::none;
  };

  // Discards the content of the file unless it belongs to the device `device_id`.
  static Result<RequestJournal> open_journal(const std::string& path, std::uint64_t device_id);

  // Must precede each socket that the kernel gets. The arguments are as in KernelDevice.
  void start_connection(bool has_stable_tags, Duration reconnect_timeout);
  // Replaces start_connection for the socket of an earlier server. Its unanswered request then counts as a resend.
  void resume_connection(bool has_stable_tags);
  // The count of the bytes that the connection has sent.
  std::uint64_t get_sent_size() const;
  // Returns the parts of a modification, and none for another request. A resend keeps the slots of its earlier
  // transmissions, and each range that the kernel has merged into it since is a new part. Every request must be passed,
  // in the order of arrival.
  Result<std::vector<Part>> record_request(const nbd::Request& request);
  // Fails for a request that can be a resend as well as a new one, since neither may be executed as the other.
  Result<block::ModificationId> get_modification_id(Slot slot);
  // The slot ends once `reply_end` bytes have been sent on the connection. Successive values must not decrease.
  void record_reply(Slot slot, std::uint64_t reply_end);
  // Sends the next bytes of the connection without blocking, and returns their count, which is 0 if the socket is full.
  Result<std::size_t> send_bytes(int socket, std::span<iovec> buffers);

 private:
  struct File;

  explicit RequestJournal(std::shared_ptr<File> file) : file_(std::move(file)) {}
  std::vector<Part> take_inherited_parts(const nbd::Request& request);
  Part record_part(const nbd::Request& request, std::uint64_t offset, std::uint64_t end);
  void free_slot(Slot slot);
  void add_message_length();

  std::shared_ptr<File> file_;
  bool has_stable_tags_ = false;       // For the requests of `inherited_slots_`.
  std::vector<Slot> free_slots_;       // The volume stores a result for each, so the last one is reused first.
  std::vector<Slot> inherited_slots_;  // Of earlier connections, and not resent yet.
  std::deque<Slot> answered_slots_;    // In the order of their replies.
};

}  // namespace fhv::map
