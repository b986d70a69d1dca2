#pragma once

#include <unordered_map>

#include "protocol/peer_messages.h"

namespace fhv {

// The sending side of all transfers out of one node. The caller of each handler has checked the request's target.
//
// The disk is efficient with large reads, and the network's queue stays short with small messages. So a pull is read at
// once and staged in memory, and the receiver fetches it in fragments, whose latency then includes no disk time.
class TransferSource {
 public:
  explicit TransferSource(Store& store) : store_(store) {}

  Task<Result<SplitChangesReply>> serve_split(SplitChangesRequest request);
  // Calls `report_damage` with each range that it finds unreadable.
  Task<Result<PullChangesReply>> serve_pull(PullChangesRequest request,
                                            std::function<void(const AddressRange&)> report_damage);
  Task<Result<FetchFragmentReply>> serve_fragment(FetchFragmentRequest request);

  std::uint64_t get_sent_bytes() const { return sent_bytes_; }

 private:
  struct StagedPull {
    Bytes payload;
    std::size_t unsent_bytes = 0;
    Instant last_use;
  };
  Task<std::optional<PullChangesReply>> serve_key_pull(PullChangesRequest request, std::size_t max_bytes);
  void stage_payload(PullChangesReply& reply, Bytes payload);
  Task<> run_expiry();

  Store& store_;
  std::unordered_map<std::uint64_t, StagedPull> staged_;
  std::size_t staged_bytes_ = 0;
  std::uint64_t sent_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace fhv
