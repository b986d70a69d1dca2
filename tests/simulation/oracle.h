#pragma once

#include "ownership/record.h"
#include "simulation/report.h"
#include "support/simulated_cluster.h"

namespace fhv::simulation {

// What has happened to one volume anywhere in the cluster. No node has this knowledge.
struct VolumeHistory {
  std::map<Generation, Configuration> configurations;  // Each that some node has installed.
  std::map<Sequence, std::size_t> mutation_hashes;     // Of each mutation that some node has applied.
  Sequence last_sequence = 0;                          // An imported bucket starts at 2^40.
  StampedContent content;                              // The result of those mutations.
  std::map<Sequence, StampedContent> snapshots;  // What `content` was at each snapshot that those have not deleted.
  // Applied by the only node that holds them, so that a discard can still remove them. They are not part of the above.
  std::map<Sequence, Mutation> undecided_mutations;
  // The hosts that have had a mutation, identified by sequence and hash, in their durable logs.
  std::map<std::pair<Sequence, std::size_t>, std::set<std::string>> durable_holders;
  std::map<Generation, std::set<std::string>> complete_copies;    // The hosts that have been durably complete.
  std::set<std::pair<std::string, Sequence>> resynchronizations;  // The host and the end of each gap after older data.
  std::map<std::string, std::vector<Configuration>> deletion_votes;  // By the host that has stored them.
  std::map<Generation, Sequence> acknowledged_sequences;
  // Those whose owners have confirmed a detach, or begun to prepare a destination.
  std::set<Generation> detached_generations;
  std::set<Generation> held_generations;  // Detached until an operator attaches or moves the volume.
  std::map<Generation, std::optional<DetachingMove>> offline_moves;  // The last that each owner admitted.
  std::set<MoveId> aborted_moves;                                    // Named by a successful abort verb.
  bool is_loss_accepted = false;                                     // The copies then no longer match the history.
  bool has_lost_deletion = false;  // Each holder of its deletion stopped before a drain, and was then erased.
  bool is_unobserved = false;      // See Oracle::exempt_volumes_of_pair.
  bool may_branch = false;         // Sequences can be reused, so the copies are only compared with each other.

  const Configuration& get_latest() const { return configurations.rbegin()->second; }
  bool is_live() const { return get_latest().generation > 0 && !get_latest().is_deleted; }
  bool is_discarded(Sequence sequence) const;
  const Configuration* find_chosen_deletion(const Configuration& restated) const;
};

// Follows every store, and checks the invariants on records and copies at each modification.
class Oracle {
 public:
  // Precondition: the hosts have not started. They must be stopped before the oracle is destroyed.
  Oracle(SimulatedCluster& cluster, Report& report);
  ~Oracle();

  std::map<VolumeId, VolumeHistory>& get_volumes() { return volumes_; }
  // Both return nullptr if the host has no record of `volume`.
  std::shared_ptr<const Record> find_record(const SimulatedHost& host, VolumeId volume);
  std::shared_ptr<const Record> find_durable_record(const SimulatedHost& host, VolumeId volume);
  // For two running nodes that are retired by a false assertion. They may choose generations whose numbers the survivor
  // reuses, so this ends the checks of each volume that has, or gets, both as members.
  void exempt_volumes_of_pair(std::vector<std::string> names);
  bool is_observed(VolumeId volume) const { return !volumes_.contains(volume) || !volumes_.at(volume).is_unobserved; }
  // True if, among the other hosts than that pair, one has activated `volume` and none has installed its deletion.
  bool is_live_outside_exempt_pair(VolumeId volume);
  std::size_t count_deletion_records(VolumeId volume);  // The durable ones.
  // Checks the copy on `host` against the history, if it has no gaps and has applied all of it.
  void check_content(const SimulatedHost& host, VolumeId volume);
  // Moves the undecided mutations up to `through` into the history, because an owner holds them and is about to serve.
  void extend_history(VolumeId volume, Sequence through);

  const SimulatedHost* damaged_host = nullptr;  // From a loss of durable state until redundancy is restored.
  // Called in the host's process, after the checks.
  std::function<void(SimulatedHost&, VolumeId)> record_listener;
  // Called when a mutation is first applied anywhere.
  std::function<void(VolumeId, const Mutation&)> mutation_listener;

 private:
  class HostObserver;

  std::shared_ptr<const Record> decode_record(const StoreImage& image, VolumeId volume);
  bool lists_exempt_pair(const Configuration& configuration) const;
  void observe_record(SimulatedHost& host, VolumeId volume);
  void observe_configuration(VolumeHistory& history, const Configuration& configuration);
  void observe_apply(const SimulatedHost& host, VolumeId volume, const Mutation& mutation);
  void observe_durable_copy(const SimulatedHost& host, VolumeId volume);
  void check_drop(const SimulatedHost& host, VolumeId volume);
  void check_authority(VolumeId volume);
  void check_detachment(VolumeHistory& history, const Configuration& configuration);
  void check_name(const Configuration& configuration);
  bool is_unsealed_in_listed_boot(const Member& member, const Configuration& configuration);

  SimulatedCluster& cluster_;
  Report& report_;
  std::map<VolumeId, VolumeHistory> volumes_;
  std::vector<std::string> exempt_pair_;
  std::map<std::pair<const StoreImage*, VolumeId>, std::pair<Bytes, std::shared_ptr<const Record>>> decoded_records_;
  std::vector<std::unique_ptr<HostObserver>> observers_;
};

std::string format_configuration(const Configuration& configuration);

}  // namespace fhv::simulation
