#pragma once

#include "client/client.h"
#include "volume/block/commands.h"

namespace fhv::block {

// One writer's access to a block volume, such as one NBD connection. Any number of calls may be in progress. Errors are
// those of VolumeClient::execute, and `fenced` for a modification while another holder has the volume.
class DiskClient {
 public:
  // Fails with `invalid_argument` if `name` is not a block volume, and with `wrong_state` if it is not attached within
  // `attach_timeout`. `holder` is empty for shared access. Opening changes nothing on the volume.
  static Task<Result<std::unique_ptr<DiskClient>>> open_disk(Client& client, std::string name, std::string holder,
                                                             Duration attach_timeout);

  // The size is the one seen when the disk was opened.
  const DiskDescription& get_description() const { return description_; }
  // False if another holder has the volume, or has had it since the disk was opened.
  bool is_writable() const;
  // `is_abandoned` reports that the caller's own client has disconnected. A modification that was rejected for its
  // epoch then fails with `unknown` instead of being resent, since that client may have written again elsewhere (F05).
  void set_abandonment_check(std::function<bool()> is_abandoned) { is_abandoned_ = std::move(is_abandoned); }

  // Fences the earlier writes of every other writer. The first modification calls this unless the caller has.
  Task<Status> attach_writer(bool takes_over = false);
  Task<Result<Bytes>> read_range(std::uint64_t offset, std::uint64_t length);
  Task<Status> write_range(std::uint64_t offset, Bytes data);
  // A long range is zeroed in parts, so a failure can leave a prefix zeroed.
  Task<Status> zero_range(std::uint64_t offset, std::uint64_t length);
  Task<Result<std::vector<Extent>>> map_extents(MapExtents command);

 private:
  DiskClient(std::shared_ptr<VolumeClient> volume, std::string holder, DiskDescription description);

  template <typename Modification>
  Task<Status> execute_modification(Modification command, Bytes data);
  void adopt_attachment(Attachment attachment);
  std::unexpected<Error> make_fenced_error() const;

  const std::shared_ptr<VolumeClient> volume_;
  const std::string holder_;
  DiskDescription description_;
  std::uint64_t admitted_epoch_;  // The epoch at which this writer opened the disk, or later attached to it.
  bool is_attached_ = false;
  bool is_attaching_ = false;
  Signal attach_finished_;
  std::function<bool()> is_abandoned_ = [] { return false; };
};

}  // namespace fhv::block
