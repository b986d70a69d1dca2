#include "gateway/nbd/writer_connection.h"

#include <poll.h>

#include <map>
#include <mutex>

#include "base/log.h"
#include "gateway/nbd/resend_journal.h"

namespace fhv::nbd {

// It lasts until its close is recorded, so a connection that arrives meanwhile joins it.
struct ConnectionGroup {
  bool is_closed() const { return sockets.empty() && interrupted_count == 0; }
  void store_count() const { binding.store_connection_count(sockets.size() + interrupted_count); }

  block::ConnectionGroupId id = draw_id<block::ConnectionGroupId>();
  ExportBinding binding;
  std::vector<pollfd> sockets;        // Of the open connections.
  std::size_t interrupted_count = 0;  // Connections that have ended without a close, and have not been replaced.
  std::uint64_t watch_count = 0;      // Only the latest call of watch_process continues.
  std::shared_ptr<ResendJournal> resend_journal;
};

namespace {

constexpr Duration kRemovalTimeout = 10min;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kExitPollInterval = 20ms;
constexpr Duration kWatchInterval = 500ms;
constexpr Duration kClosePollInterval = 1ms;
constexpr Duration kEarlierCloseTimeout = 10s;  // A client that has only half-closed may never take its replies.

struct GroupTable {
  std::mutex mutex;  // Also guards the groups.
  std::map<std::tuple<std::string, ExportId, block::WriterId>, std::weak_ptr<ConnectionGroup>> groups;
};

GroupTable& get_table() {
  static GroupTable table;
  return table;
}

std::string get_group_name(const PeerIdentity& peer, const std::string& export_name) {
  return peer.is_bound_by_socket && peer.process ? "" : export_name;
}

bool has_unhandled_close(const PeerIdentity& peer, const std::string& export_name, ExportId id) {
  GroupTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  return std::ranges::any_of(table.groups, [&](const auto& entry) {
    const auto& [name, bound_id, writer] = entry.first;
    if (writer != peer.ids.writer || bound_id == id || name != get_group_name(peer, export_name)) return false;
    const std::shared_ptr<ConnectionGroup> group = entry.second.lock();
    return group && ::poll(group->sockets.data(), group->sockets.size(), 0) > 0;
  });
}

}  // namespace

WriterConnection::WriterConnection(const PeerIdentity& peer, const std::string& export_name, ExportId id,
                                   std::uint64_t open_epoch, bool has_record)
    : process_(peer.process), descriptor_(peer.descriptor), has_record_(has_record) {
  GroupTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  std::erase_if(table.groups, [](const auto& entry) { return entry.second.expired(); });
  ExportBinding binding(peer, export_name, id, open_epoch);
  std::weak_ptr<ConnectionGroup>& entry =
      table.groups[{get_group_name(peer, export_name), binding.get_export_id(), peer.ids.writer}];
  group_ = entry.lock();
  if (!group_) {
    entry = group_ = std::make_shared<ConnectionGroup>(ConnectionGroup{.binding = std::move(binding)});
    group_->interrupted_count = group_->binding.get_inherited_count();
  }
  if (!group_->resend_journal) {
    group_->resend_journal = std::make_shared<ResendJournal>(
        process_ ? group_->binding.format_journal_path() : make_address_journal_path(peer, id), !process_);
  }
  group_->sockets.push_back({.fd = descriptor_, .events = POLLRDHUP});
  // A connection from an address can be that of another client. With a plain name, it must therefore replace none.
  if ((process_ || peer.ids.states_export_id) && group_->interrupted_count > 0) --group_->interrupted_count;
  group_->store_count();
}

WriterConnection::~WriterConnection() { leave_group(/*is_interrupted=*/true); }

void WriterConnection::leave_group(bool is_interrupted) {
  if (std::exchange(has_left_group_, true)) return;
  const std::lock_guard lock(get_table().mutex);
  group_->sockets.erase(std::ranges::find(group_->sockets, descriptor_, &pollfd::fd));
  if (is_interrupted) ++group_->interrupted_count;
  if (group_->is_closed()) {
    group_->binding.remove_link();
  } else {
    group_->store_count();
  }
}

block::ConnectionGroupId WriterConnection::get_group_id() const { return group_->id; }

ExportId WriterConnection::get_bound_export_id() const { return group_->binding.get_export_id(); }

std::uint64_t WriterConnection::get_bound_open_epoch() const { return group_->binding.get_open_epoch(); }

std::shared_ptr<ResendJournal> WriterConnection::get_resend_journal() const {
  const std::lock_guard lock(get_table().mutex);
  return group_->resend_journal;
}

Task<bool> WriterConnection::wait_for_exit(Duration timeout) {
  leave_group(/*is_interrupted=*/true);
  if (!process_) co_return false;
  const Instant deadline = get_time() + timeout;
  while (!has_exited(*process_)) {
    if (get_time() >= deadline) co_return false;
    co_await sleep_for(kExitPollInterval);
  }
  const std::lock_guard lock(get_table().mutex);
  group_->interrupted_count = 0;
  if (group_->is_closed()) group_->binding.remove_link();
  co_return true;
}

Task<bool> WriterConnection::watch_process() {
  if (!process_) co_return false;
  std::uint64_t watch_number = 0;
  {
    const std::lock_guard lock(get_table().mutex);
    if (group_->interrupted_count == 0) co_return false;
    watch_number = ++group_->watch_count;
  }
  while (true) {
    co_await sleep_for(kWatchInterval);
    const bool is_exited = co_await wait_for_exit(0s);
    const std::lock_guard lock(get_table().mutex);
    if (is_exited || group_->interrupted_count == 0 || group_->watch_count != watch_number) co_return is_exited;
  }
}

Task<> WriterConnection::close(block::DiskClient& disk) {
  leave_group(/*is_interrupted=*/false);
  const auto is_group_closed = [this] {
    const std::lock_guard lock(get_table().mutex);
    return group_->is_closed();
  };
  if (!has_record_ || !is_group_closed()) co_return;
  const Instant deadline = get_time() + kRemovalTimeout;
  for (Duration backoff = 10ms;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    const Status status = co_await disk.remove_writer(is_group_closed);
    if (status || status.error().code == ErrorCode::not_found) co_return;
    if (!is_retryable(status.error()) || get_time() >= deadline) {
      co_return log_message(LogLevel::warning, "cannot record the close of an NBD client: {}", status.error().message);
    }
    co_await sleep_for(backoff);
  }
}

Task<> wait_for_earlier_closes(const PeerIdentity& peer, std::string export_name, ExportId id) {
  const Instant deadline = get_time() + kEarlierCloseTimeout;
  while (has_unhandled_close(peer, export_name, id) && get_time() < deadline) co_await sleep_for(kClosePollInterval);
}

}  // namespace fhv::nbd
