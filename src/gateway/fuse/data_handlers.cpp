// Files are opened for direct I/O, so each read and write system call reaches the owner. A write is durable when it
// returns, so the fsync handler only replies. Without one the kernel stops sending fsync, and msync then succeeds for
// dirty pages that were lost with this process.

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "gateway/fuse/direct_read.h"
#include "gateway/fuse/file_change.h"

namespace fhv::file {
namespace {

// A smaller write is copied, so that it does not keep a whole message buffer allocated.
constexpr std::size_t kMinSharedWriteSize = kMaxFuseWriteSize / 4;
constexpr std::uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, of Linux 6.9.

Task<> read_file(FuseRequest request, InodeNumber inode, std::uint32_t length, std::uint64_t offset,
                 fuse_file_info file) {
  // Only a direct read names its lock owner.
  if (file.lock_owner == 0) return read_pages(std::move(request), inode, offset, length);
  fuse_req_t raw_request = request.get();
  return run_until_killed(raw_request, read_directly(std::move(request), inode, offset, length));
}

// Precondition: `change` has begun. Few writes depend on the supplementary groups, which are slow to read.
Task<FileResult<Attributes>> execute_write(const FuseRequest& request, FileChange& change, std::uint64_t offset,
                                           Bytes data, std::optional<bool> keeps_privilege_bits, bool awaits_outcome) {
  co_await change.drop_outdated_pages(offset, offset + data.size());
  const Write command{change.file->inode, offset, DataAccess::opened};
  const fuse_ctx& context = *fuse_req_ctx(request.get());
  Caller caller{
      .uid = context.uid, .gid = context.gid, .omits_groups = true, .keeps_privilege_bits = keeps_privilege_bits};
  const auto reply = co_await change.execute(caller, command, data, awaits_outcome);
  if (reply || reply.error() != kGroupsRequired) co_return reply;
  caller.groups = request.get_caller().groups;
  caller.omits_groups = false;
  co_return co_await change.execute(caller, command, data, awaits_outcome);
}

// One request of a call, which the kernel splits after 256 pages.
struct WritePart {
  std::uint64_t offset = 0;
  Bytes data;
  bool has_append_flag = false;  // O_APPEND.
  bool keeps_privilege_bits = false;
  bool may_continue_call = false;
};

// Returns false if the write of [start, end) by `thread` is certainly the first part of its call.
bool record_write_request(FileHandle& handle, pid_t thread, std::uint64_t start, std::uint64_t end) {
  constexpr std::size_t kMaxThreadCount = 1024;
  if (thread == 0 || (handle.write_ends.size() == kMaxThreadCount && !handle.write_ends.contains(thread))) return true;
  return std::exchange(handle.write_ends[thread], end) == start && start != 0;
}

// The kernel gives an append its own size as the offset, before any request, so another client can append in between.
// The request does not say whether the call has RWF_APPEND. If the call's flags cannot be read either, the result is
// EINTR, and the repeated call has an offset that is right with or without that flag.
Task<FileResult<std::uint64_t>> choose_offset(const FuseRequest& request, const CachedInode& file, WritePart part) {
  const bool may_be_stale = part.has_append_flag ? part.offset != file.latest.size : file.is_stale_size(part.offset);
  if (!may_be_stale) co_return part.offset;
  const SystemCall call = co_await request.mount.call_inspector.wait_for_call(request.get_thread());
  const std::optional<std::uint64_t> flags = call.get_write_flags();
  if (!flags && !part.has_append_flag) co_return std::unexpected(EINTR);
  const bool is_append = part.has_append_flag ? (flags.value_or(0) & kNoAppendFlag) == 0 : (*flags & RWF_APPEND) != 0;
  co_return is_append ? file.latest.size : part.offset;
}

// Yields 0 or an errno value.
Task<int> apply_write(const FuseRequest& request, FileChange& change, WritePart part) {
  CachedInode& file = *change.file;
  const FileResult<void> begun = co_await change.begin();
  if (!begun) co_return begun.error();
  const FileResult<std::uint64_t> offset = co_await choose_offset(request, file, part);
  if (!offset) {
    file.forget_former_sizes();
    co_return offset.error();
  }
  // The kernel turns the error of any part but a call's first into a short count, which denies that the part ran.
  const auto reply =
      co_await execute_write(request, change, *offset, part.data, part.keeps_privilege_bits, part.may_continue_call);
  if (!reply) co_return reply.error();
  const std::uint64_t end = part.offset + part.data.size();
  co_await change.prepare_extension();
  change.record_extension(end);
  if (*offset != part.offset) file.size.former_values.insert(end);  // The offset of the next part.
  co_return 0;
}

Task<> send_write(FuseRequest request, InodeNumber inode, WritePart part) {
  FileChange change(request.mount, inode, FileChange::Type::write);
  int error_number = kSessionFenced;
  while (error_number == kSessionFenced) error_number = co_await apply_write(request, change, part);
  if (error_number != 0) co_return request.reply_status(error_number);
  fuse_reply_write(request.release(), part.data.size());
}

void write_file(fuse_req_t raw_request, InodeNumber inode, const char* data, std::size_t size, off_t offset,
                fuse_file_info* file) {
  FuseRequest request(raw_request);
  MountState& mount = request.mount;
  mount.is_message_shared = size >= kMinSharedWriteSize;
  const Bytes payload =
      mount.is_message_shared ? mount.message.slice(data - mount.message.data(), size) : Bytes::copy_from({data, size});
  if (file->writepage != 0) return mount.handlers.spawn(write_back_pages(std::move(request), inode, offset, payload));
  // libfuse does not pass this flag on. Since Linux 5.2, it marks a caller without CAP_FSETID.
  const auto& arguments = *reinterpret_cast<const fuse_write_in*>(mount.message.data() + sizeof(fuse_in_header));
  const bool keeps_privilege_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) == 0 &&
                                    (fuse_req_ctx(raw_request)->uid == 0 || request.may_keep_privilege_bits() == true);
  FileHandle& handle = mount.inodes.get_inode(inode)->handles.at(file->fh);
  const WritePart part{static_cast<std::uint64_t>(offset), payload, (file->flags & O_APPEND) != 0, keeps_privilege_bits,
                       record_write_request(handle, request.get_thread(), offset, offset + size)};
  mount.handlers.spawn(run_until_killed(raw_request, send_write(std::move(request), inode, part)));
}

// Yields the number of copied bytes.
Task<FileResult<std::size_t>> copy_part(const FuseRequest& request, FileChange& change, Read source,
                                        std::uint64_t target_offset) {
  change.pause();
  const auto part = co_await request.mount.session.execute({}, source);
  if (!part) co_return std::unexpected(part.error());
  while (!part->data.empty()) {
    const FileResult<void> begun = co_await change.begin();
    if (!begun) co_return std::unexpected(begun.error());
    const auto written = co_await execute_write(request, change, target_offset, part->data,
                                                request.may_keep_privilege_bits(), /*awaits_outcome=*/false);
    if (written) break;
    if (written.error() != kSessionFenced) co_return std::unexpected(written.error());
  }
  co_return part->data.size();
}

// After a copy, the kernel discards the whole pages of its range, with any concurrent store to their other bytes.
bool may_discard_stores(const CachedInode& file, std::uint64_t start, std::uint64_t end) {
  return file.dirtying_handle_count > 0 &&
         (start % get_page_size() != 0 || (end % get_page_size() != 0 && end < file.latest.size));
}

// After the reply to a copy or to FALLOC_FL_ZERO_RANGE, the caller waits for the reads of its pages, and the kernel
// ignores probes until it has returned. Returns true if such a read would need a lower size first, although the call
// extends the file to `size`. That happens only if prepare_resize could not identify the call.
bool keeps_stale_size(const CachedInode& file, std::uint64_t size) {
  return file.size.upper_bound > std::max(file.latest.size, size);
}

// Without this handler the kernel copies through a pipe, with a durable round trip for every 16 pages.
Task<> copy_range(FuseRequest request, InodeNumber source, std::uint64_t source_offset, fuse_file_info,
                  InodeNumber target, std::uint64_t target_offset, fuse_file_info, std::size_t length, int) {
  FileChange change(request.mount, target, FileChange::Type::resize);
  if (const int error_number = take_resize_error(request, *change.file)) co_return request.reply_status(error_number);
  // After EOPNOTSUPP, the kernel copies through that pipe.
  if (may_discard_stores(*change.file, target_offset, target_offset + length))
    co_return request.reply_status(EOPNOTSUPP);
  const FileResult<void> begun = co_await change.begin();
  if (!begun) co_return request.reply_status(begun.error() == EINTR ? EOPNOTSUPP : begun.error());
  if (keeps_stale_size(*change.file, /*size=*/0)) co_return request.reply_status(EOPNOTSUPP);
  std::size_t copied_size = 0;
  FileResult<std::size_t> copied;
  do {
    const auto part_size = static_cast<std::uint32_t>(std::min<std::size_t>(length - copied_size, kMaxTransferSize));
    const Read part{source, source_offset + copied_size, part_size, DataAccess::opened};
    copied = co_await copy_part(request, change, part, target_offset + copied_size);
    copied_size += copied.value_or(0);
  } while (copied.value_or(0) > 0 && copied_size < length && fuse_req_interrupted(request.get()) == 0);
  // A short count promises that the rest of the target is unchanged.
  if (!copied && (copied.error() == kOutcomeUnknown || copied_size == 0)) co_return request.reply_status(copied);
  co_await change.prepare_extension();
  if (copied_size > 0) change.record_extension(target_offset + copied_size);
  fuse_reply_write(request.release(), copied_size);
}

Task<> allocate_range(FuseRequest request, InodeNumber inode, int mode, std::uint64_t offset, std::uint64_t length,
                      fuse_file_info) {
  constexpr int kPunchingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  if ((mode & ~(kPunchingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return request.reply_status(EOPNOTSUPP);
  const Allocate command{inode, offset, length, (mode & kPunchingModes) != 0, (mode & FALLOC_FL_KEEP_SIZE) == 0};
  Caller caller = request.get_caller();
  caller.keeps_privilege_bits = request.may_keep_privilege_bits();
  FileChange change(request.mount, inode, FileChange::Type::resize);
  if (const int error_number = take_resize_error(request, *change.file)) co_return request.reply_status(error_number);
  FileResult<Attributes> reply = std::unexpected(kSessionFenced);
  while (!reply && reply.error() == kSessionFenced) {
    const FileResult<void> begun = co_await change.begin();
    if (!begun) co_return request.reply_status(begun);
    if (command.punches_hole && command.extends_size && keeps_stale_size(*change.file, offset + length))
      co_return request.reply_status(EINTR);
    if (command.punches_hole) co_await change.drop_outdated_pages(offset, offset + length);
    reply = co_await change.execute(caller, command);
  }
  if (reply && command.extends_size) {
    // Recent kernels drop the pages between their old size and the new one, with any concurrent store.
    if (change.file->dirtying_handle_count > 0) co_await wait_for_sync(request.mount, change.file);
    co_await change.prepare_extension();
    change.record_extension(offset + length);
  }
  request.reply_status(reply);
}

// The kernel sends it only after an earlier fsync or msync of the handle has reported every failed writeback.
Task<> sync_file(FuseRequest request, InodeNumber inode, int, fuse_file_info handle) {
  const InodePointer file = request.mount.inodes.get_inode(inode);
  file->handles.at(handle.fh).writeback_error = 0;
  co_return request.reply_status(file->may_lose_stores ? EIO : 0);
}

Task<> seek_file(FuseRequest request, InodeNumber inode, std::uint64_t offset, int whence, fuse_file_info) {
  // The kernel writes no dirty page back for this call, so the owner would report its stores as a hole.
  if (const InodePointer file = request.mount.inodes.get_inode(inode); file->dirtying_handle_count > 0) {
    const PageBlock block(file, get_page_range(offset, kMaxFileSize));
    co_await drop_pages(request.mount, block);
  }
  FileResult<std::uint64_t> found = offset | Seek::kUnfinishedFlag;
  while (found && (*found & Seek::kUnfinishedFlag) != 0) {
    const Seek command{inode, *found & ~Seek::kUnfinishedFlag, whence == SEEK_HOLE, /*may_stop_early=*/true};
    found = co_await request.mount.session.execute({}, command);
  }
  if (!found) co_return request.reply_status(found);
  fuse_reply_lseek(request.release(), static_cast<off_t>(*found));
}

}  // namespace

void add_data_handlers(fuse_lowlevel_ops& operations) {
  operations.fsync = start_handler<sync_file>;
  operations.read = start_handler<read_file>;
  operations.write = write_file;
  operations.copy_file_range = start_killable_handler<copy_range>;
  operations.fallocate = start_killable_handler<allocate_range>;
  operations.lseek = start_killable_handler<seek_file>;
}

}  // namespace fhv::file
