#pragma once

// The modifications of a local process whose replies it may lack, in a file that outlasts the gateway. QEMU resends
// them on its next connection, with other cookies, so a resend is recognized by its range and its data. A new write
// can have those too, which is why it goes through execute_modification (journal/decisions/nbd-resends.md).

#include <mutex>

#include "gateway/nbd/modification.h"
#include "gateway/nbd/request.h"

namespace fhv::nbd {

// The connections of the process to one export share it, from any thread.
class ResendJournal {
 public:
  using Slot = std::uint32_t;
  struct Entry {
    Slot slot = 0;
    block::ModificationId id;
    Repetition repetition = Repetition::none;
  };

  // The file is opened at the first modification. With an empty `path`, this records nothing.
  explicit ResendJournal(std::string path) : path_(std::move(path)), has_opened_(path_.empty()) {}

  // Returns none if no record is available.
  std::optional<Entry> record_request(ConnectionId connection, const Request& request);
  // Whether the process has had another modification of the range of `slot` in progress at the same time.
  bool is_overlapped(Slot slot);
  // Must follow the reply. It ends the older records of `connection` whose replies QEMU must have read.
  void record_reply(Slot slot);
  // For a connection whose client has read every reply.
  void end_answered_records(ConnectionId connection);
  // The remaining records of `connection` then wait for their resends.
  void end_connection(ConnectionId connection);

 private:
  struct File;

  void open_file();
  template <typename Predicate>
  void free_finished_slots(const Predicate& is_obsolete);

  const std::string path_;
  std::mutex mutex_;
  bool has_opened_;
  std::shared_ptr<File> file_;
  std::vector<ConnectionId> connections_;  // By slot. None for a record whose connection has ended.
  std::vector<Slot> free_slots_;           // The volume stores a result for each, so the last one is reused first.
  std::vector<Slot> running_slots_;        // Those between record_request and record_reply.
  std::vector<Slot> finished_slots_;       // Those that are answered or without a connection, the oldest first.
};

}  // namespace fhv::nbd
