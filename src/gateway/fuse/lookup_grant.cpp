#include "gateway/fuse/lookup_grant.h"

#include "gateway/fuse/grants.h"

namespace fhv::file {
namespace {

// Per kIdleReleaseDelay. The grant and its release cost two durable writes.
constexpr std::size_t kMinOpenCount = 4;

Task<> acquire_while_open(MountState& mount, InodePointer file) {
  for (RetryDelay delay; file->is_open(); co_await delay.wait()) {
    const FileResult<void> acquired = co_await acquire_capability(mount, file, Capability::attributes);
    if (acquired || acquired.error() == ESTALE) break;
  }
}

}  // namespace

void LookupGrant::record_lookup(CachedInode& file, GrantId grant) const {
  if (grant == id_) file.lookup_grant = grant;
}

bool LookupGrant::cover_open(const InodePointer& file) {
  // An open file can be stale after a restore, which only an acquisition reports.
  if (file->grant.capability != Capability::none || file->has_unknown_change || !file->handles.empty()) return false;
  ++open_count_;
  opened_.notify_all();
  if (id_ == 0 || file->lookup_grant != id_) return false;
  ++covered_count_;
  covered_files_.push_back(file);
  return true;
}

Task<> LookupGrant::wait_for_frequent_opens() {
  while (open_count_ < kMinOpenCount) {
    open_count_ = 0;
    co_await opened_.wait();
    const Instant deadline = get_time() + kIdleReleaseDelay;
    while (open_count_ < kMinOpenCount && co_await opened_.wait_until(deadline)) {
    }
  }
}

Task<> LookupGrant::acquire_file_grants(MountState& mount) {
  TaskScope acquisitions;
  for (InodePointer& file : std::exchange(covered_files_, {})) {
    if (file->is_open()) acquisitions.spawn(acquire_while_open(mount, std::move(file)));
  }
  co_await acquisitions.join();
}

Task<> LookupGrant::run_acquisitions(MountState& mount) {
  MountSession& session = mount.session;
  for (GrantId stored_grant = 0;;) {
    if (stored_grant != 0 && open_count_ < kMinOpenCount)
      queue_release(mount, {kLookupGrantInode, std::exchange(stored_grant, 0)});
    co_await wait_for_frequent_opens();
    const std::uint64_t epoch = session.get_grant_epoch();
    // Nothing would release a grant that the mount does not know of.
    const auto reply = co_await session.execute_in_epoch(epoch, {}, AcquireLookupGrant{}, {}, /*awaits_outcome=*/true);
    open_count_ = 0;
    if (!reply) continue;
    stored_grant = reply->grant;
    if (epoch != session.get_grant_epoch()) continue;
    id_ = reply->grant;
    co_await sleep_for(kIdleReleaseDelay);
    id_ = 0;
    co_await acquire_file_grants(mount);
  }
}

}  // namespace fhv::file
