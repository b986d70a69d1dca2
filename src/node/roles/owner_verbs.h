#pragma once

#include "node/moves/move_source.h"

namespace fhv {

// Checks the verbs that an owner receives against its state, and runs them as operations of the GenerationChanger.
class OwnerVerbs {
 public:
  OwnerVerbs(Volume& volume, OwnerPipeline& pipeline, GenerationChanger& changer, MoveSource& moves)
      : volume_(volume), node_(volume.get_node()), pipeline_(pipeline), changer_(changer), moves_(moves) {}

  // If the verb bumps the generation, the result never becomes a success: the caller watches for the successor instead.
  Future<Status> start_verb(const VerbRequest& request);
  Status resolve_claim(bool activates, const std::string& initiator);

 private:
  Task<Status> run_resolution(Provenance provenance, bool activates);
  Task<Status> run_verb(VerbRequest request);
  Task<Status> run_displacement_end(bool allows_return, Provenance provenance);
  Task<Status> run_deletion(VerbRequest request);
  Task<Status> run_swap(MoveId move, Provenance provenance);
  Task<Status> run_witness_replacement(std::string node_name, bool allows_return, Provenance provenance);
  Task<Status> run_update(VolumeProperties requested, Provenance provenance);

  Volume& volume_;
  NodeContext& node_;
  OwnerPipeline& pipeline_;
  GenerationChanger& changer_;
  MoveSource& moves_;
};

}  // namespace fhv
