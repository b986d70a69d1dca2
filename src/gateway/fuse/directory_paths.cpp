#include "gateway/fuse/directory_paths.h"

#include <algorithm>

#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

// Also ends a cycle, which entries from before and after a rename can form.
constexpr std::size_t kMaxDepth = 4096;
// The kernel refuses to move an entry during a rename, and a further rename can outdate the path.
constexpr int kMaxAttemptCount = 300;

Task<FileResult<std::string>> fetch_name(MountSession& session, InodeNumber inode, Lookup expected) {
  if (!expected.entry.name.empty()) {
    const auto reply = co_await session.execute({}, expected);
    if (reply && reply->attributes.inode == inode) co_return expected.entry.name;
  }
  for (ListDirectory command{expected.entry.directory};;) {
    const auto page = co_await session.execute({}, command);
    if (!page) co_return std::unexpected(page.error());
    const auto entry = std::ranges::find(page->entries, inode, &ListDirectory::Entry::inode);
    if (entry != page->entries.end()) co_return entry->name;
    if (page->is_last_page) co_return std::unexpected(ENOENT);
    command.after_cookie = page->entries.back().cookie;
  }
}

Task<FileResult<std::vector<std::string>>> fetch_path(MountState& mount, InodeNumber inode, std::string expected_name) {
  std::vector<std::string> path;
  while (inode != kRootInode && path.size() < kMaxDepth) {
    const auto directory = co_await mount.session.execute({}, GetAttributes{inode});
    if (!directory) co_return std::unexpected(directory.error());
    const InodePointer known = mount.inodes.find_inode(inode);
    if (expected_name.empty() && known) expected_name = known->entry.name;
    const Lookup expected{{directory->parent, std::exchange(expected_name, {})}};
    FileResult<std::string> name = co_await fetch_name(mount.session, inode, expected);
    if (!name) co_return std::unexpected(name.error());
    path.push_back(std::move(*name));
    inode = directory->parent;
  }
  std::ranges::reverse(path);
  co_return path;
}

}  // namespace

std::vector<std::string> get_kernel_path(const MountState& mount, InodeNumber inode) {
  std::vector<std::string> path;
  for (InodePointer directory = mount.inodes.find_inode(inode);
       directory && directory->entry.directory != 0 && path.size() < kMaxDepth;
       directory = mount.inodes.find_inode(directory->entry.directory)) {
    path.push_back(directory->entry.name);
  }
  std::ranges::reverse(path);
  return path;
}

Task<> relocate_directory(MountState& mount, InodePointer directory, std::string expected_name) {
  const ScopedAmount relocating(directory->relocation_count, 1, directory->changed);
  RetryDelay delay;
  for (int count = 0; count < kMaxAttemptCount && directory->lookup_count > 0; ++count) {
    if (count > 0) co_await delay.wait();
    auto path = co_await fetch_path(mount, directory->inode, expected_name);
    if (!path && path.error() == ESTALE) break;
    if (!path) continue;
    const Future<int> result = mount.channel.start_probe(
        directory, std::make_shared<Probe>(Probe::Action::resolve_path, directory->latest, 0, std::move(*path)));
    const int error_number = co_await result;
    if (error_number == 0 || error_number == EACCES || error_number == EXDEV) break;
  }
}

}  // namespace fhv::file
