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

// True if `file` was truncated after the last size that the kernel may have applied. Call it before begin_raise, which
// records `file` as the latest state.
bool follows_truncation(const KernelSizes& sizes, const Attributes& file);

Task<> poll_until(std::function<bool()> predicate);

// Executes a GetAttributes or a Read. The mount orders a file's states by their change times, so it must notice here
// that an accepted loss has lowered that time.
template <typename Request>
Task<FileResult<typename Request::Reply>> fetch_current_state(MountState& mount, Request command) {
  const Timestamp previous_time = mount.kernel_sizes.get_latest_time(command.inode);
  auto reply = co_await mount.session.execute({}, command);
  if (reply && mount.kernel_sizes.discard_lost_changes(reply->attributes, previous_time)) {
    mount.kernel_permissions.discard_lost_changes(reply->attributes);
  }
  co_return reply;
}

// Makes the kernel ignore the attributes in the replies to all requests in progress.
void invalidate_replies(const MountState& mount, InodeNumber inode);

// Writes the dirty pages back, and drops all pages. The request must hold no page lock, and must not block writebacks.
Task<> invalidate_pages(MountState& mount, InodeNumber inode);

// Yields once the kernel's size of `file` is at least `file.size`, or the size after a later truncation.
Task<> raise_kernel_size(MountState& mount, Attributes file, CachedPages cached_pages);

// Call it before a reply with the size of `file`. Makes the kernel ignore that reply if it could undo a later growth.
void suppress_outdated_size(const MountState& mount, const Attributes& file);

// True if `file` has a change that only a reply can pass on. The kernel ignores a reply that follows a notification.
bool must_apply_reply(const MountState& mount, const Attributes& file);

// Call it before a lookup or a getattr of `thread` is answered with `file`. Unless must_apply_reply, it keeps that
// reply from changing the size of an open file, which would discard later stores (see PendingZeroing).
void prepare_attribute_reply(MountState& mount, const Attributes& file, pid_t thread);

// Forgets the zeroings below `end` whose threads have left the kernel's truncation. Call it after raise_kernel_size,
// which cancels those that have yet to start.
Task<> remove_finished_zeroings(MountState& mount, InodeNumber inode, std::uint64_t end);

// Yields once the cached pages have all earlier changes of other clients, and the kernel's size their growth. The
// request must hold no page lock, and must not block writebacks. Yields the attributes, unless their fetch has failed.
Task<FileResult<Attributes>> drop_outdated_pages(MountState& mount, InodeNumber inode, pid_t caller);

// Call it before the reply to a write, a copy or a fallocate. `file` is its result, and the kernel extends its size to
// `end`.
Task<> complete_data_change(MountState& mount, Attributes file, std::uint64_t end);

// Call it before the reply to a setattr of `thread`, so that no earlier size replaces that of `file`, which had
// `previous_size`. Yields the attributes for that reply.
Task<Attributes> complete_attribute_change(MountState& mount, Attributes file, pid_t thread,
                                           std::uint64_t previous_size);

}  // namespace fhv::file
