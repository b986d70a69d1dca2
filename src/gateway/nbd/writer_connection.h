#pragma once

#include "gateway/nbd/export_binding.h"

namespace fhv::nbd {

struct ConnectionGroup;
class ResendJournal;

// Counts one connection of a block::Writer, which can have several, on any threads of the gateway. A local process with
// a read-only export has a binding, but no record.
class WriterConnection {
 public:
  // `peer.descriptor` must stay open until wait_for_exit, close or the destructor is called.
  WriterConnection(const PeerIdentity& peer, const std::string& export_name, ExportId id, std::uint64_t open_epoch,
                   bool has_record);
  WriterConnection(const WriterConnection&) = delete;
  WriterConnection& operator=(const WriterConnection&) = delete;
  // Without `close`, the connection counts as interrupted, and the writer stays recorded.
  ~WriterConnection();

  block::ConnectionGroupId get_group_id() const;
  // Differs from `id` if the process has not closed an earlier export with that name.
  ExportId get_bound_export_id() const;
  std::uint64_t get_bound_open_epoch() const;
  // That of the writer's open and interrupted connections.
  std::shared_ptr<ResendJournal> get_resend_journal() const;
  bool is_local_process() const { return process_.has_value(); }

  // Counts the connection as interrupted. Yields true if the client is a local process that exits within `timeout`.
  Task<bool> wait_for_exit(Duration timeout);
  // Follows wait_for_exit or close. Yields true when a local process with an interrupted connection exits. Yields false
  // if it has none, or once another of its connections calls this.
  Task<bool> watch_process();
  // For a connection that its client has closed. If it was the writer's last, removes the record from `disk`, and
  // retries while that is unavailable.
  Task<> close(block::DiskClient& disk);

 private:
  void leave_group(bool is_interrupted);

  const std::optional<LocalProcess> process_;
  const int descriptor_;
  const bool has_record_;
  std::shared_ptr<ConnectionGroup> group_;
  bool has_left_group_ = false;
};

// Yields once the gateway has handled the end of each connection that `peer`, if it is a local process, has already
// ended to an earlier export of that name. Another thread may do so, and a close must precede the next handshake.
Task<> wait_for_earlier_closes(const PeerIdentity& peer, std::string export_name, ExportId id);

}  // namespace fhv::nbd
