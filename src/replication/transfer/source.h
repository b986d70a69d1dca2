#pragma once

#include "replication/transfer/payload_table.h"
#include "rpc/transport.h"

namespace fhv {

// The sending side of all transfers out of one node. The caller of each handler has checked the request's target.
//
// The disk is efficient with large reads, and the network's queue stays short with small messages. So a pull's payload
// is in memory when the pull is answered, and the receiver fetches it in fragments, whose latency then includes no disk
// time. The thread of the receiver's connection serves those, and verifies and unpacks a streamed payload as it does.
class TransferSource {
 public:
  explicit TransferSource(Store& store) : store_(store) {}

  Task<Result<SplitChangesReply>> serve_split(SplitChangesRequest request);
  // Calls `report_damage` with each range that it finds unreadable.
  Task<Result<PullChangesReply>> serve_pull(PullChangesRequest request,
                                            std::function<void(const AddressRange&)> report_damage);
  void add_handlers(Dispatcher& dispatcher);

  std::uint64_t get_sent_bytes() const { return inline_bytes_ + payloads_->get_sent_bytes(); }

 private:
  Task<std::optional<PullChangesReply>> serve_key_pull(PullChangesRequest request, std::size_t max_bytes);
  void stage_payload(PullChangesReply& reply, PayloadTable::Content payload);
  Task<> run_expiry();

  Store& store_;
  std::shared_ptr<PayloadTable> payloads_ = std::make_shared<PayloadTable>();
  std::uint64_t inline_bytes_ = 0;
  TaskScope scope_;
};

}  // namespace fhv
