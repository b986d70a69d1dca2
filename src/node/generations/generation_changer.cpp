#include "node/generations/generation_changer.h"

#include "base/log.h"
#include "node/generations/proposer.h"
#include "node/generations/spare.h"

namespace fhv {
namespace {

constexpr Duration kPeerTimeout = 2s;

}  // namespace

GenerationChanger::GenerationChanger(Volume& volume, OwnerPipeline& pipeline)
    : volume_(volume), node_(volume.get_node()), pipeline_(pipeline), witness_(volume.get_configuration().witness) {}

void GenerationChanger::spawn_operation(Task<Status> operation, const Future<Status>& result) {
  volume_.spawn(run_operation(std::move(operation), result));
}

Task<> GenerationChanger::run_operation(Task<Status> operation, Future<Status> result) {
  is_operation_running_ = true;
  result.set_value(co_await operation);
  is_operation_running_ = false;
  proposed_witness_name_.clear();
  volume_.get_change_signal().notify_all();
  update_witness_boot();
}

Task<Status> GenerationChanger::change_generation(Provenance provenance, SuccessorEdit edit) {
  if (!co_await detach_pipeline()) co_return volume_.refuse_in_state("change");
  co_return co_await propose_successor(provenance, edit);
}

Task<bool> GenerationChanger::detach_pipeline() {
  volume_.get_interruption_log().record_detach();
  pipeline_.pause();
  volume_.get_change_signal().notify_all();
  co_return co_await pipeline_.wait_until_drained() && volume_.is_active_copy();
}

Task<Status> GenerationChanger::propose_successor(const Provenance& provenance, const SuccessorEdit& edit) {
  if (!volume_.is_active_copy()) co_return volume_.refuse_in_state("change");
  FHV_CHECK(!pipeline_.is_serving());  // Otherwise a write could follow the final sequence.
  // An owner that deletes its volume may not hold the generation's start yet.
  const Sequence final_sequence =
      std::max(volume_.get_copy().get_last_sequence(), volume_.get_configuration().start_sequence);
  Configuration successor = draft_successor(volume_.get_record(), final_sequence);
  successor.witness = witness_;
  if (pipeline_.is_mirror_complete()) successor.backfill_sources.clear();
  if (edit) edit(successor);
  finish_successor(successor, provenance);
  co_await volume_.get_proposer()->propose_handoff(std::move(successor));
  co_return volume_.refuse(ErrorCode::unknown, "no majority of volume '{}' answered the vote; recovery decides it",
                           volume_.get_name());
}

Provenance GenerationChanger::make_provenance(Cause cause, std::string initiator) const {
  return {cause, initiator.empty() ? node_.self.name : std::move(initiator), get_unix_milliseconds()};
}

Task<Status> GenerationChanger::run_detach(std::optional<DetachingMove> move, std::function<void()> on_recorded) {
  if (!co_await detach_pipeline()) co_return volume_.refuse_in_state("detach");
  volume_.update_record([&](Record& record) { detach_record(record, move); });
  if (on_recorded) on_recorded();
  const Future<Done> synced = node_.store.sync();
  const Member& mirror = volume_.get_other_copy();
  ExchangeRequest request = volume_.get_peers().make_exchange(mirror, Action::detach);
  request.detaching_move = move;
  const Result<ExchangeReply> reply = co_await volume_.get_peers().exchange(mirror, std::move(request), kPeerTimeout);
  co_await synced;
  if (reply && reply->is_granted) co_return Status{};
  volume_.get_proposer()->start_recovery();
  co_return volume_.refuse(ErrorCode::unknown, "mirror {} did not confirm the detach of volume '{}'", mirror.name,
                           volume_.get_name());
}

Task<Result<Member>> GenerationChanger::resolve_witness(std::string node_name) {
  const Result<ProbeReply> reply = co_await node_.transport.call(node_name, ProbeRequest{}, {.timeout = kPeerTimeout});
  if (!reply) {
    co_return volume_.refuse(ErrorCode::unreachable, "new witness {} did not answer: {}", node_name,
                             reply.error().message);
  }
  if (reply->node.name != node_name) {
    co_return volume_.refuse(ErrorCode::unreachable,
                             "node {} answers at the address of new witness {}; update the cluster.toml of {}",
                             reply->node.name, node_name, node_.self.name);
  }
  if (reply->is_cordoned || node_.is_banned(reply->node.id)) {
    co_return volume_.refuse(ErrorCode::wrong_state, "new witness {} is cordoned or retired", node_name);
  }
  if (reply->sync_stall_ms >= kHungDiskStallMs) {
    co_return volume_.refuse(ErrorCode::wrong_state, "the disk of new witness {} has not completed a write for {} ms",
                             node_name, reply->sync_stall_ms);
  }
  proposed_witness_name_ = std::move(node_name);
  if (Status reserved = co_await reserve_role(volume_, reply->node); !reserved)
    co_return volume_.attach_status(std::move(reserved.error()));
  if (co_await has_missed_drain_of(volume_, reply->node.name))
    co_return volume_.refuse(ErrorCode::wrong_state, "new witness {} is drained", reply->node.name);
  co_return reply->node;
}

void GenerationChanger::observe_witness(const Member& witness) {
  // A delayed message from the listed boot must not hide a later one.
  if (witness != volume_.get_configuration().witness) witness_ = witness;
  update_witness_boot();
}

bool GenerationChanger::can_update_witness_boot() const {
  return witness_ != volume_.get_configuration().witness && pipeline_.is_active() && !is_operation_running_;
}

void GenerationChanger::update_witness_boot() {
  if (can_update_witness_boot() && !std::exchange(is_witness_update_queued_, true)) volume_.spawn(run_witness_update());
}

// The witness votes once it has caught up, and any other generation lists its new boot too, so this is not urgent.
Task<> GenerationChanger::run_witness_update() {
  co_await node_.admission.admit_operation(WorkClass::repair, admitted_update_);
  is_witness_update_queued_ = false;
  if (!can_update_witness_boot()) co_return admitted_update_.cancel();
  spawn_operation(change_generation(make_provenance(Cause::restart, witness_.name), nullptr));
}

}  // namespace fhv
