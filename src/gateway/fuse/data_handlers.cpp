// Files are opened for direct I/O, so each read and write system call reaches the owner. A write is durable when it
// returns, so the fsync handler only replies. Without one the kernel stops sending fsync, and msync then succeeds for
// dirty pages that were lost with this process.

#include <fcntl.h>
#include <unistd.h>

#include "gateway/fuse/page_io.h"

namespace fhv::file {
namespace {

// A smaller write is copied, so that it does not keep a whole message buffer allocated.
constexpr std::size_t kMinSharedWriteSize = kMaxFuseWriteSize / 4;

Task<> fill_page_cache(FuseRequest request, InodeNumber inode, std::uint32_t length, std::uint64_t offset) {
  MountState& mount = request.mount;
  const auto reply = co_await read_pages(mount, inode, offset, length);
  if (!reply) co_return request.reply_status(reply);
  // The kernel would answer the next sendfile or splice from these pages without a request, whatever another mount has
  // written by then. EINVAL makes programs fall back to read.
  if (mount.options.cache_timeout == 0s) {
    const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/false);
    if (call.is_cached_read()) co_return request.reply_status(EINVAL);
  }
  mount.kernel_sizes.record_size(inode, reply->attributes.size);  // A short read lowers it.
  mount.page_snapshots.record_read(offset, length, *reply);
  fuse_reply_buf(request.release(), reply->data.data(), reply->data.size());
}

Task<> read_file(FuseRequest request, InodeNumber inode, std::uint32_t length, std::uint64_t offset,
                 fuse_file_info file) {
  // Only a direct read names its lock owner.
  if (file.lock_owner == 0) co_return co_await fill_page_cache(std::move(request), inode, length, offset);
  const auto reply = co_await request.mount.session.execute({}, Read{inode, offset, length, DataAccess::opened});
  if (!reply) co_return request.reply_status(reply);
  fuse_reply_buf(request.release(), reply->data.data(), reply->data.size());
}

// Few writes depend on the supplementary groups, which are slow to read.
Task<FileResult<Attributes>> execute_write(const FuseRequest& request, Write command, Bytes data) {
  const fuse_ctx& context = *fuse_req_ctx(request.get());
  MountSession& session = request.mount.session;
  auto reply = co_await session.execute({.uid = context.uid, .gid = context.gid, .omits_groups = true}, command, data);
  if (!reply && reply.error() == kGroupsRequired) reply = co_await session.execute(request.get_caller(), command, data);
  if (reply) request.mount.last_changed_file = *reply;
  co_return reply;
}

Task<> send_write(FuseRequest request, InodeNumber inode, std::uint64_t offset, Bytes data, bool has_append_flag) {
  Write command{inode, offset, DataAccess::opened};
  // The kernel gives an append its own copy of the size as the offset, which another mount may have made obsolete.
  const KernelSizes::Bounds size = request.mount.kernel_sizes.get_bounds(inode);
  if (has_append_flag || offset >= size.lower) {
    const WriteRequest write{inode, offset, has_append_flag, offset + data.size() > size.upper};
    if (co_await request.mount.call_inspector.is_append(request.get_thread(), write)) command.offset.reset();
  }
  const auto reply = co_await execute_write(request, command, data);
  if (!reply) co_return request.reply_status(reply);
  request.mount.kernel_sizes.record_extension(inode, offset + data.size());
  fuse_reply_write(request.release(), data.size());
}

Task<> send_writeback(FuseRequest request, InodeNumber inode, std::uint64_t offset, Bytes data) {
  const FileResult<void> written = co_await write_back_pages(request.mount, inode, offset, data);
  if (!written) co_return request.reply_status(written);
  fuse_reply_write(request.release(), data.size());
}

void write_file(fuse_req_t raw_request, InodeNumber inode, const char* data, std::size_t size, off_t offset,
                fuse_file_info* file) {
  FuseRequest request(raw_request);
  MountState& mount = request.mount;
  mount.is_message_shared = size >= kMinSharedWriteSize;
  const Bytes payload =
      mount.is_message_shared ? mount.message.slice(data - mount.message.data(), size) : Bytes::copy_from({data, size});
  mount.handlers.spawn(file->writepage != 0
                           ? send_writeback(std::move(request), inode, offset, payload)
                           : send_write(std::move(request), inode, offset, payload, (file->flags & O_APPEND) != 0));
}

// Without this handler the kernel copies from its page cache.
Task<> copy_range(FuseRequest request, InodeNumber source, std::uint64_t source_offset, fuse_file_info,
                  InodeNumber target, std::uint64_t target_offset, fuse_file_info, std::size_t length, int) {
  std::size_t copied_size = 0;
  int error_number = 0;
  do {
    const auto part_size = static_cast<std::uint32_t>(std::min<std::size_t>(length - copied_size, kMaxTransferSize));
    const auto part = co_await request.mount.session.execute(
        {}, Read{source, source_offset + copied_size, part_size, DataAccess::opened});
    if (!part) error_number = part.error();
    if (!part || part->data.empty()) break;
    const auto written =
        co_await execute_write(request, {target, target_offset + copied_size, DataAccess::opened}, part->data);
    if (!written) error_number = written.error();
    if (written) copied_size += part->data.size();
  } while (error_number == 0 && copied_size < length && fuse_req_interrupted(request.get()) == 0);
  // A short count promises that the rest of the target is unchanged.
  if (error_number == kOutcomeUnknown || (error_number != 0 && copied_size == 0)) {
    co_return request.reply_status(error_number);
  }
  if (copied_size > 0) request.mount.kernel_sizes.record_extension(target, target_offset + copied_size);
  fuse_reply_write(request.release(), copied_size);
}

Task<> allocate_range(FuseRequest request, InodeNumber inode, int mode, std::uint64_t offset, std::uint64_t length,
                      fuse_file_info) {
  constexpr int kPunchingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kPunchingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return request.reply_status(EOPNOTSUPP);
  const Allocate command{inode, offset, length, (mode & kPunchingModes) != 0, (mode & FALLOC_FL_KEEP_SIZE) == 0};
  const auto reply = co_await request.mount.session.execute(request.get_caller(), command);
  if (reply && command.extends_size) request.mount.kernel_sizes.record_extension(inode, offset + length);
  if (reply && command.punches_hole) request.mount.page_snapshots.record_zeroing(inode, offset, offset + length);
  request.reply_status(reply);
}

Task<> seek_file(FuseRequest request, InodeNumber inode, std::uint64_t offset, int whence, fuse_file_info) {
  const auto found = co_await request.mount.session.execute({}, Seek{inode, offset, whence == SEEK_HOLE});
  if (!found) co_return request.reply_status(found);
  fuse_reply_lseek(request.release(), static_cast<off_t>(*found));
}

}  // namespace

void add_data_handlers(fuse_lowlevel_ops& operations) {
  operations.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info*) { fuse_reply_err(request, 0); };
  operations.read = start_handler<read_file>;
  operations.write = write_file;
  operations.copy_file_range = start_handler<copy_range>;
  operations.fallocate = start_handler<allocate_range>;
  operations.lseek = start_handler<seek_file>;
}

}  // namespace fhv::file
