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

// A position in a volume's queue, for its lifetime.
class WriteQueue::Entry {
 public:
  Entry(WriteQueue& queue, VolumeId volume)
      : queue_(queue), volume_(volume), list_(queue.waiters_[volume]), signal_(list_.emplace(list_.end())) {}
  Entry(const Entry&) = delete;
  Entry& operator=(const Entry&) = delete;
  ~Entry() {
    list_.erase(signal_);
    if (list_.empty()) {
      queue_.waiters_.erase(volume_);
    } else {
      list_.front().notify_all();
    }
  }

  bool is_first() const { return signal_ == list_.begin(); }
  Signal& get_signal() { return *signal_; }

 private:
  WriteQueue& queue_;
  VolumeId volume_;
  std::list<Signal>& list_;
  std::list<Signal>::iterator signal_;
};

bool WriteQueue::try_admit(Store& store, const Write& write) const {
  return !waiters_.contains(write.volume) && offer_write(store, write) == Duration();
}

Task<> WriteQueue::wait_for_admission(Store& store, Write write, std::function<bool()> is_obsolete) {
  Entry entry(*this, write.volume);
  while (!entry.is_first()) co_await entry.get_signal().wait();
  while (!is_obsolete()) {
    const Duration delay = offer_write(store, write);
    if (delay == Duration()) break;
    co_await sleep_for(std::min(delay, kMaxPollInterval));
  }
}

}  // namespace fhv
