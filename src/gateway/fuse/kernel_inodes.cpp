#include "gateway/fuse/kernel_inodes.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include <array>

#include "io/descriptor.h"
#include "io/event_loop.h"

namespace fhv::file {
namespace {

// Lets the system calls that received the inodes end, and bounds how often a busy file's inode is rebuilt.
constexpr Duration kPruningDelay = 100ms;

// FUSE_NOTIFY_PRUNE, which Debian 12's headers lack. The inode numbers follow it.
struct PruneNotification {
  fuse_out_header header{.error = 9};
  std::uint32_t inode_count = 0;
  std::array<std::uint32_t, 3> reserved{};
};

bool send_prune_notification(int descriptor, std::vector<InodeNumber>& inodes) {
  PruneNotification notification{.inode_count = static_cast<std::uint32_t>(inodes.size())};
  const std::array<iovec, 2> parts{{{&notification, sizeof notification},  //
                                    {inodes.data(), inodes.size() * sizeof(InodeNumber)}}};
  notification.header.len = parts[0].iov_len + parts[1].iov_len;
  return ::writev(descriptor, parts.data(), parts.size()) >= 0 || errno != EINVAL;
}

}  // namespace

std::uint64_t KernelInodes::add_lookup(InodeNumber inode, bool is_transient) {
  Entry& entry = entries_[inode];
  if (entry.lookup_count++ == 0) entry.generation = ++last_generation_;
  entry.may_be_referenced |= !is_transient;
  schedule_pruning(inode);
  return entry.generation;
}

void KernelInodes::add_reference(InodeNumber inode) {
  if (const auto entry = entries_.find(inode); entry != entries_.end()) entry->second.may_be_referenced = true;
}

void KernelInodes::remove_lookups(InodeNumber inode, std::uint64_t lookup_count) {
  const auto entry = entries_.find(inode);
  if (entry == entries_.end()) return;
  entry->second.lookup_count -= lookup_count;
  if (entry->second.lookup_count == 0) entries_.erase(entry);
}

bool KernelInodes::may_be_referenced(InodeNumber inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() && entry->second.may_be_referenced;
}

bool KernelInodes::is_reached_only_by_lookup(InodeNumber inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() && !entry->second.may_be_referenced;
}

std::uint32_t KernelInodes::get_generation(InodeNumber inode) const {
  const auto entry = entries_.find(inode);
  return entry != entries_.end() ? entry->second.generation : 0;
}

void KernelInodes::schedule_pruning(InodeNumber inode) {
  if (!can_prune_ || !may_be_referenced(inode)) return;
  pruning_queue_.push_back(inode);
  pruning_scheduled_.notify_all();
}

Task<> KernelInodes::run_pruning(int descriptor) {
  const auto is_supported = std::make_shared<bool>(true);
  while (*is_supported) {
    while (pruning_queue_.empty()) co_await pruning_scheduled_.wait();
    co_await sleep_for(kPruningDelay);
    // On a worker, because dropping an inode can wait for a reply to one of its requests.
    co_await EventLoop::get_current().run_blocking([is_supported,
                                                    device = UniqueDescriptor(::fcntl(descriptor, F_DUPFD_CLOEXEC, 0)),
                                                    inodes = std::exchange(pruning_queue_, {})]() mutable {
      *is_supported = send_prune_notification(device.get(), inodes);
    });
  }
  can_prune_ = false;
  pruning_queue_.clear();
}

}  // namespace fhv::file
