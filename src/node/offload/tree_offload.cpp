#include "node/offload/tree_offload.h"

#include "node/offload/sweeper.h"
#include "node/roles/owner_role.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

bool may_offload(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::file && !has_parent(properties) && !properties.is_kept_whole;
}

}  // namespace

struct TreeOffload::Workers {
  Volume& root;
  OwnerPipeline& pipeline;
  DataShards shards{root};
  Offloader offloader{root, pipeline, shards};
  Sweeper sweeper{root, pipeline, shards, offloader};
};

TreeOffload::TreeOffload(Volume& volume, OwnerPipeline& pipeline)
    : volume_(volume), pipeline_(pipeline), may_offload_(may_offload(volume.get_configuration().properties)) {}

TreeOffload::~TreeOffload() = default;

TreeOffload::Workers& TreeOffload::get_workers() {
  if (!workers_) workers_ = std::make_unique<Workers>(volume_, pipeline_);
  return *workers_;
}

void TreeOffload::observe_commit() {
  if (!may_offload_) return;
  const VolumeProperties& properties = volume_.get_configuration().properties;
  if (!is_sharded(properties) && volume_.get_copy().extent_bytes <= get_shard_size(properties)) {
    if (!workers_) pipeline_.set_extent_limit(Offloader::get_base_write_limit(get_shard_size(properties)));
    return;
  }
  get_workers().offloader.observe_commit();
  workers_->sweeper.observe_commit();
}

bool TreeOffload::is_adding_shards() const { return workers_ && workers_->shards.is_adding_shards(); }

}  // namespace fhv
