#pragma once

// Passes other clients' growth of a file on to the kernel, which uses its own copy of the size for SEEK_END, appends,
// page faults, writebacks and asynchronous reads. A reply cannot do that reliably (see KernelSizes).

#include "gateway/fuse/request.h"

namespace fhv::file {

// A mount needs it to see when the kernel has raised the size of a mapped file.
inline constexpr const char* kThreadStatusPath = "/proc/thread-self/stat";

// A cached page has zeros beyond the size at which it was read, which a larger size would expose.
enum class CachedPages : std::uint8_t {
  ignore,      // The request itself renews that page.
  invalidate,  // The request must hold no page lock, and must not block writebacks.
  skip_file,   // Leaves the size of a file that may have cached pages.
};

// Yields once the kernel's size of `file` is at least `file.size`, or the size after a later truncation.
Task<> raise_kernel_size(MountState& mount, Attributes file, CachedPages cached_pages);

// Call it before a reply with the size of `file`. Makes the kernel ignore that reply if it could undo a later growth.
void suppress_outdated_size(const MountState& mount, const Attributes& file);

// Yields once no cached page lacks an earlier change of another client. As for CachedPages::invalidate, the request
// must hold no page lock, and must not block writebacks.
Task<> drop_outdated_pages(MountState& mount, InodeNumber inode);

// Call it before the reply to a write, a copy or a fallocate. `file` is its result, and the kernel extends its size to
// `end`.
Task<> complete_data_change(MountState& mount, Attributes file, std::uint64_t end);

// Call it before the reply to a setattr, so that no earlier size replaces that of `file`.
Task<> complete_attribute_change(MountState& mount, Attributes file);

}  // namespace fhv::file
