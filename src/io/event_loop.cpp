#include "io/event_loop.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <array>
#include <climits>
#include <csignal>
#include <random>
#include <unordered_map>

#include "base/log.h"
#include "io/atomic_queue.h"
#include "io/descriptor.h"
#include "io/disk_queue.h"
#include "io/poll_policy.h"
#include "io/worker_pool.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxEventCount = 256;
constexpr std::uint32_t kWatchedEvents = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
constexpr std::size_t kDirectIoAlignment = 4096;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  return signals;
}

// The usual soft limit of 1,024 is below one connection per node of a large cluster.
void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

std::mt19937_64 create_random_engine() {
  std::array<std::uint32_t, 8> entropy{};
  FHV_CHECK(::getrandom(entropy.data(), sizeof entropy, 0) == sizeof entropy);
  std::seed_seq seed(entropy.begin(), entropy.end());
  return std::mt19937_64(seed);
}

void apply_events(Readiness& readiness, std::uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) readiness.is_hung_up = true;
  if ((events & (EPOLLIN | EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
    readiness.is_readable = true;
    readiness.readable.notify_all();
  }
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) {
    readiness.is_writable = true;
    readiness.writable.notify_all();
  }
}

ByteChain concatenate_aligned(const ByteChain& buffers) {
  const Bytes merged = Bytes::allocate(get_total_size(buffers), kDirectIoAlignment);
  char* output = merged.mutable_data();
  for (const Bytes& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
  return {merged};
}

}  // namespace

struct EventLoop::State {
  void control_epoll(int operation, int descriptor, std::uint32_t events, Readiness* readiness) const {
    epoll_event event{.events = events, .data = {.ptr = readiness}};
    if (::epoll_ctl(epoll.get(), operation, descriptor, &event) == 0) return;
    log_message(LogLevel::error, "{}", make_system_error(errno, "epoll_ctl").error().message);
    std::abort();
  }

  // Waits for events for at most `timeout`, and returns true if there were any.
  bool dispatch_events(Duration timeout) {
    std::array<epoll_event, kMaxEventCount> events;
    const timespec limit{timeout / 1s, (timeout % 1s).count()};
    const int count = ::epoll_pwait2(epoll.get(), events.data(), events.size(),
                                     timeout == Duration::max() ? nullptr : &limit, nullptr);
    FHV_CHECK(count >= 0 || errno == EINTR);
    for (int index = 0; index < count; ++index) {
      apply_events(*static_cast<Readiness*>(events[index].data.ptr), events[index].events);
    }
    const bool has_completions = disk_queue && disk_queue->reap_completions();
    if (std::exchange(wakeup_readiness.is_readable, false)) run_posted();
    return count > 0 || has_completions;
  }

  void wait_for_events(std::optional<Instant> deadline) {
    const auto get_now = std::chrono::steady_clock::now;
    const Instant start = get_now();
    const Instant poll_end = std::min(start + poll_policy.get_poll_duration(start), deadline.value_or(Instant::max()));
    bool has_events = false;
    Instant now = start;
    for (; !has_events && now < poll_end; now = get_now()) {
      ::sched_yield();  // The kernel may have put a thread that this one woke on the same CPU.
      has_events = dispatch_events(0s);
    }
    if (!has_events && disk_queue) disk_queue->submit_pending();
    if (!has_events) dispatch_events(deadline ? std::max(*deadline - now, 0ns) : Duration::max());
    poll_policy.record_wait(get_now() - start);
  }

  // A function that is posted meanwhile causes another wake-up, so senders cannot keep the loop here.
  void run_posted() {
    posted.take_entries();
    while (std::optional<WorkerPool::Function> function = posted.pop_taken()) (*function)();
  }

  void post(WorkerPool::Function function) {
    // Each write is an edge, so the counter is never read.
    if (posted.push(std::move(function))) ::eventfd_write(wakeup.get(), 1);
  }

  static Future<Done> submit_function(WorkerPool& pool, WorkerPool::Function function) {
    Future<Done> result;
    pool.submit(std::move(function), [result] { result.set_value({}); });
    return result;
  }

  Future<std::int64_t> start_disk_operation(DiskOperation parameters) {
    auto operation = std::make_unique<DiskOperation>(std::move(parameters));
    if (operation->buffers.size() > IOV_MAX) operation->buffers = concatenate_aligned(operation->buffers);
    operation->vectors.reserve(operation->buffers.size());
    for (const Bytes& buffer : operation->buffers) operation->vectors.push_back({buffer.mutable_data(), buffer.size()});
    Future<std::int64_t> result = operation->result;
    if (!std::exchange(has_tried_disk_queue, true)) {
      disk_queue = DiskQueue::create();
      if (disk_queue) control_epoll(EPOLL_CTL_ADD, disk_queue->get_descriptor(), EPOLLIN, &disk_readiness);
    }
    if (disk_queue) {
      disk_queue->enqueue(std::move(operation));
    } else {
      auto run = [&started = *operation] { started.transferred_size = started.execute_blocking(); };
      workers.submit(run,
                     [finished = std::move(operation)] { finished->result.set_value(finished->transferred_size); });
    }
    return result;
  }

  Scheduler* previous_scheduler = nullptr;
  std::mt19937_64 random_engine = create_random_engine();
  UniqueDescriptor epoll;
  std::unordered_map<int, Readiness> watched;
  PollPolicy poll_policy = PollPolicy::create();

  UniqueDescriptor wakeup;
  Readiness wakeup_readiness;
  AtomicQueue<WorkerPool::Function> posted;

  bool has_tried_disk_queue = false;
  Readiness disk_readiness;
  std::unique_ptr<DiskQueue> disk_queue;
  WorkerPool workers{std::bind_front(&State::post, this), /*has_low_priority=*/false};
  WorkerPool background_workers{std::bind_front(&State::post, this), /*has_low_priority=*/true};
};

EventLoop::Descriptors EventLoop::open_descriptors() {
  return {UniqueDescriptor(::epoll_create1(EPOLL_CLOEXEC)), UniqueDescriptor(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
}

EventLoop::EventLoop(Descriptors descriptors) : state_(std::make_unique<State>()) {
  raise_descriptor_limit();
  FHV_CHECK(descriptors.is_open());
  state_->epoll = std::move(descriptors.epoll);
  state_->wakeup = std::move(descriptors.wakeup);
  state_->control_epoll(EPOLL_CTL_ADD, state_->wakeup.get(), EPOLLIN | EPOLLET, &state_->wakeup_readiness);
  state_->previous_scheduler = set_current(this);
}

EventLoop::~EventLoop() {
  Scheduler* previous_scheduler = state_->previous_scheduler;
  state_->workers.join_workers();
  state_->background_workers.join_workers();
  state_->posted.clear();
  state_.reset();
  set_current(previous_scheduler);
}

EventLoop& EventLoop::get_current() { return static_cast<EventLoop&>(Scheduler::get_current()); }

void EventLoop::run_once() {
  const auto submit_disk_operations = [this] {
    if (state_->disk_queue) state_->disk_queue->submit_batch();
  };
  submit_disk_operations();
  if (has_ready()) {
    state_->dispatch_events(0s);
  } else {
    state_->wait_for_events(get_next_deadline());
  }
  run_ready();
  submit_disk_operations();
}

void EventLoop::post(std::move_only_function<void()> function) { state_->post(std::move(function)); }

Future<Done> EventLoop::run_blocking(std::move_only_function<void()> function) {
  return State::submit_function(state_->workers, std::move(function));
}

Future<Done> EventLoop::run_background(std::move_only_function<void()> function) {
  return State::submit_function(state_->background_workers, std::move(function));
}

Readiness& EventLoop::watch_descriptor(int descriptor) {
  const auto [entry, is_new] = state_->watched.try_emplace(descriptor);
  // Either operation reports the current state as a new edge.
  state_->control_epoll(is_new ? EPOLL_CTL_ADD : EPOLL_CTL_MOD, descriptor, kWatchedEvents, &entry->second);
  return entry->second;
}

Task<> EventLoop::wait_readable(int descriptor) { co_await watch_descriptor(descriptor).readable.wait(); }

void EventLoop::forget_descriptor(int descriptor) {
  if (state_->watched.erase(descriptor) > 0) ::epoll_ctl(state_->epoll.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

Future<std::int64_t> EventLoop::read_file(int descriptor, std::uint64_t offset, Bytes buffer) {
  return state_->start_disk_operation({DiskOperation::Kind::read, descriptor, offset, 0, {std::move(buffer)}});
}

Future<std::int64_t> EventLoop::write_file(int descriptor, std::uint64_t offset, ByteChain buffers, bool is_durable) {
  return state_->start_disk_operation(
      {DiskOperation::Kind::write, descriptor, offset, is_durable ? RWF_DSYNC : 0, std::move(buffers)});
}

// The signal is left pending, so that every waiter of every thread sees it.
Task<> EventLoop::wait_for_termination() {
  const sigset_t signals = get_termination_signals();
  const WatchedDescriptor descriptor(UniqueDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK)));
  co_await descriptor.get_readiness().readable.wait();
}

Instant EventLoop::get_time() { return recent_time_ = std::chrono::steady_clock::now(); }

std::chrono::system_clock::time_point EventLoop::get_wall_time() { return std::chrono::system_clock::now(); }

std::uint64_t EventLoop::draw_random() { return state_->random_engine(); }

void EventLoop::record_foreground_message(MessageEvent event) { state_->poll_policy.record_foreground_message(event); }

void EventLoop::record_deep_queue() { state_->poll_policy.record_deep_queue(); }

bool is_termination_pending() {
  sigset_t signals;
  ::sigpending(&signals);
  return ::sigismember(&signals, SIGINT) == 1 || ::sigismember(&signals, SIGTERM) == 1;
}

void block_termination_signals() {
  const sigset_t signals = get_termination_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace fhv
