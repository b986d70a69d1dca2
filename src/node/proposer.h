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
  bool can_vote() const { return (has_caught_up_ || volume_.is_in_listed_boot()) && !node_.is_self_banned(); }

  // Seals the copy, and runs ballots until a successor is known.
  void start_recovery();
  // As start_recovery, but does not wait for the other copy to answer.
  void handle_unresponsive_copy();
  // As start_recovery, but rotates the other copy out even if it answers.
  void force_failover(std::string initiator, bool is_planned);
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
  struct ForcedFailover {
    std::string initiator;
    bool is_planned = false;
    bool allows_return = false;
  };

  std::vector<Member> list_other_members() const;
  Task<> run_catch_up();
  Task<> catch_up_from(Member peer);
  Task<bool> has_lost_disk(const Member& peer);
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
  Task<> run_accept_phase(Vote vote);
  void adopt_reply(const ExchangeReply& reply);

  Volume& volume_;
  NodeContext& node_;
  bool has_caught_up_ = false;
  bool is_recovering_ = false;
  bool is_awaiting_outcome_ = false;
  bool is_other_copy_unresponsive_ = false;
  std::optional<ForcedFailover> forced_failover_;
  Sequence adopted_sequence_ = 0;
  int original_record_count_ = 0;  // The members that the catch-up found with a record that is not relearned.
  int listed_peer_count_ = 0;      // The other members that it found in their listed boots.
  bool has_listed_copy_ = false;   // One of those is a copy.
  std::set<std::string> answered_names_{node_.self.name};  // The members that the catch-up has heard from.
  Ballot highest_ballot_;
  Instant claim_renewal_time_ = Instant::min();
  std::map<NodeId, Signal> contacts_;
  Signal retry_;
};

}  // namespace fhv
