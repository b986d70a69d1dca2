#pragma once

#include "gateway/nbd/disk_access.h"
#include "gateway/vhost/block_request.h"
#include "io/event_loop.h"
#include "io/scoped_amount.h"

namespace fhv::vhost {

// What the queues of one device share.
struct DeviceResources {
  nbd::DiskAccess& disk;
  GuestMemory memory;
  std::size_t running_queue_count = 0;
  std::size_t request_count = 0;   // In progress.
  std::size_t buffered_bytes = 0;  // Their data.
  Signal changed;                  // A request has ended, or the memory has become writable.
  bool has_logged_failure = false;
};

// Executes the requests of one running queue. Destroying it leaves those in progress to the queue's next server.
class QueueServer {
 public:
  // `queue` must have started. `resources` and `call`, the guest's interrupt, must outlive this.
  QueueServer(DeviceResources& resources, Virtqueue queue, UniqueDescriptor kick, const UniqueDescriptor& call);

  Virtqueue& get_queue() { return queue_; }
  // Takes no further request, and yields once those that this or an earlier server has taken are complete.
  Task<> drain_queue();

 private:
  bool exceeds_share(std::size_t device_amount, std::size_t queue_amount, std::size_t limit) const;
  Task<> take_requests();
  Task<> serve_request(DescriptorChain chain);
  Task<Result<Bytes>> execute_request(const DescriptorChain& chain, BlockRequest request);
  Task<> send_notifications();

  DeviceResources& resources_;
  const ScopedAmount running_queue_;
  std::size_t request_count_ = 0;  // This queue's part of those of `resources_`.
  std::size_t buffered_bytes_ = 0;
  std::size_t buffer_waiter_count_ = 0;
  Virtqueue queue_;
  WatchedDescriptor kick_;
  const UniqueDescriptor& call_;
  bool is_draining_ = false;
  bool has_new_completion_ = false;
  Signal completed_;
  TaskScope requests_;
  TaskScope receiver_;
  TaskScope notifier_;
};

// Does nothing if `call` has no descriptor.
void signal_event(const UniqueDescriptor& call);

}  // namespace fhv::vhost
