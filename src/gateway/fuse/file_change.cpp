#include "gateway/fuse/file_change.h"

#include "gateway/fuse/grants.h"

namespace fhv::file {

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
  if (file->has_unknown_change) start_acquisition(mount_, file, Capability::attributes);
  // The kernel applies an extension by itself, so only a waiting read needs a raise.
  if (file->size.upper_bound != file->latest.size || file->needs_probe() || file->waiting_read_count > 0) {
    request_sync(mount_, file);
  }
  schedule_idle_release(mount_, file);
}

Task<FileResult<void>> FileChange::begin(Capability capability) {
  block_.reset();
  running_.reset();
  const auto is_ready = [this] {
    if (file->is_probing || file->size.awaited_caller_count > 0) return false;
    return type_ == Type::resize || (file->size.upper_bound >= file->latest.size && !file->needs_probe());
  };
  if (!is_ready()) request_sync(mount_, file);
  while (!file->has_capability(capability) || !is_ready()) {
    if (file->has_capability(capability)) {
      co_await file->changed.wait();
      continue;
    }
    const FileResult<void> acquired = co_await acquire_capability(mount_, file, capability);
    if (!acquired) co_return acquired;
  }
  epoch_ = mount_.session.get_grant_epoch();
  running_.emplace(file->running_change_count, 1, file->changed);
  co_return FileResult<void>{};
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
  file->forget_former_sizes();
}

}  // namespace fhv::file
