#pragma once

#include "gateway/nbd/export_selection.h"
#include "gateway/nbd/modification.h"

namespace fhv::nbd {

struct AccessOptions {
  std::string export_name;
  PeerIdentity peer;
  std::optional<std::uint64_t> open_epoch;  // Of a predecessor, as in DiskClient::inherit_fences.
  bool requires_writing = false;            // Otherwise a disk that cannot record its writer opens read-only.
};

// The use of a disk by a guest or a kernel device, with the fencing and the records of an NBD connection. An NBD client
// reconnects after a refusal or a growth. These cannot, so this opens the export again instead, on the same socket.
class DiskAccess {
 public:
  // `context` and `stream` must outlive this.
  DiskAccess(SessionContext& context, Stream& stream, AccessOptions options)
      : context_(context), stream_(stream), options_(std::move(options)) {}

  // Opens the export, unless it is open and no write has failed. Concurrent callers share one attempt.
  Task<Status> open_export();
  // Opens the export even if it is open. Concurrent callers share one attempt.
  Future<Status> reopen_export();
  bool is_open() const { return current_ != nullptr; }
  // As in start_writer_close. Precondition: no request is in progress.
  Future<Done> close_export(bool is_closed);

  // These require is_open().
  std::uint64_t get_size() const { return current_->negotiation.disk->get_description().size_bytes; }
  bool is_read_only() const { return current_->negotiation.is_read_only; }
  VolumeId get_volume_id() const { return current_->negotiation.disk->get_volume_id(); }
  // Fails if the range exceeds the disk, or if the export's content was deleted or restored.
  Status check_access(std::uint64_t offset, std::uint64_t length) const;
  // Makes get_size current, if the disk has grown and is available. Otherwise it sends nothing.
  Task<> follow_growth();

  // These open the export if necessary.
  Task<Result<std::vector<block::DiskRange>>> find_tag(std::uint64_t offset, std::uint64_t length, block::WriteTag tag,
                                                       std::uint64_t ignored_bits);
  Task<Result<Bytes>> read_range(std::uint64_t offset, std::uint64_t length);
  // As in execute_modification. After a failure, the write never overwrites a later one.
  Task<Status> modify_range(Modification modification);

 private:
  struct Export {
    explicit Export(SessionContext& session_context) : context(session_context) {}
    ~Export();

    SessionContext& context;
    Negotiation negotiation;
    bool has_failed_write = false;  // Only the writes of another connection are safe from it (R11).
    bool is_replaced = false;
  };

  Task<Status> replace_export();

  SessionContext& context_;
  Stream& stream_;
  const AccessOptions options_;
  std::shared_ptr<Export> current_;
  std::optional<Future<Status>> reopening_;
  TaskScope scope_;
};

}  // namespace fhv::nbd
