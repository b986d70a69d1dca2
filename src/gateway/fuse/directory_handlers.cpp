#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/metrics.h"
#include "gateway/fuse/request.h"

namespace fhv::file {
namespace {

void reply_entry(FuseRequest& request, const Attributes& attributes, bool is_lookup = false) {
  const fuse_entry_param entry = issue_entry(request, attributes, is_lookup);
  fuse_reply_entry(request.release(), &entry);
}

// The kernel checks the search permission with a getattr just before each lookup, so its version is from this system
// call.
Task<FileResult<Attributes>> fetch_entry(const FuseRequest& request, EntryName entry) {
  static Metric& hit_count = get_metric(MetricType::counter, "fhv_mount_cached_lookups_total",
                                        "Lookups that needed only the round trip of their permission check.");
  EntryCache& cache = request.mount.entry_cache;
  const HistoryPosition version =
      request.follows_reply_for(entry.directory) ? request.previous_reply->tree_version : HistoryPosition{};
  if (const std::optional<FileResult<Attributes>> cached = cache.find_entry(entry, version)) {
    ++hit_count;
    co_return *cached;
  }
  if (version.sequence != 0 &&
      request.mount.name_filter.is_absent(request.previous_reply->attributes, version.generation, entry.name)) {
    ++hit_count;
    co_return std::unexpected(ENOENT);
  }
  // As root, because Linux 6.1 drops an entry whose lookup is denied, with its submounts, for all users.
  const auto reply = co_await request.mount.session.execute({}, Lookup{entry});
  // After the reply, so that the owner works on the page while the kernel completes this call.
  if (reply) request.mount.directory_prefetcher.record_miss(entry.directory, version);
  if (!reply && reply.error() == ENOENT) cache.store_entry(entry, std::nullopt, version);
  if (!reply) co_return std::unexpected(reply.error());
  cache.store_entry(entry, reply->attributes, version);
  co_return reply->attributes;
}

Task<> look_up_entry(FuseRequest request, InodeNumber directory, std::string name) {
  MountState& mount = request.mount;
  const std::uint64_t epoch = mount.session.get_lookup_epoch();
  const EntryName entry{directory, std::move(name)};
  if (mount.options.cache_timeout == 0s) mount.lookup_predictor.record_lookup(request.get_thread(), entry);
  const FileResult<Attributes> file = co_await fetch_entry(request, entry);
  if (!file) co_return request.reply_status(file);
  mount.session.record_reply(request.get_thread(), epoch, {ThreadReply::Type::lookup, *file});
  reply_entry(request, *file, /*is_lookup=*/true);
}

template <typename Request>
Task<> add_entry(FuseRequest request, Request command) {
  const auto reply = co_await execute_insertion(request, std::move(command));
  if (!reply) co_return request.reply_status(reply);
  reply_entry(request, reply->attributes);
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
  return add_entry(std::move(request), Link{inode, {directory, std::move(name)}});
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
  const auto reply =
      co_await request.mount.session.execute_remove(request.get_caller(), {{directory, std::move(name)}, kIsDirectory});
  if (reply) record_freed_special_file(request, reply->freed_special_file);
  request.reply_status(reply);
}

void forget_inode(fuse_req_t request, InodeNumber inode, std::uint64_t lookup_count) {
  MountState& mount = *static_cast<MountState*>(fuse_req_userdata(request));
  mount.removed_special_files.erase(inode);
  mount.kernel_inodes.remove_lookups(inode, lookup_count);
  mount.kernel_sizes.remove_lookups(inode, lookup_count);
  fuse_reply_none(request);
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
  const auto reply = co_await request.mount.session.execute(request.get_caller(), std::move(command));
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
    page = std::move(*reply);
    if (request.mount.options.cache_timeout == 0s)
      request.mount.lookup_predictor.record_listing(request.get_thread(), page);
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
  operations.lookup = start_handler<look_up_entry>;
  operations.forget = forget_inode;
  operations.mknod = start_handler<create_node>;
  operations.mkdir = start_handler<create_directory>;
  operations.symlink = start_handler<create_symlink>;
  operations.link = start_handler<create_link>;
  operations.readlink = start_handler<read_link>;
  operations.unlink = start_handler<remove_entry<false>>;
  operations.rmdir = start_handler<remove_entry<true>>;
  operations.rename = start_handler<rename_entry>;
  operations.opendir = start_handler<open_directory>;
  operations.readdir = start_handler<read_directory>;
  operations.releasedir = start_handler<release_directory>;
}

}  // namespace fhv::file
