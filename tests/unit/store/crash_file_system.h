#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <vector>

struct fuse_req;
struct fuse_session;

namespace fhv {

// What a power loss keeps of the unsynced state.
enum class KeptState : std::uint8_t {
  random,  // A random subset of the sectors, a random size, and a random prefix of a directory's changes.
  nothing,
  first_sector,  // Of each file, with the sizes and the directories' changes.
};

// A file or directory with the weakest durability that the store may assume. A sync of a file persists only its data,
// and a sync of a directory only its entries.
struct CrashInode {
  using Entries = std::map<std::string, std::uint64_t>;

  void write_data(std::uint64_t offset, std::string_view bytes);
  void resize_data(std::uint64_t size);
  // Persists the sectors that intersect the range, as a write with O_DSYNC does.
  void sync_range(std::uint64_t offset, std::uint64_t length);
  void sync_all();
  void lose_unsynced_state(std::mt19937_64& random, KeptState kept = KeptState::random);

  bool is_directory = false;
  std::string name;
  std::string data, durable_data;
  std::set<std::uint64_t> dirty_sectors;
  std::map<std::uint64_t, std::uint64_t> block_writes;  // The number of the last write to each 4 KiB block.
  std::map<std::uint64_t, int> unreadable_blocks;       // The errno of each, until it is written.
  std::vector<Entries> entry_versions{1};               // The first is durable, and the last is visible.
};

// An in-memory FUSE file system that injects errors and power loss. The process that uses it must be another one.
class CrashFileSystem {
 public:
  struct Request {
    enum class Kind : std::uint8_t { write, sync, create, rename, unlink };
    Kind kind = Kind::write;
    std::string_view name;               // Of the file or directory, without a path.
    std::size_t dirty_sector_count = 0;  // For a sync.
  };
  struct Response {
    int error_number = 0;
    // Until the reply, a sync has no effect, so later requests can become durable first.
    std::chrono::microseconds delay{};
    bool is_short = false;  // A write of several blocks takes only the first.
  };
  using Policy = std::function<Response(const Request&)>;
  // Returns the errno of a read of the file `name`, or 0.
  using ReadPolicy = std::function<int(std::string_view name, std::uint64_t offset, std::uint64_t size)>;
  static constexpr std::uint64_t kBlockSize = 4096;

  explicit CrashFileSystem(std::uint64_t seed);
  ~CrashFileSystem() { unmount(); }

  // `policy` is called for each request that changes state. Throws on failure.
  void mount(const std::filesystem::path& path, Policy policy);
  void unmount();
  void set_read_policy(ReadPolicy policy) { read_policy_ = std::move(policy); }
  // `policy` returns the errno of an open of the file `name`, or 0.
  void set_open_policy(std::function<int(std::string_view name)> policy) { open_policy_ = std::move(policy); }
  // A read without O_DIRECT then fails like all of its folios, as in a page cache.
  void set_folio_size(std::uint64_t size) { folio_size_ = size; }
  std::uint64_t get_write_count() const { return write_count_; }
  // By number. They include deleted files until the next power loss.
  std::map<std::uint64_t, CrashInode>& get_inodes() { return inodes_; }
  // Serves requests for up to a millisecond.
  void serve_requests();
  // From now until unmount, no request succeeds and nothing more becomes durable.
  void fail_requests() { is_failed_ = true; }
  // Precondition: it is not mounted.
  void lose_power(KeptState kept = KeptState::random);

 private:
  struct Handlers;
  using Clock = std::chrono::steady_clock;

  // Calls `complete` with the policy's response, after its delay.
  void schedule_request(const Request& request, std::function<void(Response)> complete);
  void complete_requests(Clock::time_point limit);

  std::mt19937_64 random_;
  std::map<std::uint64_t, CrashInode> inodes_;
  fuse_session* session_ = nullptr;
  Policy policy_;
  ReadPolicy read_policy_;
  std::function<int(std::string_view name)> open_policy_;
  std::uint64_t folio_size_ = 1;
  std::uint64_t write_count_ = 0;
  std::multimap<Clock::time_point, std::function<void()>> completions_;
  bool is_failed_ = false;
};

}  // namespace fhv
