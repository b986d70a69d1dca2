#pragma once

// Passes other clients' truncations and changes of permissions on to the kernel. No notification does that, and the
// kernel ignores a reply during which a write, a notification or another reply has changed the inode. So an
// AttributeProbe fetches the attributes until it sees that the kernel has applied them, while other requests wait.
//
// The functions that yield attributes fail with EOPNOTSUPP if the probe cannot reach the inode. Only the reply to the
// caller's own request can then pass the change on (see must_apply_reply).
//
// The probe can wait for page reads, writebacks, truncations, fallocate and copy_file_range, whose handlers therefore
// must not call these functions.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Yields once the refresh of `inode` that is in progress, if any, has ended.
Task<> wait_for_refresh(MountState& mount, InodeNumber inode);

// Call it before a getattr or a lock is answered. Yields `file` or later attributes, once the kernel has their
// permissions, and has dropped the mapped pages that a truncation has removed.
Task<FileResult<Attributes>> refresh_outdated_attributes(MountState& mount, Attributes file);

// Call it before the reply to a lookup, or to a setattr without a size. That reply then neither disturbs a refresh nor
// applies another client's truncation to mapped pages itself.
Task<> apply_truncation(MountState& mount, Attributes file);

// For a request that holds the inode's lock. Yields the current attributes, once the kernel's size does not exceed
// theirs.
Task<FileResult<Attributes>> lower_kernel_size(MountState& mount, InodeNumber inode);

bool is_probe_request(const FuseRequest& request);
// For a getattr of a probe, whose `inode` can also be the root directory.
Task<> answer_probe(FuseRequest request, InodeNumber inode);

}  // namespace fhv::file
