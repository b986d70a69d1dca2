// The mutations that an owner forwards to a move's destination.

#include "base/try.h"
#include "node/generations/lost_tail.h"
#include "node/moves/destination.h"
#include "replication/change_checksum.h"
#include "replication/copy.h"
#include "replication/space_check.h"

namespace fhv {

Result<bool> Destination::handle_forward(ForwardRequest request) {
  const std::optional<MovePlan>& plan = volume_.get_record().incoming_move;
  if (!plan || plan->id != request.move) {
    return volume_.refuse(ErrorCode::not_found, "node {} has no move {:016x}", node_.self.name, request.move.value);
  }
  if (request.boot != node_.self.boot || (machine_.get_stream_state() == StreamState::absent && !request.start)) {
    return volume_.refuse_in_state("forward to");
  }
  if (request.has_stalled) changed_.notify_all();
  if (request.start) {
    const bool is_rebuilt = quarantine_copy_for_rebuild(volume_);
    if (volume_.join_stream(*request.start) || is_rebuilt) transfer_scope_.cancel();
    machine_.handle_stream_start(volume_.get_copy());
    start_transfer();
  }
  const std::string& owner_name = volume_.get_configuration().owner.name;
  FHV_TRY(return, verify_checksum(request.checksum, compute_checksum(request.mutations), owner_name));
  FHV_TRY(return, store_mutations(std::move(request.mutations)));
  if (request.final_sequence) {
    FHV_TRY(return, check_final_sequence(*request.final_sequence));
    machine_.clear_unsynced_bytes();
    return true;
  }
  if (!machine_.is_sync_due()) return false;
  sync_scope_.spawn(sync_forwarded_bytes());
  using BacklogAction = DestinationMachine::BacklogAction;
  const BacklogAction action = machine_.handle_backlog(node_.get_disk_stall_ms() * 1ms);
  if (action == BacklogAction::suspend_stream) handle_suspension();
  return action == BacklogAction::delay_reply;
}

Status Destination::store_mutations(std::vector<Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (machine_.count_forwarded_bytes(get_payload_size(mutation.operations), job_, volume_.get_copy())) {
      node_.transfers.record_writes(job_, machine_.get_forwarded_bytes());
      handle_suspension();
    }
  }
  const Configuration& configuration = volume_.get_configuration();
  const auto lacks_space = [&](const Mutation& mutation) {
    return !check_space(node_.store, configuration, mutation.operations, node_.store.get_usage());
  };
  if (machine_.get_unsynced_bytes() > node_.store.get_usage().free_bytes &&
      std::ranges::any_of(mutations, lacks_space)) {
    machine_.clear_unsynced_bytes();
    return volume_.refuse(ErrorCode::no_space, "destination {} is full", node_.self.name);
  }
  if (Status appended = append_mutations(node_.store, configuration.volume, std::move(mutations)); !appended) {
    return volume_.attach_status(std::move(appended.error()));
  }
  apply_committed(node_.store, configuration.volume, volume_.get_copy().get_last_sequence());
  return {};
}

Status Destination::check_final_sequence(Sequence final_sequence) const {
  if (node_.is_cordoned()) return volume_.refuse(ErrorCode::wrong_state, "destination {} is cordoned", node_.self.name);
  if (is_ready() && volume_.get_copy().applied == final_sequence) return {};
  return volume_.refuse(ErrorCode::wrong_state, "destination {} lacks data up to final sequence {}", node_.self.name,
                        final_sequence);
}

// The next subscription tells the owner, and the end of the transfer requests the restart.
void Destination::handle_suspension() {
  changed_.notify_all();
  start_transfer();
}

Task<> Destination::sync_forwarded_bytes() {
  const std::size_t byte_count = machine_.begin_sync();
  co_await node_.health.run_timed_sync();
  machine_.end_sync(byte_count);
}

}  // namespace fhv
