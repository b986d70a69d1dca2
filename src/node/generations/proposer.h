#pragma once

#include <set>

#include "node/volume.h"

namespace fhv {

// Gets the successor of one generation chosen, on behalf of one member: the catch-up after a restart (R13), the owner's
// handoff ballot, and recovery ballots (R1). A witness only catches up, unless both copies are retired.
class Proposer {
 public:
  explicit Proposer(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  void start();
  // Somebody waits for this member, so its catch-up starts ahead of those that the node has yet to admit.
  void expedite_catch_up() { catch_up_due_.set_value({}); }
  bool can_vote() const { return (has_caught_up_ || volume_.is_in_listed_boot()) && !node_.is_self_banned(); }

  // The state of this node's disk since the boot that the configuration lists.
  DiskState get_disk_state() const;
  std::vector<LostPosition> list_lost_positions() const;
  // True if the stopped configuration awaits a disk of this node, and this is one (R28).
  bool covers_lost_log() const;

  // The operator asserts that neither this machine nor the third member's was reverted, so the catch-up needs no answer
  // from the silent member `peer` (R33). That holds for this boot and generation only.
  void skip_member(NodeId peer);

  // Seals the copy, and runs ballots until a successor is known.
  void start_recovery();
  // As start_recovery, but does not wait for the other copy to answer.
  void handle_unresponsive_copy();
  // As start_recovery, but rotates the other copy out even if it answers. With `spare`, only that node replaces it.
  void force_failover(std::string initiator, bool is_planned, bool allows_return, std::optional<Member> spare);
  // As force_failover, for a copy that answers but keeps the volume from serving. It can take its role back.
  void displace_other_copy(std::string_view reason);
  // Called after another member sealed this one. Starts recovery unless that member finishes soon.
  void await_outcome();
  // A message from another member shows that it is reachable, so pending retries run at once.
  void handle_contact(const Member& sender);

  // The creator of a claim that it is filling calls this repeatedly, which postpones the expiry.
  void renew_claim() { claim_renewal_time_ = get_time(); }
  // True if it has done so within the last seconds.
  bool has_active_creator() const;

  // Casts the owner's vote for `successor`. Resumes only if no majority answered, in which case recovery takes over.
  // Precondition: the owner is an active copy and has committed every mutation of this generation.
  Task<> propose_handoff(Configuration successor);

  // For a witness whose copies are both retired, at an operator's request. Makes it the owner of a generation in which
  // it is the last member, and lacks what the volume held. Never resumes.
  Task<> replace_retired_copies(std::string initiator);

 private:
  struct Round;
  // What the catch-up has heard from a member.
  struct MemberReport {
    bool is_in_listed_boot = false;
    bool is_relearned = false;
    DiskState disk_state = DiskState::unchecked;
  };
  struct ForcedFailover {
    std::string initiator;
    bool is_planned = false;
    bool allows_return = false;
    std::optional<Member> spare;
  };

  std::vector<Member> list_other_members() const;
  Task<> wait_for_catch_up_turn();
  Task<> run_catch_up();
  Task<> catch_up_from_all_members(Future<Done> finished);
  Task<> catch_up_from_confirmed_copies(Future<Done> finished);
  Task<> catch_up_without_skipped_member(Future<Done> finished);
  std::optional<MemberReport> find_report(const Member& member) const;
  bool is_confirmed(const Member& member) const;
  bool may_both_copies_lack_commits() const;
  LossRecord make_loss_record(const Round& round) const;
  bool can_store_loss_record(const std::optional<Member>& spare) const;
  Task<> catch_up_from(Member peer);
  Task<bool> has_lost_disk(const Member& peer);
  Task<> cancel_abandoned_claim_after_disk_loss();
  Task<> run_claim_expiry();
  Task<> cancel_orphaned_claim();
  Task<> run_delayed_recovery(Duration delay);
  Task<> run_recovery();
  Task<> run_recovery_ballot();
  Task<> collect_reply(Round& round, Member peer, ExchangeRequest request);
  void start_round(Round& round, Action action, const Ballot& ballot, const std::optional<Configuration>& successor);
  bool has_majority(const Round& round) const;
  Task<> wait_for_power_off_assertion();
  Task<std::optional<Configuration>> choose_successor(const Round& round);
  Task<std::optional<RecoveryCandidate>> find_base_holder();
  // `is_ballot_known` if it is the handoff ballot, or the other copy has promised it.
  Task<> run_accept_phase(Vote vote, bool is_ballot_known);
  Task<> wait_for_copy_or_keepers(const Round& round);
  void adopt_reply(const ExchangeReply& reply);

  Volume& volume_;
  NodeContext& node_;
  bool has_caught_up_ = false;
  bool is_recovering_ = false;
  bool is_awaiting_outcome_ = false;
  bool is_other_copy_unresponsive_ = false;
  std::optional<ForcedFailover> forced_failover_;
  Sequence adopted_sequence_ = 0;
  std::map<NodeId, MemberReport> peer_reports_;
  std::set<NodeId> silent_peers_;    // Those whose last request of the catch-up got no report.
  std::set<NodeId> upgraded_peers_;  // Those that have answered with FeatureLevel::release_0_6.
  NodeId skipped_peer_;
  Future<Done> catch_up_due_;
  TaskScope admitted_catch_up_;
  Signal catch_up_progress_;
  Ballot highest_ballot_;
  Instant claim_renewal_time_ = Instant::min();
  std::map<NodeId, Signal> contacts_;
  Signal retry_;
};

}  // namespace fhv
