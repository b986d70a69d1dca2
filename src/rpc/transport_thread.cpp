#include "rpc/transport_thread.h"

#include <pthread.h>

#include <thread>

#include "io/background.h"
#include "io/mailbox.h"
#include "io/thread_load.h"

namespace fhv {
namespace {

using Function = std::move_only_function<void(Transport&)>;
using TransportFactory = std::move_only_function<std::unique_ptr<Transport>()>;

class CallingThread final : public TransportThread {
 public:
  explicit CallingThread(Transport& transport) : transport_(transport) {}
  void post(Function function) override { function(transport_); }
  void post_reply(std::move_only_function<void()> function) override { function(); }
  double measure_load(Instant) override { return 0; }

 private:
  Transport& transport_;
};

class SeparateThread final : public TransportThread {
 public:
  ~SeparateThread() override {
    if (!thread_.joinable()) return;
    on_stop_();
    mailbox_.push(nullptr);
  }

  bool start(TransportFactory open_transport, std::move_only_function<void()> on_stop) {
    EventLoop::Descriptors opened = EventLoop::open_descriptors();
    if (!mailbox_.is_open() || !opened.is_open()) return false;
    on_stop_ = std::move(on_stop);
    thread_ = std::jthread([this, factory = std::move(open_transport), descriptors = std::move(opened)]() mutable {
      ::pthread_setname_np(::pthread_self(), "fhv-receive");
      lower_thread_priority();
      EventLoop loop(std::move(descriptors));
      loop.run(run_functions(factory()));
    });
    return true;
  }

  void post(Function function) override { mailbox_.push(std::move(function)); }
  void post_reply(std::move_only_function<void()> function) override { parent_loop_.post(std::move(function)); }

  double measure_load(Instant now) override { return load_meter_.measure_load(now); }

 private:
  Task<> run_functions(std::unique_ptr<Transport> transport) {
    MailboxReader reader(mailbox_);
    while (true) {
      Function function = co_await reader.receive();
      if (!function) break;
      function(*transport);
    }
  }

  EventLoop& parent_loop_ = EventLoop::get_current();
  Mailbox<Function> mailbox_;  // An empty function ends the thread.
  ThreadLoadMeter load_meter_;
  std::move_only_function<void()> on_stop_;
  std::jthread thread_;
};

}  // namespace

std::unique_ptr<TransportThread> Transport::start_thread() { return std::make_unique<CallingThread>(*this); }

std::unique_ptr<TransportThread> start_transport_thread(TransportFactory open_transport,
                                                        std::move_only_function<void()> on_stop) {
  auto thread = std::make_unique<SeparateThread>();
  return thread->start(std::move(open_transport), std::move(on_stop)) ? std::move(thread) : nullptr;
}

}  // namespace fhv
