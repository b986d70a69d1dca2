#pragma once

#include "gateway/fuse/attribute_sync.h"
#include "gateway/fuse/page_cache.h"
#include "io/scoped_amount.h"

namespace fhv::file {

// A request that changes a regular file, and whose caller holds the inode's lock. It lasts until the reply.
class FileChange {
 public:
  enum class Type : std::uint8_t {
    write,
    resize,  // A setattr, a fallocate or a copy, during which the kernel may ignore a probe.
  };

  FileChange(MountState& mount, InodeNumber inode, Type type);
  FileChange(const FileChange&) = delete;
  ~FileChange();

  // On success, the mount keeps a grant for `purpose` until `pause` or the reply. For a write, the kernel then has the
  // file's size. A resize fails with EINTR if it holds up what it waits for.
  Task<FileResult<void>> begin(GrantPurpose purpose = GrantPurpose::change);
  void pause() { running_.reset(); }
  // Drops the pages that a change of [start, end) outdates. Their reads wait until the reply, or the next such call.
  Task<> drop_outdated_pages(std::uint64_t start, std::uint64_t end);

  // Fails with kSessionFenced if the grant was lost since `begin`, which must then be repeated.
  template <typename Request>
  Task<FileResult<Attributes>> execute(Caller caller, Request command, Bytes data = {}, bool awaits_outcome = false) {
    is_executing_ = true;
    const FileResult<Attributes> reply =
        co_await mount_.session.execute_in_epoch(epoch_, std::move(caller), command, std::move(data), awaits_outcome);
    is_executing_ = false;
    if (reply && epoch_ == mount_.session.get_grant_epoch()) record_attributes(mount_, *reply);
    if (!reply && reply.error() == kOutcomeUnknown) file->has_unknown_change = true;
    co_return reply;
  }

  // Call both if the reply makes the kernel extend its size to `size`.
  Task<> prepare_extension();
  void record_extension(std::uint64_t size) const;

  const InodePointer file;

 private:
  bool is_ready() const;
  Task<FileResult<void>> wait_until_ready(GrantPurpose purpose);
  Task<FileResult<void>> wait_unless_deadlocked(GrantPurpose purpose);

  MountState& mount_;
  const Type type_;
  std::uint64_t epoch_ = 0;
  bool is_executing_ = false;
  std::optional<ScopedAmount> locking_;
  std::optional<ScopedAmount> resizing_;
  std::optional<ScopedAmount> running_;
  std::optional<PageBlock> block_;
};

// Call it for the getxattr of security.capability, which a fallocate or a copy sends with the inode's lock. It is the
// last time before their end at which the kernel accepts a lower size.
Task<> prepare_resize(const FuseRequest& request, InodePointer file);
// Returns the errno value with which that has failed for the call of `request`, or 0.
int take_resize_error(const FuseRequest& request, CachedInode& file);

}  // namespace fhv::file
