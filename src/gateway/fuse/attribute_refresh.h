#pragma once

// Passes other clients' truncations and changes of permissions on to the kernel. No notification does that, and the
// kernel ignores a reply during which a write, a notification or another reply has changed the inode. So an
// AttributeProbe fetches the attributes until it sees that the kernel has applied them, while other requests wait.
//
// The functions that yield attributes fail with EOPNOTSUPP if the probe cannot reach the inode. Only the reply to the
// caller's own request can then pass the change on (see must_apply_reply). `caller` is that request's thread.
//
// The probe can wait for page reads, writebacks, truncations, fallocate and copy_file_range, whose handlers therefore
// must not call these functions.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Yields once the refresh of `inode` that is in progress, if any, has ended.
Task<> wait_for_refresh(MountState& mount, InodeNumber inode);

// Call it before a getattr or a lock is answered. Yields `file` or later attributes, once the kernel has their
// permissions, and has dropped the mapped pages that a truncation has removed.
Task<FileResult<Attributes>> refresh_outdated_attributes(MountState& mount, Attributes file, pid_t caller);

// Call it before the reply to a lookup, or to a setattr without a size. That reply then neither disturbs a refresh nor
// applies another client's truncation to mapped pages itself.
Task<> apply_truncation(MountState& mount, Attributes file, pid_t caller);

// For a request that holds the inode's lock. Yields the current attributes, once the kernel's size does not exceed
// theirs.
Task<FileResult<Attributes>> lower_kernel_size(MountState& mount, InodeNumber inode, pid_t caller);

// True if the kernel may have yet to apply a setattr whose size is below that of the mapped `file`. It would then drop
// the stores beyond that size.
bool may_overtake_setattr(const MountState& mount, const Attributes& file);
// Yields once every answered setattr has ended, and the kernel has the size of `file` again. Call it after
// raise_kernel_size, so that no later setattr has a smaller size. Without a probe, or after a timeout if the request
// `may_hold_inode_lock`, the file's next msync fails instead.
Task<> wait_for_setattr(MountState& mount, Attributes file, pid_t caller, bool may_hold_inode_lock = false);

// Where no probe can run, a caller's own thread applies a truncation. Yields once no such thread can drop a page of the
// mapped `file`. If that is unconfirmed after a timeout, or the thread is unidentified, the file's next msync fails
// instead. Call it after raise_kernel_size, which cancels the replies that the kernel has yet to apply.
Task<> wait_for_truncating_callers(MountState& mount, Attributes file, bool holds_page_lock = false);

// Call it before a page read of `caller` is answered with the data of `file` up to `end`. Yields once the kernel's size
// covers that data, and no thread that applies an earlier size can drop it. Such a thread can be waiting for the page,
// so if it is blocked, the file's next msync fails instead.
Task<> prepare_page_reply(MountState& mount, Attributes file, std::uint64_t end, pid_t caller);

// Yields once each call for which an msync of `inode` fails has ended, or has reached its assumed_end.
Task<> wait_for_reported_zeroings(MountState& mount, InodeNumber inode);

bool is_probe_request(const FuseRequest& request);
// For a getattr of a probe, whose `inode` can also be the root directory.
Task<> answer_probe(FuseRequest request, InodeNumber inode);

}  // namespace fhv::file
