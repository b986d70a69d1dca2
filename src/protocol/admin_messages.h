#pragma once

// Requests from orchestrators and the command line. A refusal carries the node's VolumeStatus (R5).

#include "protocol/methods.h"
#include "protocol/status.h"
#include "rpc/transport.h"

namespace fhv {

struct GetNodeRequest {
  static constexpr Method kMethod = Method::get_node;
  using Reply = NodeStatus;
};

// Durably changes the fields that are present, and extends the lists.
struct SetIntentRequest {
  static constexpr Method kMethod = Method::set_intent;
  using Reply = NodeStatus;
  std::optional<bool> is_cordoned;
  std::optional<bool> is_draining;
  std::optional<bool> is_in_maintenance;
  std::optional<bool> is_drain_paused;
  std::optional<std::uint64_t> drain_rate_limit;
  std::vector<NodeId> banned_nodes;
  std::vector<NodeId> retired_nodes;
  bool is_slow_source = false;  // Neither set nor read. It keeps the position of a field that 0.2.0 sends.
  std::optional<bool> keeps_racks_apart;
  std::vector<std::string> vacant_names;
  FeatureLevel enabled_feature_level = FeatureLevel::base;  // Never lowers the stored one.
  std::vector<NodeId> excluded_nodes;
  std::vector<std::string> receiver_names;  // Unless empty, any other node refuses with `wrong_node`.
  std::vector<PeerDrain> draining_peers;    // Each replaces a lower version.
  bool may_retired_nodes_run = false;       // The operator has not asserted that `retired_nodes` are powered off.
  FeatureLevel common_node_level = FeatureLevel::base;  // Never lowers the stored one.
  // Unless empty, the receiver only forwards the request to this node. One before version 0.4.0 would apply it itself.
  std::string relayed_name;
  DrainScope drain_scope = DrainScope::node;  // Never narrows that of a drain in progress.
  std::optional<SlowCause> slow_cause;
};

// Selects the records with the lowest ids from `first_volume` on.
struct ScanPage {
  VolumeId first_volume;
  std::uint32_t max_count = 0;  // 0 selects all records.
};

using StatusDigest = StrongId<struct StatusDigestTag>;

struct ScanReply {
  NodeStatus node;
  std::vector<VolumeStatus> volumes;
  std::optional<VolumeId> next_volume;        // The first_volume of the next page, if there is one.
  std::vector<std::uint8_t> unchanged_flags;  // For each of ScanRequest::known_digests, 1 if its status is omitted.
};

// Reads records only and changes nothing.
struct ScanRequest {
  static constexpr Method kMethod = Method::scan;
  using Reply = ScanReply;
  static bool is_query() { return true; }
  std::vector<VolumeId> volumes;   // Empty selects all.
  bool confirms_authority = true;  // Owners wait up to 1 s for their mirrors, to set is_authoritative.
  bool includes_residual = true;   // Residual records: of a deleted or superseded copy, with no data and no move.
  bool includes_rack_shares = false;
  bool includes_archived = true;  // Those residual records that were long unused. `volumes` selects them regardless.
  bool includes_only_residual = false;
  ScanPage page;
  std::vector<StatusDigest> known_digests;  // See protocol/scan_cache.h.
  std::string
      tenant;  // Unless empty, selects the records of its volumes and of its key volume. Version 0.4 ignores it.
  bool selects_buckets = false;  // Omits the other kinds. Version 0.4 ignores it.
};

// Returns every record, including claims and residual ones, with one of `names` (R16).
struct FindNamesRequest {
  static constexpr Method kMethod = Method::find_names;
  using Reply = ScanReply;
  static bool is_query() { return true; }
  std::vector<std::string> names;
  bool includes_rack_shares = false;
  ScanPage page;
};

struct BatchReply {
  std::vector<std::optional<Error>> errors;  // One element per item of the request; nullopt is success.
};

// Durably records generation-0 configurations that list the receiver in its current boot. The creator sends each to all
// three members. A claim that is not resolved within a minute is cancelled by its members.
struct ClaimRequest {
  static constexpr Method kMethod = Method::claim;
  using Reply = BatchReply;
  std::vector<Configuration> claims;
  bool is_for_name_only = false;  // The receiver is no member, and stores the claims only to answer for their names.
  // Of the name index in which the creator will register the names. If it is 0, the receiver registers them (R24).
  std::uint64_t name_epoch = 0;
};

// Sent to the claims' owner. Success means that the volume serves at generation 1, or that the claim is cancelled.
struct ResolveClaimsRequest {
  static constexpr Method kMethod = Method::resolve_claims;
  using Reply = BatchReply;
  std::vector<VolumeId> volumes;
  bool activates = true;
  std::string initiator;
  bool is_from_competitor = false;  // Another creator of the name, which cannot cancel a claim that is being renewed.
};

// Sent to plan.destination_name, or to a copy, which forwards it. Replies once the move is durable on the destination,
// and the copy continues in the background. Refused with `busy` if the volume has another move or the destination has
// too many, with `no_space`, and with `wrong_state` for a cordoned destination or a repeated plan.id.
struct SeedRequest {
  static constexpr Method kMethod = Method::seed;
  using Reply = VolumeStatus;
  Target target;
  MovePlan plan;
  Member owner;  // The owner of target.generation, which the destination asks for the configuration.
};

enum class Verb : std::uint8_t {
  detach,  // Keeps the generation.
  attach,
  handoff,           // Commits `move`, which must be ready. If `node_name` is the mirror, swaps the roles instead.
  abort,             // Ends `move`. The destination forwards this to the owner.
  failover,          // Sent to either copy, which becomes owner and rotates the other copy out.
  replace_witness,   // With `node_name`. Waits up to 2 s for the new witness to store its record.
  update,            // Replaces the size and the limits with those of `properties`. A disk cannot shrink.
  erase,             // If both copies are retired, sent to another node that has the latest record.
  accept_loss,       // Resumes without the mutations that VolumeStatus::lost_mutation_count reports.
  end_displacement,  // The displaced node will not take its role back, so the backfill starts. Refused in other moves.
  skip_member,       // Sent to a restarted member, which ends its catch-up without the member `node_name` (R33).
  keep_branch,       // Sent to a copy whose branch conflicts with another, which it then replaces (R46).
};

// What the caller of an erase has done about a bucket's retentions in compliance mode.
enum class ComplianceCheck : std::uint8_t {
  pending,   // The owner refuses unless it can rule them out without a search of the versions.
  searched,  // The caller has found none, so the owner refuses only for a later one.
  waived,
};

// Sent to the owner unless the verb says otherwise. Replies once the verb has taken effect.
struct VerbRequest {
  static constexpr Method kMethod = Method::verb;
  using Reply = VolumeStatus;
  Target target;
  Verb verb = Verb::detach;
  MoveId move;  // For handoff and abort; 0 selects the current move.
  std::string node_name;
  VolumeProperties properties;
  std::string initiator;
  bool is_planned = false;         // For failover: the other copy is in maintenance and takes its role back afterwards.
  bool deletes_snapshots = false;  // For erase, which is otherwise refused for a root with snapshots.
  // For erase: the caller has reserved the volume's name. Without that, the erase of a disk fails with `fenced` if a
  // TCP client can reconnect.
  bool is_name_reserved = false;
  bool allows_return = false;   // For replace_witness and end_displacement: a displaced node may still return.
  bool is_copy_slow = false;    // With `is_planned`: that copy may be failing, so it gets only the usual grace period.
  bool checks_clients = false;  // With `deletes_snapshots`, which otherwise also erases a volume that is in use.
  bool skips_settling = false;  // The reply need not wait for the next owner to serve.
  ComplianceCheck compliance_check = ComplianceCheck::pending;  // For the erase of a bucket.
};

struct VerifyReply {
  std::uint64_t compared_bytes = 0;
  std::string difference;  // Describes the first difference; empty if there is none.
  Bytes next_cursor;       // Empty at the end of the volume.
};

// Sent to the owner, which compares the next part of both copies at one sequence while I/O continues. Repeat with
// next_cursor, which stays valid across generations.
struct VerifyRequest {
  static constexpr Method kMethod = Method::verify;
  using Reply = VerifyReply;
  Target target;
  Bytes cursor;
};

// Tells a node with an outdated record to fetch the current configuration from `source`.
struct InformRequest {
  static constexpr Method kMethod = Method::inform;
  using Reply = VolumeStatus;
  VolumeId volume;
  Member source;
  // Unless 0, no source is left: the name index shows that the volume was deleted after this generation.
  Generation deleted_generation = 0;
};

// Clears NodeStatus::may_lack_records, if the receiver is still in the boot of `node`.
struct ConfirmRecordsRequest {
  static constexpr Method kMethod = Method::confirm_records;
  using Reply = EmptyReply;
  Member node;
  std::uint64_t name_epoch = 0;  // The receiver promises it, so that an audited node shows that an index exists.
};

struct MetricsReply {
  std::string text;  // Prometheus text exposition format.
};

struct GetFileDigestsRequest {
  static constexpr Method kMethod = Method::get_file_digests;
  using Reply = ClusterFileDigests;
};

struct GetMetricsRequest {
  static constexpr Method kMethod = Method::get_metrics;
  using Reply = MetricsReply;
  std::string name_prefix;  // Unless empty, selects the samples by their names, and omits the comments.
};

}  // namespace fhv
