#pragma once

#include "gateway/nbd/export_selection.h"

namespace fhv::vhost {

// A front end's use of a disk, with the fencing and the records of an NBD connection. An NBD client reconnects after a
// refusal or a growth. A guest cannot, so this opens the export again in its place, on the same socket.
class DiskAccess {
 public:
  // `context` and `stream` must outlive this.
  DiskAccess(nbd::SessionContext& context, Stream& stream, std::string export_name)
      : context_(context), stream_(stream), export_name_(std::move(export_name)) {}

  // The other methods require its success.
  Task<Status> open_export();
  // As in start_writer_close. Precondition: no request is in progress.
  void close_export(bool is_closed);

  std::uint64_t get_size() const { return current_->negotiation.disk->get_description().size_bytes; }
  bool is_read_only() const { return current_->negotiation.is_read_only; }
  VolumeId get_volume_id() const { return current_->negotiation.disk->get_volume_id(); }
  // Makes get_size current, if the disk has grown and is available. Otherwise it sends nothing.
  Task<> follow_growth();

  Task<Result<Bytes>> read_range(std::uint64_t offset, std::uint64_t length);
  // Writes zeros unless there is `data`. After a failure, the write never overwrites a later one.
  Task<Status> modify_range(std::uint64_t offset, std::uint64_t length, std::optional<Bytes> data);

 private:
  struct Export {
    explicit Export(nbd::SessionContext& session_context) : context(session_context) {}
    ~Export();

    nbd::SessionContext& context;
    nbd::Negotiation negotiation;
    bool has_failed_write = false;  // Only the writes of another connection are safe from it (R11).
    bool is_replaced = false;
  };

  // Concurrent callers share one attempt.
  Future<Status> reopen_export();
  Status check_access(const Export& source, std::uint64_t offset, std::uint64_t length) const;

  nbd::SessionContext& context_;
  Stream& stream_;
  const std::string export_name_;
  std::shared_ptr<Export> current_;
  std::optional<Future<Status>> reopening_;
  TaskScope scope_;
};

}  // namespace fhv::vhost
