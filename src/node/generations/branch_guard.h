#pragma once

#include "io/task.h"
#include "ownership/fork.h"
#include "protocol/peer_messages.h"

namespace fhv {

class Volume;

// Keeps a node from following another branch of the volume's history, if that would erase a write (R46).
//
// A copy that refuses a configuration stores it as its rival, and chooses successors until its own generation is the
// higher one. The rival's nodes then follow, unless they hold writes too. A copy that holds writes reports them to the
// rival's members, which stop until an operator decides.
class BranchGuard {
 public:
  explicit BranchGuard(Volume& volume) : volume_(volume) {}

  // Returns true if this node must neither install `other` nor act on its behalf, and then starts to resolve the fork.
  bool refuse_configuration(const Configuration& other);
  // For the start of a generation.
  void start_generation();

  // Empty unless this node refuses its rival because of writes.
  std::vector<BranchConflict> list_conflicts() const;
  // For those that a node of another branch has sent about the current generation. The successor is then stopped.
  void handle_conflicts(const std::vector<BranchConflict>& conflicts);
  // Unless 0, a successor that this node proposes must report that many mutations as lost.
  std::uint64_t get_lacked_mutation_count() const { return lacked_count_; }
  // True if a peer that is in `generation` may be of the rival's branch, and so must take no data from this node.
  bool may_differ_from(Generation generation) const;
  BranchState get_state() const;

  // For spawned tasks, at an operator's request: continues this copy's branch with a generation above its rival's,
  // which that branch's nodes follow. Resumes only on failure.
  Task<Status> keep_branch(std::string initiator);

 private:
  const Configuration* find_rival() const;
  void store_rival(const Configuration& rival);
  Sequence get_highest_held() const;
  // Returns nullopt if this node can follow `other` without a further check.
  std::optional<Fork> find_defended_fork(const Configuration& other) const;
  // True if the node runs on its branch, or that began later by the clocks. It decides no erasure of a write.
  bool is_revived(const Fork& fork) const;

  Task<> resolve_fork(Configuration other, Fork fork);
  Task<bool> has_own_writes(const Fork& fork);
  // Yields true for a running witness of a written branch whose copies have both returned with other disks.
  Task<bool> is_last_to_know_writes(const Configuration& other, const Fork& fork);
  // Yields true if a copy of the later `other` can replace this one, which has no write of its own.
  Task<bool> is_replaceable_by(const Configuration& other);
  Task<bool> has_running_majority(const Configuration& other);
  // Yields true if no copy defends this branch against `other`.
  Task<bool> consult_copies(const Configuration& other);
  Task<> overtake_rival();
  // Sends the conflict to the rival's nodes, and learns their later generations.
  Task<> report_conflict();
  Task<> report_conflict_to(Member peer, ExchangeRequest request);
  // Yields this node and two others of either branch, responsive ones first.
  Task<Result<std::array<Member, 3>>> choose_members();

  Volume& volume_;
  // These apply to the current generation only.
  bool is_resolving_ = false;
  bool has_yielded_ = false;
  std::uint64_t lacked_count_ = 0;
  std::uint64_t own_count_ = 0;    // Of the mutations for which this node refuses its rival. 0 unless one is a write.
  std::optional<Fork> held_fork_;  // Set together with own_count_.
  // This copy follows the other branch's `generation`, unless it has logged a mutation after `sequence`.
  std::optional<HistoryPosition> replaceable_position_;
};

}  // namespace fhv
