#pragma once

#include <memory>

namespace fhv {

class OwnerPipeline;
class Volume;

// The work of a file tree's root for its data shards, in one generation. A small tree, like any other volume, has none.
class TreeOffload {
 public:
  TreeOffload(Volume& volume, OwnerPipeline& pipeline);
  ~TreeOffload();

  // Call it at the activation, and after each commit.
  void observe_commit();
  // As DataShards::is_adding_shards.
  bool is_adding_shards() const;

 private:
  struct Workers;

  Workers& get_workers();

  Volume& volume_;
  OwnerPipeline& pipeline_;
  const bool may_offload_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace fhv
