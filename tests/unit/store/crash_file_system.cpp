#include "crash_file_system.h"

#define FUSE_USE_VERSION 314
#include <fuse3/fuse_lowlevel.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <utility>

namespace fhv {
namespace {

constexpr std::uint64_t kSectorSize = 512;
constexpr double kCacheSeconds = 3600;

void persist_sector(CrashInode& inode, std::uint64_t sector) {
  const std::uint64_t offset = sector * kSectorSize;
  if (offset >= inode.data.size()) return;
  const std::uint64_t length = std::min(kSectorSize, inode.data.size() - offset);
  if (inode.durable_data.size() < offset + length) inode.durable_data.resize(offset + length);
  inode.data.copy(&inode.durable_data[offset], length, offset);
}

}  // namespace

void CrashInode::write_data(std::uint64_t offset, std::string_view bytes) {
  if (data.size() < offset + bytes.size()) data.resize(offset + bytes.size());
  bytes.copy(&data[offset], bytes.size());
  for (auto sector = offset / kSectorSize; sector * kSectorSize < offset + bytes.size(); ++sector) {
    dirty_sectors.insert(sector);
  }
}

void CrashInode::resize_data(std::uint64_t size) {
  for (auto sector = size / kSectorSize; sector * kSectorSize < data.size(); ++sector) dirty_sectors.insert(sector);
  data.resize(size);
}

void CrashInode::sync_range(std::uint64_t offset, std::uint64_t length) {
  for (auto sector = offset / kSectorSize; sector * kSectorSize < offset + length; ++sector) {
    if (dirty_sectors.erase(sector) > 0) persist_sector(*this, sector);
  }
}

void CrashInode::sync_all() {
  durable_data.resize(data.size());
  for (const std::uint64_t sector : std::exchange(dirty_sectors, {})) persist_sector(*this, sector);
  entry_versions.erase(entry_versions.begin(), entry_versions.end() - 1);
}

void CrashInode::lose_unsynced_state(std::mt19937_64& random, KeptState kept) {
  if (kept != KeptState::random) {
    if (kept == KeptState::first_sector) {
      if (!dirty_sectors.empty()) persist_sector(*this, *dirty_sectors.begin());
      durable_data.resize(data.size());
    }
    dirty_sectors.clear();
    data = durable_data;
    entry_versions = {kept == KeptState::nothing ? entry_versions.front() : entry_versions.back()};
    return;
  }
  const auto [low, high] = std::minmax({data.size(), durable_data.size()});
  const std::uint64_t size = std::array{low, high, low + random() % (high - low + 1)}[random() % 3];
  const std::uint64_t kept_percent = std::array{0, 50, 95, 100}[random() % 4];
  for (const std::uint64_t sector : std::exchange(dirty_sectors, {})) {
    if (random() % 100 < kept_percent) persist_sector(*this, sector);
  }
  durable_data.resize(size);
  data = durable_data;
  entry_versions = {entry_versions[random() % entry_versions.size()]};
}

struct CrashFileSystem::Handlers {
  using Kind = Request::Kind;

  static CrashFileSystem& get_state(fuse_req_t request) {
    return *static_cast<CrashFileSystem*>(fuse_req_userdata(request));
  }
  static CrashInode& get_inode(fuse_req_t request, fuse_ino_t number) { return get_state(request).inodes_.at(number); }

  static fuse_entry_param describe_inode(fuse_req_t request, fuse_ino_t number) {
    const CrashInode& inode = get_inode(request, number);
    fuse_entry_param entry{.ino = number, .attr_timeout = kCacheSeconds, .entry_timeout = kCacheSeconds};
    entry.attr.st_ino = number;
    entry.attr.st_mode = (inode.is_directory ? S_IFDIR : S_IFREG) | 0700;
    entry.attr.st_nlink = 1;
    entry.attr.st_size = static_cast<off_t>(inode.data.size());
    return entry;
  }

  // Starts a new version of the directory's entries.
  static CrashInode::Entries& modify_entries(fuse_req_t request, fuse_ino_t directory) {
    auto& versions = get_inode(request, directory).entry_versions;
    return versions.emplace_back(CrashInode::Entries(versions.back()));
  }

  // Runs `change`, which sends the reply, unless the policy fails the request.
  static void schedule_change(fuse_req_t request, const Request& description, std::function<void()> change) {
    get_state(request).schedule_request(description, [request, change = std::move(change)](Response response) {
      response.error_number == 0 ? change() : static_cast<void>(fuse_reply_err(request, response.error_number));
    });
  }

  static void look_up_name(fuse_req_t request, fuse_ino_t directory, const char* name) {
    const CrashInode::Entries& entries = get_inode(request, directory).entry_versions.back();
    const auto found = entries.find(name);
    if (found == entries.end()) return static_cast<void>(fuse_reply_err(request, ENOENT));
    const fuse_entry_param entry = describe_inode(request, found->second);
    fuse_reply_entry(request, &entry);
  }

  static void get_attributes(fuse_req_t request, fuse_ino_t number, fuse_file_info*) {
    const fuse_entry_param entry = describe_inode(request, number);
    fuse_reply_attr(request, &entry.attr, kCacheSeconds);
  }

  static void set_attributes(fuse_req_t request, fuse_ino_t number, struct stat* values, int mask, fuse_file_info*) {
    if ((mask & FUSE_SET_ATTR_SIZE) != 0) get_inode(request, number).resize_data(values->st_size);
    get_attributes(request, number, nullptr);
  }

  static void create_inode(fuse_req_t request, fuse_ino_t directory, const std::string& name, bool is_directory) {
    schedule_change(request, {Kind::create, name}, [=] {
      auto& inodes = get_state(request).inodes_;
      const fuse_ino_t number = inodes.rbegin()->first + 1;
      inodes[number] = {.is_directory = is_directory, .name = name};
      modify_entries(request, directory)[name] = number;
      const fuse_entry_param entry = describe_inode(request, number);
      fuse_reply_entry(request, &entry);
    });
  }

  static void create_file(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t, dev_t) {
    create_inode(request, directory, name, /*is_directory=*/false);
  }

  static void create_directory(fuse_req_t request, fuse_ino_t directory, const char* name, mode_t) {
    create_inode(request, directory, name, /*is_directory=*/true);
  }

  static void remove_entry(fuse_req_t request, fuse_ino_t directory, const char* name) {
    schedule_change(request, {Kind::unlink, name}, [=, removed = std::string(name)] {
      modify_entries(request, directory).erase(removed);
      fuse_reply_err(request, 0);
    });
  }

  static void rename_entry(fuse_req_t request, fuse_ino_t directory, const char* name, fuse_ino_t new_directory,
                           const char* new_name, unsigned) {
    if (directory != new_directory) return static_cast<void>(fuse_reply_err(request, EXDEV));
    schedule_change(request, {Kind::rename, new_name}, [=, source = std::string(name), target = std::string(new_name)] {
      CrashInode::Entries& entries = modify_entries(request, directory);
      get_inode(request, entries[target] = entries.extract(source).mapped()).name = target;
      fuse_reply_err(request, 0);
    });
  }

  static void open_file(fuse_req_t request, fuse_ino_t number, fuse_file_info* file) {
    const auto& policy = get_state(request).open_policy_;
    if (const int error_number = policy ? policy(get_inode(request, number).name) : 0; error_number != 0)
      return static_cast<void>(fuse_reply_err(request, error_number));
    if ((file->flags & O_TRUNC) != 0) get_inode(request, number).resize_data(0);
    file->direct_io = 1;
    fuse_reply_open(request, file);
  }

  static void read_file(fuse_req_t request, fuse_ino_t number, std::size_t size, off_t offset, fuse_file_info* file) {
    const CrashInode& inode = get_inode(request, number);
    const ReadPolicy& policy = get_state(request).read_policy_;
    const std::uint64_t folio_size = (file->flags & O_DIRECT) != 0 ? 1 : get_state(request).folio_size_;
    const std::uint64_t start = offset / folio_size * folio_size;
    const std::uint64_t end = (offset + size + folio_size - 1) / folio_size * folio_size;
    int error_number = policy ? policy(inode.name, start, end - start) : 0;
    const auto unreadable = inode.unreadable_blocks.lower_bound(offset / kBlockSize);
    if (unreadable != inode.unreadable_blocks.end() && unreadable->first * kBlockSize < offset + size) {
      error_number = unreadable->second;
    }
    if (error_number != 0) return static_cast<void>(fuse_reply_err(request, error_number));
    const std::string_view data = inode.data;
    const std::string_view part = data.substr(std::min<std::size_t>(offset, data.size()), size);
    fuse_reply_buf(request, part.data(), part.size());
  }

  // A failed write may have stored its data, or a part of it after a power loss.
  static void write_file(fuse_req_t request, fuse_ino_t number, const char* data, std::size_t size, off_t offset,
                         fuse_file_info* file) {
    CrashInode& inode = get_inode(request, number);
    CrashFileSystem& state = get_state(request);
    if (!state.is_failed_) {
      inode.write_data(offset, {data, size});
      ++state.write_count_;
      for (auto block = offset / kBlockSize; block * kBlockSize < offset + size; ++block) {
        inode.block_writes[block] = state.write_count_;
        inode.unreadable_blocks.erase(block);
      }
    }
    const bool is_durable = (file->flags & O_DSYNC) != 0;
    state.schedule_request({Kind::write, inode.name}, [=, &inode](Response response) {
      if (response.error_number != 0) return static_cast<void>(fuse_reply_err(request, response.error_number));
      const std::size_t written_size = response.is_short ? std::min(size, kBlockSize) : size;
      if (written_size < size) inode.write_data(offset + written_size, std::string(size - written_size, '\0'));
      if (is_durable) inode.sync_range(offset, written_size);
      fuse_reply_write(request, written_size);
    });
  }

  // A failed sync of a file discards dirty sectors for good, as Linux does, so that repeating it succeeds.
  static void sync_inode(fuse_req_t request, fuse_ino_t number, int, fuse_file_info*) {
    CrashFileSystem& state = get_state(request);
    CrashInode& inode = get_inode(request, number);
    state.schedule_request({Kind::sync, inode.name, inode.dirty_sectors.size()},
                           [=, &state, &inode](Response response) {
                             const int error_number = response.error_number;
                             if (error_number == 0) {
                               inode.sync_all();
                             } else if (!inode.is_directory && !state.is_failed_) {
                               const std::uint64_t size = inode.data.size();
                               inode.lose_unsynced_state(state.random_);
                               inode.resize_data(size);
                             }
                             fuse_reply_err(request, error_number);
                           });
  }

  // The offset of an entry is its inode number, which no change to other entries affects.
  static void read_directory(fuse_req_t request, fuse_ino_t directory, std::size_t size, off_t offset,
                             fuse_file_info*) {
    std::map<off_t, std::string> names;
    for (const auto& [name, number] : get_inode(request, directory).entry_versions.back()) names.emplace(number, name);
    std::string buffer(size, '\0');
    std::size_t used = 0;
    for (auto next = names.upper_bound(offset); next != names.end(); ++next) {
      const fuse_entry_param entry = describe_inode(request, next->first);
      const std::size_t needed =
          fuse_add_direntry(request, &buffer[used], size - used, next->second.c_str(), &entry.attr, next->first);
      if (needed > size - used) break;
      used += needed;
    }
    fuse_reply_buf(request, buffer.data(), used);
  }

  static void get_usage(fuse_req_t request, fuse_ino_t) {
    constexpr fsblkcnt_t kBlockCount = 1 << 22;
    const struct statvfs usage = {
        .f_bsize = 4096, .f_frsize = 4096, .f_blocks = kBlockCount, .f_bfree = kBlockCount, .f_bavail = kBlockCount};
    fuse_reply_statfs(request, &usage);
  }

  static void allocate_space(fuse_req_t request, fuse_ino_t number, int mode, off_t offset, off_t length,
                             fuse_file_info*) {
    CrashInode& inode = get_inode(request, number);
    if (mode == 0) inode.resize_data(std::max<std::uint64_t>(inode.data.size(), offset + length));
    fuse_reply_err(request, mode == 0 ? 0 : EOPNOTSUPP);
  }
};

CrashFileSystem::CrashFileSystem(std::uint64_t seed) : random_(seed) { inodes_[FUSE_ROOT_ID].is_directory = true; }

void CrashFileSystem::mount(const std::filesystem::path& path, Policy policy) {
  static constexpr fuse_lowlevel_ops kOperations{.lookup = Handlers::look_up_name,
                                                 .getattr = Handlers::get_attributes,
                                                 .setattr = Handlers::set_attributes,
                                                 .mknod = Handlers::create_file,
                                                 .mkdir = Handlers::create_directory,
                                                 .unlink = Handlers::remove_entry,
                                                 .rmdir = Handlers::remove_entry,
                                                 .rename = Handlers::rename_entry,
                                                 .open = Handlers::open_file,
                                                 .read = Handlers::read_file,
                                                 .write = Handlers::write_file,
                                                 .fsync = Handlers::sync_inode,
                                                 .readdir = Handlers::read_directory,
                                                 .fsyncdir = Handlers::sync_inode,
                                                 .statfs = Handlers::get_usage,
                                                 .fallocate = Handlers::allocate_space};
  policy_ = std::move(policy);
  is_failed_ = false;
  fuse_args arguments{};
  fuse_opt_add_arg(&arguments, "crash_file_system");
  session_ = fuse_session_new(&arguments, &kOperations, sizeof kOperations, this);
  fuse_opt_free_args(&arguments);
  if (session_ == nullptr || fuse_session_mount(session_, path.c_str()) != 0) {
    throw std::runtime_error("cannot mount FUSE at " + path.string());
  }
  // A request can be withdrawn between poll and read, when its process is killed.
  ::fcntl(fuse_session_fd(session_), F_SETFL, O_NONBLOCK);
}

void CrashFileSystem::unmount() {
  if (session_ == nullptr) return;
  fail_requests();
  complete_requests(Clock::time_point::max());
  fuse_session_unmount(session_);
  fuse_session_destroy(std::exchange(session_, nullptr));
}

void CrashFileSystem::serve_requests() {
  pollfd descriptor{.fd = fuse_session_fd(session_), .events = POLLIN};
  const timespec timeout{.tv_nsec = completions_.empty() ? 1'000'000 : 100'000};
  if (::ppoll(&descriptor, 1, &timeout, nullptr) > 0) {
    static fuse_buf buffer;  // libfuse allocates its memory once.
    if (fuse_session_receive_buf(session_, &buffer) > 0) fuse_session_process_buf(session_, &buffer);
  }
  complete_requests(Clock::now());
}

void CrashFileSystem::lose_power(KeptState kept) {
  for (auto& [number, inode] : inodes_) inode.lose_unsynced_state(random_, kept);

  std::map<std::uint64_t, CrashInode> reachable;
  for (std::vector<std::uint64_t> pending{FUSE_ROOT_ID}; !pending.empty();) {
    const CrashInode& inode = reachable.insert(inodes_.extract(pending.back())).position->second;
    pending.pop_back();
    for (const auto& [name, number] : inode.entry_versions.back()) {
      inodes_.at(number).name = name;
      pending.push_back(number);
    }
  }
  inodes_ = std::move(reachable);
}

void CrashFileSystem::schedule_request(const Request& request, std::function<void(Response)> complete) {
  const Response response = is_failed_ ? Response() : policy_(request);
  completions_.emplace(Clock::now() + response.delay, [this, response, complete = std::move(complete)] {
    complete(is_failed_ ? Response{EIO} : response);
  });
}

void CrashFileSystem::complete_requests(Clock::time_point limit) {
  while (!completions_.empty() && completions_.begin()->first <= limit) {
    completions_.extract(completions_.begin()).mapped()();
  }
}

}  // namespace fhv
