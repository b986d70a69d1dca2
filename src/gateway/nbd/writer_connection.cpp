#include "gateway/nbd/writer_connection.h"

#include <map>
#include <mutex>

#include "base/log.h"

namespace fhv::nbd {
namespace {

constexpr Duration kRemovalTimeout = 10min;
constexpr Duration kMaxBackoff = 1s;

// The writers that have a connection to this process.
class WriterTable {
 public:
  using Key = std::pair<VolumeId, block::WriterId>;

  static WriterTable& get_instance() {
    static WriterTable table;
    return table;
  }

  void add_connection(const Key& key) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_[key];
    ++entry.connection_count;
    entry.is_interrupted = false;
  }

  // Returns true if the writer's record is to be removed.
  bool remove_connection(const Key& key, bool is_interrupted, bool has_recorded) {
    const std::lock_guard lock(mutex_);
    Entry& entry = entries_.at(key);
    entry.is_interrupted |= is_interrupted;
    entry.is_recorded |= has_recorded;
    if (--entry.connection_count > 0) return false;
    const bool needs_removal = entry.is_recorded && !entry.is_interrupted;
    entries_.erase(key);
    return needs_removal;
  }

  // Returns true if the writer has connected again. The close of that connection then removes the record.
  bool defer_removal(const Key& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(key);
    if (entry != entries_.end()) entry->second.is_recorded = true;
    return entry != entries_.end();
  }

 private:
  struct Entry {
    std::size_t connection_count = 0;
    bool is_interrupted = false;  // The gateway has ended a connection, which the writer has not replaced yet.
    bool is_recorded = false;
  };

  std::mutex mutex_;
  std::map<Key, Entry> entries_;
};

}  // namespace

WriterConnection::WriterConnection(VolumeId volume, block::WriterId writer) : key_(volume, writer) {
  WriterTable::get_instance().add_connection(key_);
}

WriterConnection::~WriterConnection() {
  if (!is_closed_) WriterTable::get_instance().remove_connection(key_, /*is_interrupted=*/true, /*has_recorded=*/false);
}

Task<> WriterConnection::close(block::DiskClient& disk) {
  WriterTable& table = WriterTable::get_instance();
  is_closed_ = true;
  if (!table.remove_connection(key_, /*is_interrupted=*/false, disk.may_have_recorded_writer())) co_return;
  const Instant deadline = get_time() + kRemovalTimeout;
  for (Duration backoff = 10ms;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    const Status status = co_await disk.remove_writer([&] { return !table.defer_removal(key_); });
    if (status || status.error().code == ErrorCode::not_found) co_return;
    if (!is_retryable(status.error()) || get_time() >= deadline) {
      co_return log_message(LogLevel::warning, "cannot record the close of an NBD client: {}", status.error().message);
    }
    co_await sleep_for(backoff);
  }
}

}  // namespace fhv::nbd
