#pragma once

// Requests with which a creator gives both copies of a claim their initial content, as a clone or an import. A claim
// never serves, and every failure of a member cancels it, so partial content is never seen
// (journal/decisions/clones.md).

#include "ownership/configuration.h"
#include "protocol/methods.h"
#include "store/store.h"

namespace fhv {

// Restarts the expiry time of those of `volumes` that are claims on the receiver. For a few seconds, the owner also
// refuses a competing creator's cancellation.
struct RenewClaimsRequest {
  static constexpr Method kMethod = Method::renew_claims;
  using Reply = EmptyReply;
  std::vector<VolumeId> volumes;
};

// A copy of another volume.
struct ClaimSource {
  Member member;
  VolumeId volume;
  Generation generation = 0;  // 0 for a claim that has the same content. Otherwise a snapshot is read.
};

struct PullClaimReply {
  bool is_complete = false;  // And on stable storage.
  std::uint64_t copied_bytes = 0;
  std::optional<Error> failure;  // The transfer has stopped. The next request resumes it.
};

// Starts the transfer into the receiver's copy, unless one is running, and waits for it for up to a second.
struct PullClaimRequest {
  static constexpr Method kMethod = Method::pull_claim;
  using Reply = PullClaimReply;
  Target target;
  Sequence sequence = 0;  // Of the snapshot. The new volume's history continues from it.
  std::vector<ClaimSource> sources;
  // For the root of a file tree, as in file::mark_exports_recorded. Both copies must have FeatureLevel::release_0_6.
  bool marks_exports_recorded = false;
};

// To the owner, on Channel::bulk. It passes the request on to the mirror, and replies once both have stored `changes`.
struct WriteClaimRequest {
  static constexpr Method kMethod = Method::write_claim;
  using Reply = EmptyReply;
  Target target;
  Sequence sequence = 0;  // The same in every request, and no stamp is higher.
  PackedChanges changes;
  bool is_last = false;  // Sent after all other replies. It makes the copies complete and durable.
};

}  // namespace fhv
