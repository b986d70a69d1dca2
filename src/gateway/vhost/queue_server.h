#pragma once

#include "gateway/nbd/disk_access.h"
#include "gateway/vhost/block_request.h"
#include "gateway/vhost/write_journal.h"
#include "io/event_loop.h"
#include "io/scoped_amount.h"

namespace fhv::vhost {

inline constexpr Duration kSubmissionPollInterval = 10ms;

// What the queues of one device share.
struct DeviceResources {
  nbd::DiskAccess& disk;
  GuestMemory memory;
  std::size_t running_queue_count = 0;
  std::size_t request_count = 0;   // In progress.
  std::size_t buffered_bytes = 0;  // Their data.
  Signal changed;                  // A request has ended, or the memory has become writable.
  bool has_logged_failure = false;
  // The guest may run on another host, whose gateway executes the requests that this memory lists. No queue takes a
  // request until the guest submits another one here, or the migration is cancelled.
  bool may_have_migrated = false;
};

// Executes the requests of one running queue. Destroying it leaves those in progress to the queue's next server.
class QueueServer {
 public:
  // `queue` must have started. `resources` and `call`, the guest's interrupt, must outlive this.
  QueueServer(DeviceResources& resources, Virtqueue queue, WriteJournal journal, UniqueDescriptor kick,
              const UniqueDescriptor& call);

  Virtqueue& get_queue() { return queue_; }
  // Takes no further request, and yields once those that this or an earlier server has taken are complete. With
  // `may_have_migrated`, it leaves the latter to the queue's next server.
  Task<> drain_queue();
  // Precondition: no request is in progress.
  void remove_journal() const;

 private:
  bool has_too_many_requests() const;
  Task<> take_requests();
  Task<> serve_request(DescriptorChain chain);
  std::size_t get_free_buffer_size() const;
  // Yields the length of the reply's data.
  Task<Result<std::uint64_t>> execute_request(const DescriptorChain& chain, BlockRequest request);
  // `executed_sequence` is set if a gateway on another host may have executed the modification, at that sequence.
  Task<Status> execute_part(const DescriptorChain& chain, BlockRequest request, WriteJournal::Part part,
                            block::WriteTag tag, std::optional<Sequence> executed_sequence);
  Task<> send_notifications();

  DeviceResources& resources_;
  const ScopedAmount running_queue_;
  std::size_t request_count_ = 0;  // This queue's part of those of `resources_`.
  std::size_t buffered_bytes_ = 0;
  std::size_t buffer_waiter_count_ = 0;
  Virtqueue queue_;
  WriteJournal journal_;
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
