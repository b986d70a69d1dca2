#include "gateway/fuse/direct_read.h"

#include <fcntl.h>
#include <sched.h>

#include "gateway/fuse/read_buffer.h"

namespace fhv::file {
namespace {

void record_cursor(MountState& mount, pid_t thread, SubmissionCursor cursor) {
  constexpr std::size_t kCleanupThreshold = 256;
  if (mount.submission_cursors.size() >= kCleanupThreshold)
    std::erase_if(mount.submission_cursors, [](const auto& entry) { return ::sched_getscheduler(entry.first) < 0; });
  mount.submission_cursors[thread] = std::move(cursor);
}

Task<std::vector<BufferPart>> inspect_buffer(MountState& mount, DirectRead read) {
  co_await defer_until_idle();  // The command leaves first.
  read.call = co_await mount.call_inspector.wait_for_call(read.thread);
  if (read.call.number == SystemCall::kUnknown) co_return std::vector<BufferPart>{};
  const auto parts = std::make_shared<std::vector<BufferPart>>();
  const auto cursor = std::make_shared<SubmissionCursor>();
  if (const auto entry = mount.submission_cursors.extract(read.thread)) *cursor = std::move(entry.mapped());
  const Future<int> result = mount.channel.start_thread(
      mount.inodes.get_inode(read.inode), [read, parts, cursor, registry = mount.mapping_registry] {
        *parts = find_mapped_parts(read, *cursor, [&](dev_t file_system) { return registry->contains(file_system); });
        return 0;
      });
  co_await result;
  if (!cursor->later_reads.empty() || cursor->next_offset != 0) record_cursor(mount, read.thread, std::move(*cursor));
  co_return std::move(*parts);
}

// Yields 0 or an errno value.
Future<int> start_store(MountState& mount, const DirectRead& read, std::vector<BufferPart> parts, const Bytes& data) {
  // The thread can outlive a killed caller, whose id can pass to another program. A descriptor keeps its address space.
  UniqueDescriptor memory(::open(fmt::format("/proc/{}/mem", read.thread).c_str(), O_RDWR | O_CLOEXEC));
  if (!memory) return Future<int>::make_ready(EIO);
  return mount.channel.start_thread(
      mount.inodes.get_inode(read.inode),
      [memory = std::move(memory), parts = std::move(parts), copy = std::string(data.data(), data.size())] {
        return store_parts(memory.get(), parts, copy) ? 0 : EFAULT;
      });
}

Task<FileResult<Read::Reply>> read_and_store(MountState& mount, pid_t thread, Read command) {
  mount.channel.prepare_for_cached_pages();
  const DirectRead read{thread, {}, mount.channel.get_file_system(), command.inode, command.offset, command.length};
  TaskScope scope;
  const Future<std::vector<BufferPart>> inspection = start_task(scope, inspect_buffer(mount, read));
  const FileResult<Read::Reply> reply = co_await mount.session.execute({}, command);
  std::vector<BufferPart> parts = co_await inspection;  // It advances the thread's cursor after any result.
  if (!reply || reply->data.empty() || parts.empty()) co_return reply;
  const Future<int> stored = start_store(mount, read, std::move(parts), reply->data);
  const int error_number = co_await stored;
  co_return error_number == 0 ? reply : std::unexpected(error_number);
}

}  // namespace

Task<> read_directly(FuseRequest request, InodeNumber inode, std::uint64_t offset, std::uint32_t length) {
  MountState& mount = request.mount;
  const Read command{inode, offset, length, DataAccess::opened};
  const bool may_be_mapped =
      mount.call_inspector.can_identify(request.get_thread()) && !mount.mapping_registry->is_empty();
  Task<FileResult<Read::Reply>> read =
      may_be_mapped ? read_and_store(mount, request.get_thread(), command) : mount.session.execute({}, command);
  const FileResult<Read::Reply> reply = co_await read;
  if (!reply) co_return request.reply_status(reply);
  fuse_reply_buf(request.release(), reply->data.data(), reply->data.size());
}

}  // namespace fhv::file
