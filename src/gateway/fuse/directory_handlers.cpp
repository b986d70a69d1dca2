#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "gateway/fuse/attribute_sync.h"
#include "io/scoped_amount.h"

namespace fhv::file {
namespace {

void reply_entry(FuseRequest& request, const InodePointer& file, EntryName name, bool is_lookup = false) {
  if (S_ISDIR(file->latest.mode) && file->inode != kRootInode) file->entry = std::move(name);
  const fuse_entry_param entry = issue_entry(request, file, is_lookup);
  fuse_reply_entry(request.release(), &entry);
}

void reply_reserved_directory(FuseRequest& request) {
  constexpr double kCacheSeconds = KernelChannel::kReservedDirectoryCacheSeconds;
  const Attributes attributes = KernelChannel::get_reserved_attributes();
  const fuse_entry_param entry{attributes.inode, 0, convert_attributes(attributes), kCacheSeconds, kCacheSeconds};
  fuse_reply_entry(request.release(), &entry);
}

// The kernel checks the ownership for a chmod, a chown or a sticky directory without a getattr.
Task<> prepare_lookup_reply(const FuseRequest& request, InodePointer file) {
  MountState& mount = request.mount;
  const bool needs_barrier = file->lookup_count > 0 && file->permissions.has_recent_owner_change &&
                             !mount.call_inspector.can_identify(request.get_thread());
  if (needs_barrier || (file->is_regular() && file->permissions.is_outdated)) co_await wait_for_attributes(mount, file);
  if (needs_barrier) co_await wait_for_barrier(mount, file);
  co_await wait_for_probe(file);
}

// A rename looks up its source and then its target, and succeeds without a request if both are one inode. Fails with
// ESTALE, on which the kernel repeats the call, if that is so only because another mount has renamed the file between
// the two. Without a cache timeout, no other call looks up two names with no getattr between them.
Task<FileResult<void>> check_rename_source(const FuseRequest& request, EntryName target, InodeNumber inode) {
  const KernelNames::Step& source = request.previous_step;
  if (request.mount.options.cache_timeout > 0s || source.inode != inode || !source.entry || source.entry == target) {
    co_return FileResult<void>{};
  }
  const Lookup command{*source.entry};
  const auto current = co_await request.mount.session.execute({}, command);
  if (current && current->attributes.inode == inode) co_return FileResult<void>{};
  // The kernel follows a failed revalidation with another lookup.
  request.mount.kernel_names.record_step(request.get_thread(), source);
  co_return std::unexpected(current || current.error() == ENOENT ? ESTALE : current.error());
}

Task<> look_up_entry(FuseRequest request, InodeNumber directory, std::string name) {
  MountState& mount = request.mount;
  const Probe* probe = mount.channel.find_probe(request.get_thread());
  if (directory == KernelChannel::kReservedDirectory) {
    if (probe == nullptr) co_return request.reply_status(ENOENT);
    co_return reply_entry(request, mount.inodes.get_inode(probe->attributes.inode), {});
  }
  const bool is_probe = probe != nullptr;
  if (is_probe && name == mount.channel.get_reserved_name()) co_return reply_reserved_directory(request);
  if (directory == kRootInode) mount.channel.cache_reserved_directory(mount.inodes.get_inode(kRootInode));
  const std::uint64_t epoch = mount.session.get_lookup_epoch();
  const Lookup command{{directory, std::move(name)}};
  // As root, because Linux 6.1 drops an entry whose lookup is denied, with its submounts, for all users.
  const auto reply = co_await mount.session.execute({}, command);
  const InodeNumber inode = reply ? reply->attributes.inode : 0;
  const InodePointer file = reply ? record_attributes(mount, reply->attributes) : nullptr;
  if (reply) {
    const FileResult<void> checked = co_await check_rename_source(request, command.entry, inode);
    if (!checked) co_return request.reply_status(checked);
    if (!is_probe) co_await prepare_lookup_reply(request, file);
  }
  mount.kernel_names.record_step(request.get_thread(), {inode, command.entry});
  if (!reply) co_return request.reply_status(reply);
  mount.session.record_reply(request.get_thread(), epoch, {ThreadReply::Type::lookup, reply->attributes});
  reply_entry(request, file, command.entry, /*is_lookup=*/true);
}

// `source` is the existing file of a Link.
template <typename Request>
Task<> add_entry(FuseRequest request, Request command, InodeNumber source = 0) {
  const Caller caller = request.get_caller(KernelCheck::write_access, {command.entry.directory, source});
  const auto reply = co_await request.mount.session.execute(caller, command);
  if (!reply) co_return request.reply_status(reply);
  reply_entry(request, record_attributes(request.mount, reply->attributes), std::move(command.entry));
}

Task<> create_node(FuseRequest request, InodeNumber directory, std::string name, mode_t mode, dev_t device) {
  return add_entry(std::move(request), Create{{directory, std::move(name)}, mode, device});
}

Task<> create_directory(FuseRequest request, InodeNumber directory, std::string name, mode_t mode) {
  return add_entry(std::move(request), Create{{directory, std::move(name)}, S_IFDIR | mode});
}

Task<> create_symlink(FuseRequest request, std::string target, InodeNumber directory, std::string name) {
  return add_entry(std::move(request), Create{{directory, std::move(name)}, S_IFLNK, 0, std::move(target)});
}

Task<> create_link(FuseRequest request, InodeNumber inode, InodeNumber directory, std::string name) {
  return add_entry(std::move(request), Link{inode, {directory, std::move(name)}}, inode);
}

Task<> read_link(FuseRequest request, InodeNumber inode) {
  const auto target = co_await request.mount.session.execute({}, ReadLink{inode});
  if (!target) co_return request.reply_status(target);
  fuse_reply_readlink(request.release(), target->c_str());
}

void record_freed_special_file(const FuseRequest& request, const std::optional<Attributes>& file) {
  if (file) request.mount.removed_special_files[file->inode] = *file;
}

template <bool kIsDirectory>
Task<> remove_entry(FuseRequest request, InodeNumber directory, std::string name) {
  Remove command{{directory, std::move(name)}, kIsDirectory};
  const InodeNumber inode = request.mount.kernel_names.take_lookup(request.get_thread(), command.entry);
  if (kIsDirectory) command.expected_inode = inode;
  const Caller caller = request.get_caller(KernelCheck::write_access, {directory, inode});
  const auto reply = co_await request.mount.session.execute_remove(caller, std::move(command));
  if (reply) record_freed_special_file(request, reply->freed_special_file);
  request.reply_status(reply);
}

void forget_inode(fuse_req_t request, InodeNumber inode, std::uint64_t lookup_count) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  mount.removed_special_files.erase(inode);
  mount.kernel_inodes.remove_lookups(inode, lookup_count);
  mount.inodes.remove_lookups(inode, lookup_count);
  fuse_reply_none(request);
}

InodePointer find_directory(const MountState& mount, InodeNumber inode) {
  InodePointer file = mount.inodes.find_inode(inode);
  return file && S_ISDIR(file->latest.mode) ? file : nullptr;
}

Task<> rename_entry(FuseRequest request, InodeNumber directory, std::string name, InodeNumber target_directory,
                    std::string target_name, unsigned flags) {
  Rename command{{directory, std::move(name)}, {target_directory, std::move(target_name)}};
  if (flags == RENAME_NOREPLACE) {
    command.mode = Rename::Mode::no_replace;
  } else if (flags == RENAME_EXCHANGE) {
    command.mode = Rename::Mode::exchange;
  } else if (flags != 0) {
    co_return request.reply_status(EINVAL);
  }
  KernelNames& names = request.mount.kernel_names;
  const InodeNumber source = names.take_lookup(request.get_thread(), command.source);
  const InodeNumber target = names.take_lookup(request.get_thread(), command.target);
  const InodeNumber exchanged = command.mode == Rename::Mode::exchange ? target : 0;
  if (command.mode == Rename::Mode::replace) command.expected_target = target;
  const Caller caller = request.get_caller(KernelCheck::write_access, {directory, target_directory, source, target});
  const InodePointer moved_directory = find_directory(request.mount, source);
  const InodePointer exchanged_directory = find_directory(request.mount, exchanged);
  Signal rename_ended;
  const ScopedAmount renaming(request.mount.directory_rename_count, moved_directory || exchanged_directory ? 1 : 0,
                              rename_ended);
  const auto reply = co_await request.mount.session.execute(caller, command);
  if (reply && moved_directory) moved_directory->entry = command.target;
  if (reply && exchanged_directory) exchanged_directory->entry = command.source;
  if (reply && reply->orphan != 0) request.mount.session.add_orphan(reply->orphan);
  if (reply) record_freed_special_file(request, reply->freed_special_file);
  request.reply_status(reply);
}

Task<> open_directory(FuseRequest request, InodeNumber inode, fuse_file_info file) {
  if (const auto checked = co_await check_open(request, inode, R_OK); !checked) co_return request.reply_status(checked);
  file.fh = ++request.mount.last_handle;
  fuse_reply_open(request.release(), &file);
}

// Returns the index of the entry that follows `cookie`, if `page` determines it. The kernel may consume only part of a
// reply, so any entry can be the position. Cookie 0 is a rewind, which must see the current entries.
std::optional<std::size_t> find_next_entry(const ListDirectory::Reply& page, std::uint64_t cookie) {
  const auto entry = std::ranges::lower_bound(page.entries, cookie, {}, &ListDirectory::Entry::cookie);
  if (entry == page.entries.end() || entry->cookie != cookie) return std::nullopt;
  if (entry + 1 == page.entries.end() && !page.is_last_page) return std::nullopt;
  return entry + 1 - page.entries.begin();
}

Task<> read_directory(FuseRequest request, InodeNumber inode, std::size_t capacity, std::uint64_t cookie,
                      fuse_file_info file) {
  ListDirectory::Reply& page = request.mount.directory_pages[file.fh];
  const std::optional<std::size_t> next_index = find_next_entry(page, cookie);
  if (!next_index) {
    auto reply = co_await request.mount.session.execute(
        {}, ListDirectory{.inode = inode, .after_cookie = cookie, .is_opened = true});
    if (!reply) co_return request.reply_status(reply.error() == ESTALE ? ENOENT : reply.error());
    // A listing omits the entries that were created after its start, or a reader that creates some would never finish.
    if (cookie != 0 && page.next_cookie != 0) reply->next_cookie = page.next_cookie;
    page = std::move(*reply);
    const auto is_later = [&](const ListDirectory::Entry& entry) { return entry.cookie >= page.next_cookie; };
    if (std::erase_if(page.entries, is_later) > 0) page.is_last_page = true;
  }

  const Bytes output = Bytes::allocate(capacity);
  std::size_t size = 0;
  for (const ListDirectory::Entry& entry : std::span(page.entries).subspan(next_index.value_or(0))) {
    const struct stat status = convert_attributes({.inode = entry.inode, .mode = entry.type});
    const std::size_t entry_size = fuse_add_direntry(request.get(), output.mutable_data() + size, capacity - size,
                                                     entry.name.c_str(), &status, static_cast<off_t>(entry.cookie));
    if (entry_size > capacity - size) break;
    size += entry_size;
  }
  fuse_reply_buf(request.release(), output.data(), size);
}

Task<> release_directory(FuseRequest request, InodeNumber, fuse_file_info file) {
  request.mount.directory_pages.erase(file.fh);
  co_return request.reply_status(0);
}

}  // namespace

void add_directory_handlers(fuse_lowlevel_ops& operations) {
  operations.lookup = start_killable_handler<look_up_entry>;
  operations.forget = forget_inode;
  operations.mknod = start_killable_handler<create_node>;
  operations.mkdir = start_killable_handler<create_directory>;
  operations.symlink = start_killable_handler<create_symlink>;
  operations.link = start_killable_handler<create_link>;
  operations.readlink = start_killable_handler<read_link>;
  operations.unlink = start_handler<remove_entry<false>>;
  operations.rmdir = start_handler<remove_entry<true>>;
  operations.rename = start_killable_handler<rename_entry>;
  operations.opendir = start_killable_handler<open_directory>;
  operations.readdir = start_killable_handler<read_directory>;
  operations.releasedir = start_handler<release_directory>;
}

}  // namespace fhv::file
