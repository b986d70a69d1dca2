#pragma once

// Passes a file's size, mode and owner on to the kernel, which uses its copies without a request.
//
// A caller whose reply changes the kernel's size later drops the pages beyond it, after any delay and with their
// stores. So only a write or a setattr may do that, whose caller holds the inode's lock and a capability until it has
// finished. Any other change comes from a thread of the mount, whose end is known: a notification raises the size, and
// a Probe lowers it or changes the permissions. None of these steps waits for another client.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Call it for all attributes that the owner reports. It starts to pass those of an open file on.
InodePointer record_attributes(MountState& mount, const Attributes& attributes);

// Call it after each event that can permit a step.
void request_sync(MountState& mount, const InodePointer& file);

// Yields once each step that is possible now has run. The kernel's size of an open file is then at least the latest.
Task<> wait_for_sync(MountState& mount, InodePointer file);
// Also waits for the permissions, which a change in progress delays, and for the drop of a lost grant's pages.
Task<> wait_for_attributes(MountState& mount, InodePointer file);
// Also waits, until `deadline`, for a shrink. That needs a capability, and so can depend on other mounts.
Task<> wait_for_exact_size(MountState& mount, InodePointer file, Instant deadline = Instant::max());
// Waits until the caller of a truncation has lowered the kernel's size, which it does before it waits for any page.
Task<> wait_for_pending_shrink(MountState& mount, InodePointer file);

// Call both before a lookup or a getattr is answered, and do not suspend between them and the reply. The second returns
// false if it has made the kernel ignore the reply's attributes.
Task<> wait_for_probe(InodePointer file);
bool prepare_attribute_reply(const MountState& mount, const CachedInode& file);

// Starts a probe for the inode's lock, unless one is running. Its request shows that all earlier writes and setattrs
// have returned.
void start_barrier(MountState& mount, const InodePointer& file);
// Waits briefly for that request. Another client's acknowledgement can depend on the caller, and the lock on that
// client.
Task<> wait_for_barrier(MountState& mount, InodePointer file);
// Call it for each request that holds the inode's lock, except a write, which can be one part of a call.
void record_inode_lock(MountState& mount, const InodePointer& file);
// Call it once the caller of the last setattr is known to have returned.
void record_setattr_end(MountState& mount, const InodePointer& file);

// These answer the getattr and the removexattr of a probe.
void answer_probe(FuseRequest& request, const Probe& probe, InodeNumber inode);
Task<> answer_barrier(FuseRequest request, InodeNumber inode);

}  // namespace fhv::file
