#include "replication/write_queue.h"

namespace fhv {
namespace {

// Bounds how long an obsolete write stays, such as one that a handoff must refuse.
constexpr Duration kMaxPollInterval = 2ms;

Duration offer_write(Store& store, const WriteQueue::Write& write) {
  const bool is_exempt = write.byte_count == 0 || (write.overflow == WriteQueue::Overflow::pass &&
                                                   write.byte_count > store.get_usage(write.volume).get_write_limit());
  return is_exempt ? Duration() : store.admit_write(write.volume, write.byte_count);
}

}  // namespace

// Creates a volume's queue if needed, and removes it if it is empty at the end.
class WriteQueue::QueueHold {
 public:
  QueueHold(WriteQueue& owner, VolumeId volume) : queue(owner.waiters_[volume]), owner_(owner), volume_(volume) {}
  QueueHold(const QueueHold&) = delete;
  QueueHold& operator=(const QueueHold&) = delete;
  ~QueueHold() {
    if (queue.empty()) owner_.waiters_.erase(volume_);
  }

  QueuePosition::Queue& queue;

 private:
  WriteQueue& owner_;
  VolumeId volume_;
};

bool WriteQueue::try_admit(Store& store, const Write& write) const {
  return !waiters_.contains(write.volume) && offer_write(store, write) == Duration();
}

Task<> WriteQueue::wait_for_admission(Store& store, Write write, std::function<bool()> is_obsolete) {
  const QueueHold hold(*this, write.volume);
  QueuePosition position(hold.queue);
  while (!position.is_first()) co_await position.wait_for_advance();
  while (!is_obsolete()) {
    const Duration delay = offer_write(store, write);
    if (delay == Duration()) break;
    co_await sleep_for(std::min(delay, kMaxPollInterval));
  }
}

}  // namespace fhv
