#include "io/host_cache.h"

#include <netdb.h>

#include <csignal>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

namespace fhv {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kRefreshInterval = 5s;
constexpr Duration kRetryInterval = 1s;
// getaddrinfo blocks a thread for each lookup. They are not the event loop's workers, for which the disk would wait.
constexpr std::size_t kMaxThreadCount = 256;

HostAddresses query_host(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &entries); error != 0) {
    const ErrorCode code = error == EAI_AGAIN ? ErrorCode::unreachable : ErrorCode::invalid_argument;
    return make_error(code, "cannot resolve host '{}': {}", host, ::gai_strerror(error));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(&addresses.emplace_back().storage, entry->ai_addr, entry->ai_addrlen);
    addresses.back().length = entry->ai_addrlen;
  }
  ::freeaddrinfo(entries);
  return addresses;
}

class HostCache {
 public:
  std::optional<HostAddresses> find_host(const std::string& host) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[host];
    if (Clock::now() >= entry.refresh_time) {
      entry.refresh_time = Clock::time_point::max();
      queue_.push_back(host);
      if (thread_count_ < kMaxThreadCount) start_thread();
    }
    return entry.addresses;
  }

 private:
  struct Entry {
    std::optional<HostAddresses> addresses;
    Clock::time_point refresh_time;  // The maximum while a lookup is queued or in progress.
  };

  // The thread is detached, so that an exit does not wait for the name server, and it receives no signal.
  void start_thread() {
    sigset_t all_signals, previous_signals;
    ::sigfillset(&all_signals);
    ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
    std::thread(&HostCache::run_lookups, this).detach();
    ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
    ++thread_count_;
  }

  void run_lookups() {
    std::unique_lock lock(mutex_);
    while (!queue_.empty()) {
      const std::string host = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      HostAddresses addresses = query_host(host, 0);
      lock.lock();
      Entry& entry = entries_.at(host);
      entry.refresh_time = Clock::now() + (addresses ? kRefreshInterval : kRetryInterval);
      if (addresses || !entry.addresses || !*entry.addresses) entry.addresses = std::move(addresses);
    }
    --thread_count_;
  }

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
  std::deque<std::string> queue_;
  std::size_t thread_count_ = 0;
};

}  // namespace

HostAddresses parse_numeric_host(const std::string& host) { return query_host(host, AI_NUMERICHOST); }

std::optional<HostAddresses> find_cached_host(const std::string& host) {
  static HostCache& cache = *new HostCache;  // Never destroyed, since its threads can outlive main.
  return cache.find_host(host);
}

}  // namespace fhv
