#pragma once

#include "io/future.h"
#include "protocol/client_messages.h"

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
  // Serves a Read of a client of release 0.4, which cannot read from the data shards itself.
  Future<Result<IoReply>> read_for_client(IoRequest request);

 private:
  struct Workers;

  Workers& get_workers();

  Volume& volume_;
  OwnerPipeline& pipeline_;
  const bool may_offload_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace fhv
