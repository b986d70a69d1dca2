#include "gateway/fuse/kernel_channel.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/uio.h>

#include <array>
#include <thread>

namespace fhv::file {
namespace {

// The `data_size` bytes after `body` are unreadable. Returns 0 or an errno value.
template <typename Body>
int write_notification(int device, int code, Body body, std::uint32_t data_size = 0) {
  fuse_out_header header{.len = static_cast<std::uint32_t>(sizeof header + sizeof body + data_size), .error = code};
  const std::array<iovec, 3> parts{{{&header, sizeof header}, {&body, sizeof body}, {nullptr, data_size}}};
  return ::writev(device, parts.data(), parts.size()) < 0 ? errno : 0;
}

}  // namespace

Status KernelChannel::connect(int device, const std::string& mountpoint) {
  device_ = std::make_shared<UniqueDescriptor>(::fcntl(device, F_DUPFD_CLOEXEC, 0));
  location_ = {mountpoint, find_file_system(mountpoint), fmt::format(".fhv-{:016x}", draw_random())};
  std::array<int, 2> ends{};
  if (!*device_ || ::pipe2(ends.data(), O_CLOEXEC) != 0 || ::fcntl(ends[0], F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "creating the mount's descriptors");
  }
  completion_writer_ = std::make_shared<UniqueDescriptor>(ends[1]);
  scope_.spawn(receive_completions(UniqueDescriptor(ends[0])));
  return {};
}

bool KernelChannel::has_unread_request() const {
  pollfd event{.fd = device_->get(), .events = POLLIN};
  return ::poll(&event, 1, 0) > 0 && (event.revents & POLLIN) != 0;
}

bool KernelChannel::invalidate_attributes(InodeNumber inode) const {
  // With a negative offset, the notification touches no page and cannot block.
  return write_notification(device_->get(), FUSE_NOTIFY_INVAL_INODE, fuse_notify_inval_inode_out{inode, -1}) == 0;
}

Future<int> KernelChannel::invalidate_pages(InodePointer file, PageRanges pages) {
  const InodeNumber inode = file->inode;
  return start_job({std::move(file)}, [device = device_, inode, pages = std::move(pages)] {
    for (const PageRange& range : pages) {
      const fuse_notify_inval_inode_out body{inode,
                                             static_cast<std::int64_t>(boost::icl::first(range) * get_page_size()),
                                             static_cast<std::int64_t>(boost::icl::length(range) * get_page_size())};
      write_notification(device->get(), FUSE_NOTIFY_INVAL_INODE, body);
    }
    return 0;
  });
}

// Stores the last byte. The kernel first raises its size, then locks that byte's page, and then copies the byte. The
// copy could undo a store through a mapping, so the notification has no readable data, and ends with EFAULT.
Future<int> KernelChannel::raise_size(InodePointer file, std::uint64_t size, std::shared_ptr<ThreadMonitor> monitor) {
  const fuse_notify_store_out body{.nodeid = file->inode, .offset = size - 1, .size = 1};
  return start_job({std::move(file)}, [device = device_, body, monitor = std::move(monitor)] {
    monitor->attach_current_thread();
    return write_notification(device->get(), FUSE_NOTIFY_STORE, body, body.size) == ENOENT ? ENOENT : 0;
  });
}

Future<int> KernelChannel::start_probe(InodePointer file, std::shared_ptr<Probe> probe) {
  Job job{std::move(file), probe, mount_clone_.lock()};
  if (job.mount_clone) probe->mount_clone = job.mount_clone->get();
  return start_job(std::move(job), [probe = std::move(probe), location = location_, pipe = completion_writer_->get()] {
    return probe->run(location, pipe);
  });
}

Attributes KernelChannel::get_reserved_attributes() {
  return {kReservedDirectory, S_IFDIR | S_IXUSR, 1, ::geteuid(), ::getegid()};
}

void KernelChannel::cache_reserved_directory(InodePointer root) {
  if (std::exchange(is_reserved_directory_cached_, true)) return;
  const std::shared_ptr<UniqueDescriptor> clone = hold_mount_clone();
  std::ignore = start_probe(
      std::move(root), std::make_shared<Probe>(Probe::Action::resolve_path, Attributes{kReservedDirectory, S_IFDIR}, 0,
                                               std::vector{location_.reserved_name}));
}

const Probe* KernelChannel::find_probe(pid_t thread) const {
  for (const auto& [id, job] : jobs_) {
    if (thread != 0 && job.probe && job.probe->thread == thread) return job.probe.get();
  }
  return nullptr;
}

std::shared_ptr<UniqueDescriptor> KernelChannel::hold_mount_clone() {
  if (auto clone = mount_clone_.lock(); clone || !may_clone_mount_) return clone;
  if (find_file_system(location_.mountpoint) != location_.file_system) return nullptr;
  const int descriptor = ::open_tree(AT_FDCWD, location_.mountpoint.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC);
  if (descriptor < 0) {
    may_clone_mount_ = errno != EPERM && errno != ENOSYS;
    return nullptr;
  }
  // Closing it waits for an RCU grace period.
  std::shared_ptr<UniqueDescriptor> clone(new UniqueDescriptor(descriptor), [&loop = loop_](UniqueDescriptor* unused) {
    std::ignore = loop.run_blocking([owned = std::unique_ptr<UniqueDescriptor>(unused)]() mutable { owned.reset(); });
  });
  mount_clone_ = clone;
  return clone;
}

Future<int> KernelChannel::start_job(Job job, std::move_only_function<int()> function) {
  const std::uint64_t id = ++last_job_id_;
  auto run_job = [pipe = completion_writer_, id, function = std::move(function)]() mutable {
    const Completion completion{id, function()};
    std::ignore = ::write(pipe->get(), &completion, sizeof completion);
  };
  if (job.probe) {
    std::thread(std::move(run_job)).detach();  // A probe closes its thread's descriptors.
  } else {
    threads_.start_function(std::move(run_job));
  }
  return jobs_.emplace(id, std::move(job)).first->second.result;
}

Task<> KernelChannel::receive_completions(UniqueDescriptor descriptor) {
  const WatchedDescriptor pipe(std::move(descriptor));
  for (Completion completion;;) {
    if (::read(pipe.get(), &completion, sizeof completion) != sizeof completion) {
      co_await pipe.get_readiness().readable.wait();
      continue;
    }
    const Job job = std::move(jobs_.extract(completion.job_id).mapped());
    job.result.set_value(static_cast<int>(completion.error_number));
    job.file->changed.notify_all();
  }
}

}  // namespace fhv::file
