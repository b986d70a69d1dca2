// Files are opened for direct I/O, so each read and write system call reaches the owner. A write is durable when it
// returns, so the fsync handler only replies. Without one the kernel stops sending fsync, and msync then succeeds for
// dirty pages that were lost with this process.

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include "gateway/fuse/attribute_refresh.h"
#include "gateway/fuse/page_io.h"
#include "gateway/fuse/size_refresh.h"

namespace fhv::file {
namespace {

// A smaller write is copied, so that it does not keep a whole message buffer allocated.
constexpr std::size_t kMinSharedWriteSize = kMaxFuseWriteSize / 4;
constexpr std::uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, of Linux 6.9.

Task<> fill_page_cache(FuseRequest request, InodeNumber inode, std::uint32_t length, std::uint64_t offset) {
  MountState& mount = request.mount;
  mount.kernel_sizes.record_page_read(inode, mount.session.get_generation());
  mount.kernel_sizes.record_request(inode, request.get_thread());
  const auto reply = co_await read_pages(mount, inode, offset, length);
  if (!reply) co_return request.reply_status(reply);
  // The kernel would answer the next sendfile or splice from these pages without a request, whatever another mount has
  // written by then. EINVAL makes programs fall back to read.
  if (mount.options.cache_timeout == 0s) {
    const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/false);
    if (call.is_cached_read()) co_return request.reply_status(EINVAL);
  }
  co_await prepare_page_reply(mount, reply->attributes, offset + reply->data.size(), request.get_thread());
  // A short read lowers the kernel's size. That would discard the stores that cached pages take after a later growth.
  if (reply->data.size() < length && mount.may_have_stores(inode) &&
      mount.kernel_sizes.may_have_truncated_pages(reply->attributes)) {
    if (reply->data.empty()) co_return request.reply_status(EIO);  // The page fault gets SIGBUS.
    invalidate_replies(mount, inode);
    mount.kernel_sizes.record_padded_pages(inode, offset + length);
  } else {
    suppress_outdated_size(mount, reply->attributes);
    mount.kernel_sizes.record_size(reply->attributes);
  }
  mount.page_snapshots.record_read(offset, length, *reply, mount.kernel_sizes.list_zeroings(inode));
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
Task<FileResult<Attributes>> execute_write(const FuseRequest& request, Write command, Bytes data,
                                           std::optional<bool> keeps_privilege_bits, bool awaits_outcome = false) {
  const fuse_ctx& context = *fuse_req_ctx(request.get());
  MountSession& session = request.mount.session;
  Caller caller{
      .uid = context.uid, .gid = context.gid, .omits_groups = true, .keeps_privilege_bits = keeps_privilege_bits};
  const auto reply = co_await session.execute(caller, command, data, awaits_outcome);
  if (reply || reply.error() != kGroupsRequired) co_return reply;
  caller.groups = request.get_caller().groups;
  caller.omits_groups = false;
  co_return co_await session.execute(caller, command, data, awaits_outcome);
}

// Corrects the kernel's size, and yields the error on which the caller repeats its write. An append then has the
// current size as its offset, and any other write no longer looks like one.
Task<int> prepare_write_retry(MountState& mount, InodeNumber inode) {
  const auto current = co_await fetch_current_state(mount, GetAttributes{inode});
  if (!current) co_return current.error();
  mount.kernel_sizes.record_inode_lock(inode);
  co_await raise_kernel_size(mount, current->attributes, CachedPages::invalidate);
  mount.kernel_sizes.discard_earlier_sizes(current->attributes);
  co_return EINTR;
}

// One request of a call, which the kernel splits after 256 pages.
struct WritePart {
  std::uint64_t offset = 0;
  Bytes data;
  bool has_append_flag = false;  // O_APPEND.
  bool keeps_privilege_bits = false;
};

// Yields 0 or an errno value.
Task<int> apply_write(const FuseRequest& request, InodeNumber inode, WritePart part) {
  MountState& mount = request.mount;
  const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread(), /*is_synchronous=*/true);
  const Bytes& data = part.data;
  Write command{inode, part.offset, DataAccess::opened};
  // The kernel gives an append its own copy of the size as the offset, which another mount may have made obsolete.
  const std::optional<std::uint64_t> call_flags = call.get_write_flags();
  if (part.has_append_flag ? (call_flags.value_or(0) & kNoAppendFlag) == 0
                           : (call_flags.value_or(0) & RWF_APPEND) != 0) {
    command.offset.reset();
  } else {
    command.must_not_overwrite = !call_flags && mount.kernel_sizes.may_be_append_offset(inode, part.offset);
  }
  if (command.must_not_overwrite && mount.session.may_have_outdated_owner()) {
    const auto current = co_await fetch_current_state(mount, GetAttributes{inode});
    if (!current) co_return current.error();
    if (current->attributes.size > part.offset) co_return co_await prepare_write_retry(mount, inode);
  }
  // The kernel turns the error of any part but a call's first into a short count, which denies that the part ran.
  const bool awaits_outcome = !call.is_write_of_size(data.size());
  command.must_not_leave_hole = command.must_not_overwrite;
  auto reply = co_await execute_write(request, command, data, part.keeps_privilege_bits, awaits_outcome);
  if (!reply && reply.error() == kWouldLeaveHole) {
    const auto lowered = co_await lower_kernel_size(mount, inode, request.get_thread());
    if (lowered) co_return co_await prepare_write_retry(mount, inode);
    if (lowered.error() != EOPNOTSUPP) co_return lowered.error();
    command.must_not_leave_hole = false;  // The kernel keeps its size, so every repetition would be refused too.
    reply = co_await execute_write(request, command, data, part.keeps_privilege_bits, awaits_outcome);
  }
  if (!reply && reply.error() == kWouldOverwrite) co_return co_await prepare_write_retry(mount, inode);
  if (!reply) co_return reply.error();
  const std::uint64_t end = part.offset + data.size();
  co_await wait_for_refresh(mount, inode);
  co_await complete_data_change(mount, *reply, end);
  if (command.must_not_overwrite) mount.kernel_sizes.add_append_offset(inode, end);
  co_return 0;
}

Task<> send_write(FuseRequest request, InodeNumber inode, WritePart part) {
  const int error_number = co_await apply_write(request, inode, part);
  request.mount.truncation_intents.record_write(inode, request.get_thread(), error_number != 0);
  if (error_number != 0) co_return request.reply_status(error_number);
  fuse_reply_write(request.release(), part.data.size());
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
  if (file->writepage != 0) return mount.handlers.spawn(send_writeback(std::move(request), inode, offset, payload));
  // libfuse does not pass this flag on. Since Linux 5.2, it marks a caller without CAP_FSETID.
  const auto& arguments = *reinterpret_cast<const fuse_write_in*>(mount.message.data() + sizeof(fuse_in_header));
  const bool keeps_privilege_bits = (arguments.write_flags & FUSE_WRITE_KILL_SUIDGID) == 0 &&
                                    (fuse_req_ctx(raw_request)->uid == 0 || request.may_keep_privilege_bits() == true);
  const WritePart part{static_cast<std::uint64_t>(offset), payload, (file->flags & O_APPEND) != 0,
                       keeps_privilege_bits};
  mount.handlers.spawn(send_write(std::move(request), inode, part));
}

// Without this handler the kernel copies from its page cache.
Task<> copy_range(FuseRequest request, InodeNumber source, std::uint64_t source_offset, fuse_file_info,
                  InodeNumber target, std::uint64_t target_offset, fuse_file_info, std::size_t length, int) {
  MountState& mount = request.mount;
  mount.truncation_intents.take_intent(target, request.get_thread());
  // After a successful reply the kernel discards the target's pages, with any store to their other bytes.
  if (mount.may_have_stores(target)) co_return request.reply_status(EINVAL);
  Attributes result;
  std::size_t copied_size = 0;
  int error_number = 0;
  do {
    const auto part_size = static_cast<std::uint32_t>(std::min<std::size_t>(length - copied_size, kMaxTransferSize));
    const auto part = co_await request.mount.session.execute(
        {}, Read{source, source_offset + copied_size, part_size, DataAccess::opened});
    if (!part) error_number = part.error();
    if (!part || part->data.empty()) break;
    const auto written = co_await execute_write(request, {target, target_offset + copied_size, DataAccess::opened},
                                                part->data, request.may_keep_privilege_bits());
    if (!written) error_number = written.error();
    if (!written) break;
    copied_size += part->data.size();
    result = *written;
  } while (copied_size < length && fuse_req_interrupted(request.get()) == 0);
  // A short count promises that the rest of the target is unchanged.
  if (error_number == kOutcomeUnknown || (error_number != 0 && copied_size == 0)) {
    co_return request.reply_status(error_number);
  }
  if (mount.may_have_stores(target)) co_return request.reply_status(EIO);
  if (copied_size > 0) co_await complete_data_change(mount, result, target_offset + copied_size);
  fuse_reply_write(request.release(), copied_size);
}

Task<> allocate_range(FuseRequest request, InodeNumber inode, int mode, std::uint64_t offset, std::uint64_t length,
                      fuse_file_info) {
  constexpr int kPunchingModes = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE;
  request.mount.truncation_intents.take_intent(inode, request.get_thread());
  if ((mode & ~(kPunchingModes | FALLOC_FL_KEEP_SIZE)) != 0) co_return request.reply_status(EOPNOTSUPP);
  const Allocate command{inode, offset, length, (mode & kPunchingModes) != 0, (mode & FALLOC_FL_KEEP_SIZE) == 0};
  Caller caller = request.get_caller();
  caller.keeps_privilege_bits = request.may_keep_privilege_bits();
  if (command.punches_hole) {
    const auto restored = co_await restore_boundary_snapshots(request.mount, inode, offset, offset + length);
    if (!restored) co_return request.reply_status(restored);
  }
  const auto reply = co_await request.mount.session.execute(caller, command);
  // Recent kernels zero the cached bytes from their own size to the end of the range.
  if (reply && request.mount.page_snapshots.may_be_mapped(inode)) {
    co_await raise_kernel_size(request.mount, *reply, CachedPages::invalidate);
  }
  if (reply) co_await complete_data_change(request.mount, *reply, command.extends_size ? offset + length : 0);
  if (reply && command.punches_hole) request.mount.page_snapshots.record_zeroing(inode, offset, offset + length);
  request.reply_status(reply);
}

// The kernel sends it only after an earlier fsync or msync of the handle has reported every failed writeback.
Task<> sync_file(FuseRequest request, InodeNumber inode, int, fuse_file_info file) {
  request.mount.kernel_sizes.record_inode_lock(inode);
  // Neither a reported call nor a probe may drop the stores that the caller repeats after the error.
  if (request.mount.page_snapshots.get_writeback_error(inode, file.fh) != 0) {
    co_await wait_for_reported_zeroings(request.mount, inode);
    co_await wait_for_refresh(request.mount, inode);
  }
  co_return request.reply_status(request.mount.page_snapshots.clear_writeback_error(inode, file.fh));
}

Task<> seek_file(FuseRequest request, InodeNumber inode, std::uint64_t offset, int whence, fuse_file_info) {
  // The kernel writes no dirty page back for this call, so the owner would report its stores as a hole.
  if (request.mount.may_have_stores(inode)) co_await invalidate_pages(request.mount, inode);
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
  operations.copy_file_range = start_handler<copy_range>;
  operations.fallocate = start_handler<allocate_range>;
  operations.lseek = start_handler<seek_file>;
}

}  // namespace fhv::file
