#pragma once

#include "node/offload/blob_sender.h"
#include "node/volume.h"
#include "replication/space_credit.h"

namespace fhv {

// The mirror of one generation. The caller of each handler has checked that the copy is still unsealed, and syncs the
// store before it sends the reply (R7).
class MirrorRole {
 public:
  explicit MirrorRole(Volume& volume) : volume_(volume), node_(volume.get_node()) {}

  void start();
  bool is_started() const { return is_started_; }
  // Called when a client or an orchestrator reports the owner. Replaces one that answers, but reaches no other member
  // or receives only small packets.
  void check_owner();

  Result<ReplicateReply> handle_start(const StartGenerationRequest& request);
  Result<ReplicateReply> handle_replicate(ReplicateRequest request);
  BlobSender& get_blob_sender() {
    if (!blob_sender_) blob_sender_ = std::make_unique<BlobSender>(volume_);
    return *blob_sender_;
  }
  void confirm_sequence(Sequence logged) { confirmed_sequence_ = std::max(confirmed_sequence_, logged); }

  // Both logs hold the mutations up to it.
  Sequence get_confirmed_sequence() const { return confirmed_sequence_; }
  // No generation can have committed a later mutation (R34).
  Sequence get_commit_limit() const {
    return std::max({volume_.get_configuration().start_sequence, acknowledged_sequence_, confirmed_sequence_});
  }

 private:
  ReplicateReply make_reply(const std::optional<CreditRequest>& credit);
  Task<> run_owner_watch();
  Task<> run_merge_watch();
  Task<> run_owner_check();
  Task<> fill_copy();
  Task<bool> is_stall_lasting() const;
  Task<> run_packet_size_check();
  bool can_take_over() const;
  Task<> run_backfill();

  Volume& volume_;
  NodeContext& node_;
  MirrorCredit credit_{node_.store, volume_.get_configuration().volume, node_.mirror_count};
  std::unique_ptr<BlobSender> blob_sender_;
  Sequence confirmed_sequence_ = 0;
  Sequence acknowledged_sequence_ = 0;  // The last that the owner may commit without a confirmation.
  bool is_started_ = false;
  bool is_checking_owner_ = false;
  bool is_checking_packet_size_ = false;
  Instant last_report_time_;
  bool has_stream_advanced_ = false;  // Since that report.
};

}  // namespace fhv
