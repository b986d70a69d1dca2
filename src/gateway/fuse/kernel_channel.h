#pragma once

#include <functional>

#include "gateway/fuse/cached_inode.h"
#include "gateway/fuse/call_inspector.h"
#include "gateway/fuse/cleanup_process.h"
#include "gateway/fuse/probe.h"
#include "gateway/fuse/thread_cache.h"
#include "io/event_loop.h"

namespace fhv::file {

// Sends notifications and probes to the kernel. Most can wait for a lock that only a reply releases, so each of those
// has a thread of its own. They yield 0 or an errno value, and then notify CachedInode::changed.
class KernelChannel {
 public:
  static constexpr InodeNumber kReservedDirectory = std::numeric_limits<InodeNumber>::max() - 1;
  // It stays in the kernel's cache, so that a probe seldom needs the lock of the root.
  static constexpr double kReservedDirectoryCacheSeconds = 1e9;
  static Attributes get_reserved_attributes();

  // `device` is the /dev/fuse of the new mount on `mountpoint`.
  Status connect(int device, const std::string& mountpoint);
  void disconnect() { device_.reset(); }
  // Call it before the kernel can lock a page for which a notification would wait.
  void prepare_for_cached_pages() { cleanup_process_.ensure_started(device_->get()); }
  const std::string& get_reserved_name() const { return location_.reserved_name; }
  dev_t get_file_system() const { return location_.file_system; }
  bool has_unread_request() const;

  // Expires the kernel's attributes, and makes it ignore those in the replies to all requests in progress. Returns
  // false if the kernel does not have the inode.
  bool invalidate_attributes(InodeNumber inode) const;
  // Writes the dirty ones of `pages` back, and drops all of them.
  Future<int> invalidate_pages(InodePointer file, PageRanges pages);
  // The kernel takes `size` at once, and changes no page. The result then waits for the lock of the last page.
  Future<int> raise_size(InodePointer file, std::uint64_t size, std::shared_ptr<ThreadMonitor> monitor);

  // Runs any other `function` that can wait for a reply. It must own what it uses.
  Future<int> start_thread(InodePointer file, std::move_only_function<int()> function) {
    return start_job({std::move(file)}, std::move(function));
  }

  Future<int> start_probe(InodePointer file, std::shared_ptr<Probe> probe);
  // Its first call looks the reserved directory up, so that no later probe needs the root's lock for that.
  void cache_reserved_directory(InodePointer root);
  // Returns the probe that runs on `thread`, or null.
  const Probe* find_probe(pid_t thread) const;

  // While the result exists, probes reach the tree even if its mount point is covered or detached, and never make
  // `umount` fail. It also delays the end of an unmounted tree. Null without CAP_SYS_ADMIN.
  std::shared_ptr<UniqueDescriptor> hold_mount_clone();

 private:
  struct Job {
    InodePointer file;
    std::shared_ptr<Probe> probe;
    std::shared_ptr<UniqueDescriptor> mount_clone;
    Future<int> result;
  };
  struct Completion {
    std::uint64_t job_id = 0;
    std::int64_t error_number = 0;
  };

  Future<int> start_job(Job job, std::move_only_function<int()> function);
  Task<> receive_completions(UniqueDescriptor descriptor);

  std::shared_ptr<UniqueDescriptor> device_;
  CleanupProcess cleanup_process_;
  MountLocation location_;
  EventLoop& loop_ = EventLoop::get_current();
  // A pipe, since a thread can outlive the event loop, and that of a probe has none of the loop's descriptors.
  std::shared_ptr<UniqueDescriptor> completion_writer_;
  ThreadCache threads_;
  std::map<std::uint64_t, Job> jobs_;
  std::uint64_t last_job_id_ = 0;
  std::weak_ptr<UniqueDescriptor> mount_clone_;
  bool may_clone_mount_ = true;
  bool is_reserved_directory_cached_ = false;
  TaskScope scope_;
};

}  // namespace fhv::file
