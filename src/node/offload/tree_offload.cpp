#include "node/offload/tree_offload.h"

#include "client/file_client.h"
#include "client/snapshot_client.h"
#include "node/offload/generation_task.h"
#include "node/offload/sweeper.h"
#include "node/roles/owner_role.h"
#include "ownership/shards.h"

namespace fhv {
namespace {

bool may_offload(const VolumeProperties& properties) {
  return properties.kind == VolumeKind::file && !has_parent(properties) && !properties.is_kept_whole;
}

Task<Result<IoReply>> read_file(std::shared_ptr<VolumeClient> tree, IoRequest request) {
  const auto refusal = make_error(ErrorCode::unsupported, "the request is no read of a file");
  if (!request.snapshot_command.empty()) {
    FHV_TRY_VALUE(co_return, command, snapshot::decode_command(request.snapshot_command));
    const auto* read_at = std::get_if<snapshot::ReadAt>(&command);
    if (read_at == nullptr) co_return refusal;
    tree = snapshot::make_snapshot_view(std::move(tree), read_at->cut);
    request.command = read_at->command;
  }
  FHV_TRY_VALUE(co_return, decoded, decode<file::FileRequest>(request.command));
  const auto* read = std::get_if<file::Read>(&decoded.command);
  if (read == nullptr) co_return refusal;
  const file::FileClient client(std::move(tree));
  file::FileResult<file::Read::Reply> reply = co_await client.execute(decoded.caller, *read);
  if (!reply && reply.error() == file::kRefused) co_return make_error(ErrorCode::busy, "a data shard is not attached");
  using Response = file::FileResponse<file::Read::Reply>;
  if (!reply) co_return IoReply{encode(Response{static_cast<std::uint32_t>(reply.error())})};
  std::vector<Bytes> data(1, std::exchange(reply->data, {}));
  co_return IoReply{encode(Response{0, std::move(*reply)}), std::move(data)};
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

Future<Result<IoReply>> TreeOffload::read_for_client(IoRequest request) {
  const std::shared_ptr<VolumeClient> tree(std::shared_ptr<void>(), &get_workers().shards.get_root());
  return start_in_generation(volume_, read_file(tree, std::move(request)), ErrorCode::wrong_state);
}

}  // namespace fhv
