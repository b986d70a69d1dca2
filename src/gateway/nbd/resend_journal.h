#pragma once

// The modifications of a process or an address whose replies it may lack, in a file that outlasts the gateway. QEMU
// resends them on its next connection, with other cookies, and with other data if the guest has changed its buffer. A
// new write can look the same, which is why they go through execute_modification (journal/decisions/nbd-resends.md).

#include <map>
#include <mutex>

#include "gateway/nbd/modification.h"
#include "gateway/nbd/request.h"

namespace fhv::nbd {

// The client's connections to one export share it, from any thread. The file is locked while any of them is open.
class ResendJournal {
 public:
  using Slot = std::uint32_t;
  struct Entry {
    Slot slot = 0;
    block::ModificationId id;
    Repetition repetition = Repetition::none;
    std::optional<block::Precedents> precedents;
    // The open connections that have sent any of `precedents`. The client may have lost those.
    std::vector<ConnectionId> doubtful_connections;
  };

  // With an empty `path`, this records nothing. The records of an address expire, since it outlasts its clients.
  ResendJournal(std::string path, bool is_for_address) : path_(std::move(path)), is_for_address_(is_for_address) {}

  // Removes the file if all its records have expired.
  static void remove_expired_file(std::string path);
  // For a client that has no request to resend. It does nothing while a connection is open.
  void discard_records();

  // The socket must stay open until end_connection.
  void start_connection(ConnectionId connection, int descriptor);
  // The remaining records of `connection` then wait for their resends.
  void end_connection(ConnectionId connection);

  // Returns none if the file cannot be extended. Without `may_be_resend`, the request matches only an equal record
  // that no other has overlapped.
  std::optional<Entry> record_request(ConnectionId connection, const Request& request, bool may_be_resend);
  // Yields once each doubtful connection of `entry` has ended or has proved open, or after a timeout, and then updates
  // the precedents, also for the overlapping writes that have arrived since.
  Task<> resolve_doubts(ConnectionId connection, Entry& entry);
  // For a modification whose reply the client has read.
  void end_record(Slot slot);

 private:
  struct Record;
  struct Segment;
  struct UsedSlot {
    Record* record = nullptr;
    Slot slot = 0;
    ConnectionId connection;  // None once it has ended.
    Instant time;             // At which this process has recorded it, if it has.
  };
  struct Connection {
    int descriptor = -1;
    Instant start_time;
    Instant proof_time;           // The client had not lost the connection by then.
    std::size_t probe_count = 0;  // Of the calls of resolve_doubts that need its keepalives.
    // The keepalive settings that the socket does not have now: those of a probe, or during one its normal ones.
    int other_interval_seconds = 1;
    int other_idle_seconds = 1;
  };
  class KeepaliveProbe;

  void open_file();
  void close_file();
  bool add_segment();
  template <typename Predicate>
  void free_slots(const Predicate& is_obsolete);
  block::AttemptRange get_attempts(const UsedSlot& used) const;
  void find_precedents(ConnectionId connection, Entry& entry) const;
  bool has_doubts(ConnectionId connection, const Entry& entry);

  const std::string path_;
  const bool is_for_address_;
  std::mutex mutex_;
  std::map<ConnectionId, Connection> connections_;
  bool has_failed_ = false;  // The file cannot be extended until it is opened again.
  std::vector<std::shared_ptr<Segment>> segments_;
  std::vector<UsedSlot> used_slots_;  // The oldest first.
  std::vector<Slot> free_slots_;      // The volume stores a result for each, so the last one is reused first.
};

}  // namespace fhv::nbd
