#pragma once

#include "gateway/vhost/block_request.h"
#include "gateway/vhost/disk_access.h"
#include "io/event_loop.h"

namespace fhv::vhost {

// What the queues of one device share.
struct DeviceResources {
  DiskAccess& disk;
  GuestMemory memory;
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
  Task<> take_requests();
  Task<> serve_request(DescriptorChain chain);
  Task<Result<Bytes>> execute_request(const DescriptorChain& chain, BlockRequest request);
  Task<> send_notifications();

  DeviceResources& resources_;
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
