#pragma once

// A caller whose reply changes the kernel's size then drops the pages beyond it, after any delay and with their stores.
// The file must not grow until then. Where no probe can show that the caller has returned, the mount watches its
// thread.

#include "gateway/fuse/request.h"

namespace fhv::file {

// Call it just before the reply to `request` that carries `size`.
SizeCaller record_size_caller(const FuseRequest& request, std::uint64_t size);

// Waits until the caller of the pending setattr has returned, and calls record_setattr_end. If the mount cannot tell,
// KernelSize::unconfirmed_setattr_size is set.
Task<> wait_for_setattr_caller(MountState& mount, InodePointer file);

// Lets the caller of the getattr `request` lower the kernel's size, and delays changes and recalls until it has
// returned. If it yields true, reply without suspending.
Task<bool> delegate_shrink(const FuseRequest& request, InodePointer file);

// Call it for each supplied range of pages, which ends at the offset `end`. Sets CachedInode::may_lose_stores if an
// unconfirmed caller could still drop them.
void check_supplied_pages(CachedInode& file, std::uint64_t end);

}  // namespace fhv::file
