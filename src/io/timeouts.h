#pragma once

// The timeouts that depend on one in another file, each with the assertion of that dependency. Any other duration is
// defined where it is used.

#include "io/scheduler.h"

namespace fhv {

// Failure detection.

// A request that is unanswered for this long makes the client report the owner to the mirror.
inline constexpr Duration kLateRequestTimeout = 400ms;
// How much longer a client waits with that report if the owner was congested.
inline constexpr Duration kMaxOwnerReportDelay = 500ms;
// How long a peer may leave a probe unanswered before it counts as failed: if no third node hears it either, if one
// does, and if it answers echo requests.
inline constexpr Duration kSilentPeerTimeout = 1750ms;
inline constexpr Duration kCongestedPeerTimeout = 5s;
inline constexpr Duration kSlowPeerTimeout = 20s;
static_assert(kSilentPeerTimeout < kCongestedPeerTimeout && kCongestedPeerTimeout < kSlowPeerTimeout);
// A copy whose log does not sync for this long, while a client waits, counts as failed.
inline constexpr Duration kSyncStallLimit = 3s;

// Within this time of its freeze, an owner has been replaced.
inline constexpr Duration kFailoverDuration = 3s;
static_assert(kLateRequestTimeout + kMaxOwnerReportDelay + kSilentPeerTimeout < kFailoverDuration);

inline constexpr Duration kMaxReconnectDelay = 1s;  // After a connection attempt has timed out.
inline constexpr Duration kAddressLookupTimeout = 1s;
static_assert(kMaxReconnectDelay < kSilentPeerTimeout && kAddressLookupTimeout < kSilentPeerTimeout,
              "the caller's own delay must not make a healthy peer count as silent");

// A client awaits a failover for at least this long, even without a retry timeout.
inline constexpr Duration kMinFailoverTimeout = 5s;
static_assert(kMinFailoverTimeout > kFailoverDuration);

// When a client starts to search the fleet for a silent owner's successor, and when a mirror starts to check its owner.
inline constexpr Duration kFleetSearchDelay = 3s;
inline constexpr Duration kOwnerCheckDelay = 3s;
static_assert(kFleetSearchDelay >= kFailoverDuration && kOwnerCheckDelay >= kFailoverDuration,
              "a failover, which the members resolve by themselves, must cost neither");

// How long a drain waits for the members' verdict on a copy that it cannot reach.
inline constexpr Duration kUnreachableCopyTimeout = 30s;
static_assert(kUnreachableCopyTimeout > kSlowPeerTimeout);

// Connections.

// Both ends close a connection that has not authenticated within this time of the client's hello.
inline constexpr Duration kAuthenticationTimeout = 60s;
// A client probes the path to an owner whose requests are late by this much.
inline constexpr Duration kPathProbeDelay = 3s;
static_assert(kPathProbeDelay < kAuthenticationTimeout, "the probe must start before the node closes the connection");

// A client's probes restart the server's idle time, so an idle connection carries those of one end only.
inline constexpr Duration kClientKeepAliveIdleTime = 24s, kServerKeepAliveIdleTime = 60s;
inline constexpr Duration kKeepAliveInterval = 3s;
inline constexpr Duration kUnacknowledgedDataTimeout = 25s;
static_assert(kClientKeepAliveIdleTime + kKeepAliveInterval < kServerKeepAliveIdleTime);
// A host that loses power closes no connection. Within this time, a client's TCP keepalive has shown that.
inline constexpr Duration kConnectionLossDetectionTime = 30s;
static_assert(kClientKeepAliveIdleTime < kUnacknowledgedDataTimeout &&
                  kUnacknowledgedDataTimeout + kKeepAliveInterval < kConnectionLossDetectionTime,
              "a restarted node must not report a volume as unused before its clients have renewed their leases");

// Deduplication (R10).

// How long a volume stores the result of a mutation.
inline constexpr Duration kStoredResultLifetime = 24h;
// How long a client resends a mutation with IoCall::awaits_outcome.
inline constexpr Duration kMutationOutcomeTimeout = 12h;
static_assert(2 * kMutationOutcomeTimeout <= kStoredResultLifetime, "a later resend would run the mutation again");

// Moves.

inline constexpr Duration kSubscribeInterval = 2s;  // Of a destination, at the owner.
// After this long without a subscription, the owner asks the destination for the move.
inline constexpr Duration kMoveCheckInterval = 10s;
// How long a new owner waits for the destination of an offline move to subscribe.
inline constexpr Duration kOfflineResumeTimeout = 20s;
static_assert(kMoveCheckInterval > 2 * kSubscribeInterval);
static_assert(kOfflineResumeTimeout > kFailoverDuration + 2 * kSubscribeInterval);
// How long a move's destination may stall the volume's writes.
inline constexpr Duration kMaxCongestedStallLimit = 3s;
static_assert(kMaxCongestedStallLimit <= kSyncStallLimit, "a slower destination would be failed over as a copy");

// Creation.

inline constexpr Duration kClaimRenewalInterval = 1s;
// For this long after a renewal, an owner refuses to cancel a claim for a competitor.
inline constexpr Duration kCreatorTimeout = 5s;
// After this long without a renewal, the members cancel a claim.
inline constexpr Duration kClaimLifetime = 60s;
static_assert(2 * kClaimRenewalInterval < kCreatorTimeout && kCreatorTimeout < kClaimLifetime);

// A builder of the name index sends a step at this interval. Others wait for one that has sent one within the timeout.
inline constexpr Duration kBuilderHeartbeatInterval = 1s;
inline constexpr Duration kBuilderTimeout = 3s;
static_assert(kBuilderTimeout > 2 * kBuilderHeartbeatInterval, "one lost heartbeat must not admit a second builder");

}  // namespace fhv
