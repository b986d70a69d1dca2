#pragma once

// Acquires and releases the mount's capabilities. docs/internals/mounts.md has the order of its waits.

#include "gateway/fuse/request.h"

namespace fhv::file {

CapabilityRequest make_capability_request(const MountState& mount, Capability required, Capability preferred);
// Call it after record_attributes, for the reply that carries `grant`.
void record_grant(MountState& mount, const InodePointer& file, Grant grant);

// On success, `file` has a grant for `purpose` until the caller suspends. It can wait for other mounts.
Task<FileResult<void>> acquire_capability(MountState& mount, InodePointer file, GrantPurpose purpose,
                                          Capability preferred = Capability::attributes);
// Does that in the background while the file is open, and retries after each refusal.
void start_acquisition(MountState& mount, const InodePointer& file, GrantPurpose purpose);

// Lets the running changes finish, writes the dirty pages back, drops all pages, and then sends the release.
Task<> handle_recall(MountState& mount, Recall recall);
// Sends the release at once. Precondition: `file` has no cached page.
void lower_grant(MountState& mount, CachedInode& file, bool keeps_change_lock = false);
// Call it when `file` may have become unused. Its grant is released shortly afterwards, unless it is used again.
void schedule_idle_release(MountState& mount, const InodePointer& file);

// Call it when the session was fenced or changes were lost. Drops all pages, and acquires new grants for the open
// files.
void discard_grants(MountState& mount);

// Sends the queued releases, until it is cancelled.
Task<> run_releases(MountState& mount);

}  // namespace fhv::file
