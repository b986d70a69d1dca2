#pragma once

// Requests between nodes.

#include "ownership/disk_state.h"
#include "ownership/successor.h"
#include "protocol/methods.h"
#include "protocol/status.h"
#include "store/store.h"

namespace fhv {

struct ProbeReply {
  Member node;
  std::uint64_t sync_stall_ms = 0;
  bool can_host_copy = false;  // It has free space, and is not cordoned, in maintenance or slow.
  bool is_cordoned = false;
  bool is_drain_paused = false;
  std::uint64_t move_rate_limit = 0;    // Bytes per second for `active_move`; 0 is unlimited.
  std::uint64_t backlog_ms = 0;         // Neither set nor read.
  std::vector<Member> reached_nodes;    // Those of ProbeRequest::relayed_names that answered.
  std::string padding;                  // That of the request, which thus tests both directions.
  std::uint64_t relay_duration_us = 0;  // How long the relayed probes took. Version 0.5 does not tell.
};

// Answered without disk I/O.
struct ProbeRequest {
  static constexpr Method kMethod = Method::probe;
  using Reply = ProbeReply;
  MoveId active_move;  // A move off the receiver that is transferring data and shares its drain rate limit.
  std::vector<std::string> relayed_names;  // The receiver first probes these nodes, for up to a second.
  std::string padding;                     // Ignored. It tests the path with packets of full size.
};

enum class Action : std::uint8_t {
  notify,    // Only exchanges configurations.
  catch_up,  // From a restarted member. A copy seals before it answers the other copy (R13).
  prepare,
  accept,
  detach,
  abort,  // From the owner to the mirror.
};

// From a copy that refuses the other side's configuration, since that lacks writes which it holds (R46).
struct BranchConflict {
  Configuration configuration;
  std::uint64_t mutation_count = 0;
};

struct ExchangeReply {
  Member node;
  std::optional<Configuration> later_configuration;  // If present, the action was not performed.
  bool is_granted = false;
  Ballot promise;
  std::optional<Vote> vote;  // For catch_up and prepare.
  CopyReport copy;
  bool is_complete = false;  // An unsealed copy in its listed boot that holds all data.
  bool is_detached = false;
  bool can_host_copy = false;
  std::vector<MoveId> aborted_moves;
  bool is_relearned = false;
  Sequence committed_sequence = 0;  // The highest that this node knows to be committed.
  std::vector<Gap> gaps;
  std::vector<Mutation> tail;  // Consecutive, from ExchangeRequest::tail_after + 1.
  std::optional<DetachingMove> detaching_move;
  std::vector<MoveId> started_moves;
  std::vector<PeerDrain> requested_drains;      // For prepare: those of NodeIntent::draining_peers that have not ended.
  DiskState disk_state = DiskState::unchecked;  // For catch_up: since the member's listed boot.
  bool accepts_roles = false;  // The node is not cordoned, and stores no drain of its own. Version 0.4 does not tell.
  FeatureLevel feature_level = FeatureLevel::base;  // Absent up to version 0.5.
  std::vector<LostPosition> lost_positions;         // For prepare: what its disk lacks since the member's listed boot.
  bool covers_lost_log = false;                     // For prepare: the node's LostLog in the configuration.
  std::vector<BranchConflict> conflicts;  // For catch_up: at most one. The reply then reports nothing else of the node.
};

// Every step of the ownership protocol. Whichever side has the earlier generation learns the other's. Everything that
// the reply reports is on stable storage.
struct ExchangeRequest {
  static constexpr Method kMethod = Method::exchange;
  using Reply = ExchangeReply;
  NodeId receiver;
  Member sender;
  Configuration configuration;
  Action action = Action::notify;
  Ballot ballot;
  std::optional<Configuration> successor;  // For accept.
  bool is_sender_complete = false;         // For notify, from the mirror.
  MoveId aborted_move;                     // For abort, and for notify from the owner to a destination.
  std::optional<Sequence> tail_after;  // Asks for some unapplied mutations after this one, up to the start sequence.
  std::optional<DetachingMove> detaching_move;  // For detach.
  std::vector<MoveId> started_moves;            // As in Record.
  // Without it, a receiver of version 0.4 takes its lost sectors from the sender before it answers.
  bool sends_release_requests = false;
  std::vector<BranchConflict> conflicts;  // For notify: at most one. `configuration` is then the receiver's.
};

// From an owner to its mirror, which notifies the node `recorder_name` of `configuration` in the owner's name (R21).
struct RelayRecordRequest {
  static constexpr Method kMethod = Method::relay_record;
  using Reply = ExchangeReply;
  std::string recorder_name;
  Configuration configuration;
};

struct ReportCommitReply {
  bool defers_saves = false;  // Without it, an owner of version 0.4 reports only every 5 s.
  bool is_full = false;       // The witness may be unable to log a tail as the new mirror.
};

// From the owner to the witness, which can then tell if both copies lose committed mutations (R18).
struct ReportCommitRequest {
  static constexpr Method kMethod = Method::report_commit;
  using Reply = ReportCommitReply;
  Target target;
  Sequence committed = 0;
};

// Where a stream of mutations begins. A receiver that is behind records a gap up to `base`.
struct StreamStart {
  static constexpr std::size_t kBaseFieldCount = 2;
  Sequence base = 0;
  Sequence tombstone_horizon = 0;
  std::optional<SnapshotSet> snapshots;  // As of `base`. A version that keeps no layers cannot decode it.
};

// The counts of consumed and granted bytes are totals of the generation, so a message may be repeated or overtaken.
struct CreditRequest {
  std::uint64_t consumed_bytes = 0;  // Spent on the mutations sent so far, or given back.
  std::uint64_t awaited_bytes = 0;   // The balance that the waiting mutations need.
};

struct CreditGrant {
  std::uint64_t granted_bytes = 0;
  std::uint64_t allowance_bytes = 0;  // Uncommitted mutations need no credit up to this size in all.
  bool charges_overwrites = false;    // The mirror lacks the old data.
};

struct ReplicateReply {
  bool is_complete = false;
  std::uint64_t free_bytes = 0;
  bool has_active_neighbour = false;  // Another volume has just used the mirror's node.
  // With free_bytes, the mirror's StoreUsage.
  std::uint64_t overwrite_bytes = 0;
  bool is_reserve_exhausted = false;
  std::uint64_t limit_debt_us = 0;   // What the mirror knows from earlier generations. Only for StartGenerationRequest.
  std::uint64_t volume_time_ms = 0;  // The same for its VolumeClock.
  std::optional<CreditGrant> credit;
};

// The owner's first request to the mirror in a generation, on Channel::data.
struct StartGenerationRequest {
  static constexpr Method kMethod = Method::start_generation;
  using Reply = ReplicateReply;
  NodeId receiver;
  Configuration configuration;
  StreamStart start;
  std::uint64_t volume_time_ms = 0;  // As in ReplicateRequest.
  std::optional<CreditRequest> credit;
};

// Replies once `mutations` and all earlier ones are on the mirror's stable storage (R7).
struct ReplicateRequest {
  static constexpr Method kMethod = Method::replicate;
  using Reply = ReplicateReply;
  Target target;
  Sequence committed = 0;
  Sequence tombstone_horizon = 0;
  std::vector<Mutation> mutations;
  std::uint64_t limit_debt_us = 0;   // Until the volume's rate limits let its next request start.
  std::uint64_t volume_time_ms = 0;  // Of the VolumeClock; 0 if it is not known, and from release 0.4.
  std::optional<CreditRequest> credit;
  // The owner commits `mutations` on this reply only after a ConfirmRequest that covers them has succeeded (R34).
  bool awaits_confirmation = false;
};

// Succeeds if the receiver is the unsealed mirror of the generation, in its listed boot (R8).
struct ConfirmRequest {
  static constexpr Method kMethod = Method::confirm;
  using Reply = EmptyReply;
  Target target;
  std::uint64_t limit_debt_us = 0;  // As in ReplicateRequest.
  Sequence logged_sequence = 0;     // Both logs hold the mutations up to it.
};

struct SubscribeReply {
  std::uint64_t allocated_bytes = 0;
  std::optional<ProbeReply> source;  // Present if the owner is the source of the move, which saves probing it.
  bool has_new_stream = false;
  std::uint64_t commit_latency_us = 0;  // OwnerPipeline::get_commit_latency.
  bool is_mirror_complete = false;      // Version 0.5 does not tell.
};

// What a destination needs from its stream of live mutations. The values are part of the wire format: append only.
enum class StreamAction : std::uint8_t {
  keep,     // Restarts it only if it is broken.
  suspend,  // Until a later subscription. What is missed meanwhile becomes a gap.
  restart,
};

// From a destination to the owner, repeated until the move ends. It registers the move and keeps its stream of live
// mutations running. `not_found` means that the move has ended, and `busy` that the volume has another move.
struct SubscribeRequest {
  static constexpr Method kMethod = Method::subscribe;
  using Reply = SubscribeReply;
  Target target;
  Member destination;
  MoveStatus move;
  StreamAction stream_action = StreamAction::keep;
  bool extends_stall_limit = false;    // The destination has the old data, and its disk has stalled during the move.
  std::optional<PeerDrain> own_drain;  // The version of its own drain that the destination stores.
};

// Committed mutations from the owner to a destination, on Channel::data.
struct ForwardRequest {
  static constexpr Method kMethod = Method::forward;
  using Reply = EmptyReply;
  Target target;
  BootId boot;
  MoveId move;
  std::optional<StreamStart> start;
  std::vector<Mutation> mutations;
  // The prepare step: succeeds once the destination holds everything up to this sequence on stable storage.
  std::optional<Sequence> final_sequence;
  std::optional<std::uint64_t> checksum;  // Of `mutations`.
  bool has_stalled = false;               // The owner has ended the stream, so the destination must subscribe again.
};

struct SplitChangesReply {
  Sequence covered_through = 0;       // The source holds all changes in (range.after, covered_through].
  std::vector<ChangeChunk> chunks;    // Empty unless covered_through == range.through.
  std::uint64_t allocated_bytes = 0;  // Of the source's whole copy.
  bool is_backfilling = false;        // The source is receiving what it lacks, and refuses such pulls with `busy`.
};

// This and PullChangesRequest go to any node that has data and knows target.generation or a later one.
struct SplitChangesRequest {
  static constexpr Method kMethod = Method::split_changes;
  using Reply = SplitChangesReply;
  Target target;
  ChangeRange range;
  std::uint64_t chunk_bytes = 0;
  std::uint32_t max_count = 0;
};

struct PullChangesReply {
  ChangeBatch batch;
  Sequence tombstone_horizon = 0;
  // If not 0, batch.changes is empty, and staged_size bytes from encode_changes wait at the source to be fetched.
  std::uint64_t staged_id = 0;
  std::uint64_t staged_size = 0;
  std::optional<std::uint64_t> checksum;  // Of the batch with all its changes.
  // If present, this is a PackedChanges: batch.changes has the descriptors, and the staged bytes are the payload.
  std::optional<std::uint64_t> payload_checksum;
  // If not 0, the batch ends with the newest versions of the key at batch.next, and omits those up to this stamp.
  Sequence omitted_through = 0;
  // This is a StreamedChanges: batch.changes has the descriptors, and the source reads the payload as it is fetched.
  bool is_streamed = false;
};

struct PullChangesRequest {
  static constexpr Method kMethod = Method::pull_changes;
  using Reply = PullChangesReply;
  Target target;
  ChangeRange range;
  std::uint64_t max_bytes = 0;
  bool may_stage = false;
  bool accepts_lost_extents = false;  // Otherwise unreadable extent data fails the pull with `corrupt`.
  bool accepts_packed_changes = false;
  bool is_repair = false;
  bool accepts_partial_key = false;  // See PullChangesReply::omitted_through.
  bool accepts_streamed_changes = false;
};

struct FetchFragmentReply {
  Bytes data;  // Of a streamed payload, it ends with 8 further bytes: see replication/transfer/record.h.
};

// On Channel::bulk.
struct FetchFragmentRequest {
  static constexpr Method kMethod = Method::fetch_fragment;
  using Reply = FetchFragmentReply;
  std::uint64_t staged_id = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  // Version 0.4 sends further fields, in the reply too, so neither message can be extended.
};

// A node's incoming transfers. The first three fields are zero if it has none.
struct WindowState {
  std::uint64_t rate = 0;  // Bytes per second.
  std::uint64_t remaining_bytes = 0;
  bool has_repair = false;
  std::uint64_t foreground_bytes = 0;  // The running total of what it has received besides transfers.
};

// Between the nodes of a host, which divide one pull window.
struct GetWindowRequest {
  static constexpr Method kMethod = Method::get_window;
  using Reply = WindowState;
};

struct DigestReply {
  Address next;  // The digest covers the range up to here.
  std::uint64_t digest = 0;
  std::uint64_t byte_count = 0;
};

// From the owner to the mirror on Channel::data: hashes the live content of `range` as of range.through.
struct DigestRequest {
  static constexpr Method kMethod = Method::digest;
  using Reply = DigestReply;
  Target target;
  ChangeRange range;
  bool is_scrub = false;  // The sender continues after damage, so the receiver need not check the rest of its copy.
};

struct AddressRange {
  Address start;
  Address end;
  bool operator==(const AddressRange&) const = default;
};

struct CompareIndexReply {
  Address next;                       // The reply covers the range up to here.
  std::uint64_t digest = 0;           // Of the live keys and extent ranges stamped up to range.through.
  std::vector<AddressRange> changed;  // What is stamped or logged later, sorted by start.
  // Those up to range.through that not even a logged mutation deletes. If the receiver has more, the digests may
  // differ.
  std::uint64_t snapshot_count = 0;
  std::vector<AddressRange> lost;  // Requested extent data that is unreadable.
  // Of the requested extent data outside `changed` and `lost`. Version 0.3 sends none.
  std::optional<std::uint64_t> data_digest;
  // If not empty, they divide that data, and data_digest covers the compute_extent_checksum of each part instead.
  std::vector<std::uint32_t> part_sizes;
};

// To a node that has applied range.through or more.
struct CompareIndexRequest {
  static constexpr Method kMethod = Method::compare_index;
  using Reply = CompareIndexReply;
  Target target;
  ChangeRange range;
  std::optional<Sequence> data_after;     // If present, the node reads the extent data with higher stamps.
  bool accepts_stored_checksums = false;  // It then reads only the extents that have none.
};

struct ReleaseCopyReply {
  bool is_synced = false;  // The receiver's copy is complete on stable storage. Version 0.4 syncs only for an exchange.
};

// From a superseded copy to each current one. Succeeds once the receiver no longer needs the sender's data (R6), and
// fails with `busy` while it checks that.
struct ReleaseCopyRequest {
  static constexpr Method kMethod = Method::release_copy;
  using Reply = ReleaseCopyReply;
  Target target;
  Member sender;
};

}  // namespace fhv
