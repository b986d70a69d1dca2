#include "gateway/fuse/file_change.h"

#include "gateway/fuse/grants.h"

namespace fhv::file {
namespace {

// A resize that two successive checks find in a cycle gives up.
constexpr Duration kDeadlockCheckInterval = 1s;

// Until the reply to a resize, the kernel ignores probes, and for a truncation it sends no writeback. Returns true if
// the change lock or the probe for which the resize waits may depend on one of those.
bool may_be_deadlocked(const CachedInode& file, GrantPurpose purpose) {
  const bool may_have_stores = file.dirtying_handle_count > 0;
  // The probe can still need the last page after a check has confirmed its size, and that page has been supplied.
  if (file.is_probe_answered && may_have_stores) return true;
  if (purpose != GrantPurpose::change || !file.grant.is_change_locked) return false;
  return (file.is_releasing && may_have_stores && !file.cached_pages.empty()) ||
         (file.waiting_read_count > 0 && file.size.upper_bound > file.latest.size);
}

}  // namespace

FileChange::FileChange(MountState& mount, InodeNumber inode, Type type)
    : file(mount.inodes.get_inode(inode)), mount_(mount), type_(type) {
  locking_.emplace(file->locking_request_count, 1, file->changed);
  file->changed.notify_all();
  if (type == Type::write) {
    file->size.unconfirmed_setattr_size = KernelSize::kNone;
    if (file->size.pending_setattr) record_setattr_end(mount, file);
    return;
  }
  resizing_.emplace(file->resize_count, 1, file->changed);
  record_inode_lock(mount, file);
}

FileChange::~FileChange() {
  block_.reset();
  running_.reset();
  resizing_.reset();
  locking_.reset();
  if (mount_.is_stopping) return;
  file->has_unknown_change |= is_executing_;
  if (file->has_unknown_change) start_acquisition(mount_, file, GrantPurpose::attributes);
  // The kernel applies an extension by itself, so only a waiting read needs a raise.
  if (file->size.upper_bound != file->latest.size || file->needs_probe() || file->waiting_read_count > 0) {
    request_sync(mount_, file);
  }
  schedule_idle_release(mount_, file);
}

Task<FileResult<void>> FileChange::begin(GrantPurpose purpose) {
  block_.reset();
  running_.reset();
  const bool may_block = type_ == Type::resize && !(file->has_grant_for(purpose) && is_ready());
  return may_block ? wait_unless_deadlocked(purpose) : wait_until_ready(purpose);
}

bool FileChange::is_ready() const {
  if (file->is_probing || file->size.awaited_caller_count > 0) return false;
  return type_ == Type::resize || (file->size.upper_bound >= file->latest.size && !file->needs_probe());
}

Task<FileResult<void>> FileChange::wait_until_ready(GrantPurpose purpose) {
  if (!is_ready()) request_sync(mount_, file);
  while (!file->has_grant_for(purpose) || !is_ready()) {
    if (file->has_grant_for(purpose)) {
      co_await file->changed.wait();
      continue;
    }
    const FileResult<void> acquired = co_await acquire_capability(mount_, file, purpose);
    if (!acquired) co_return acquired;
  }
  epoch_ = mount_.session.get_grant_epoch();
  running_.emplace(file->running_change_count, 1, file->changed);
  file->may_continue_change |= purpose == GrantPurpose::change && file->writable_handle_count > 0;
  co_return FileResult<void>{};
}

Task<FileResult<void>> FileChange::wait_unless_deadlocked(GrantPurpose purpose) {
  TaskScope scope;
  const Future<FileResult<void>> result = start_task(scope, wait_until_ready(purpose));
  for (int failed_check_count = 0; failed_check_count < 2;) {
    co_await result.wait_for(kDeadlockCheckInterval);
    if (result.is_ready()) co_return result.get_value();
    failed_check_count = may_be_deadlocked(*file, purpose) ? failed_check_count + 1 : 0;
  }
  co_return std::unexpected(EINTR);
}

Task<> FileChange::drop_outdated_pages(std::uint64_t start, std::uint64_t end) {
  // An extension also exposes the rest of the last page.
  block_.emplace(file, get_page_range(std::min(start, file->latest.size), end));
  return drop_pages(mount_, *block_);
}

Task<> FileChange::prepare_extension() {
  if (!boost::icl::is_empty(file->get_unrequested_pages())) co_await wait_for_sync(mount_, file);
}

void FileChange::record_extension(std::uint64_t size) const {
  if (size > file->size.upper_bound) {
    file->size.upper_bound = size;
    file->size.has_pending_extension = file->size.has_changed = true;
  }
  file->size.has_pending_resize |= type_ == Type::resize;
  file->forget_former_sizes();
}

int take_resize_error(const FuseRequest& request, CachedInode& file) {
  if (!file.failed_resize || file.failed_resize->first != request.get_thread()) return 0;
  return std::exchange(file.failed_resize, std::nullopt)->second;
}

Task<> prepare_resize(const FuseRequest& request, InodePointer file) {
  MountState& mount = request.mount;
  std::ignore = take_resize_error(request, *file);
  if (file->writable_handle_count == 0) co_return;
  if (file->has_grant_for(GrantPurpose::change) && file->size.upper_bound <= file->latest.size) {
    file->may_continue_change = true;
    co_return;
  }
  const SystemCall call = co_await mount.call_inspector.wait_for_call(request.get_thread());
  if (!call.is_fallocate_or_copy()) co_return;
  FileChange change(mount, file->inode, FileChange::Type::write);
  record_inode_lock(mount, file);
  const FileResult<void> begun = co_await change.begin();
  if (!begun) {
    file->failed_resize = {request.get_thread(), begun.error()};
    co_return;
  }
  change.pause();
  co_await wait_for_exact_size(mount, file);
}

}  // namespace fhv::file
