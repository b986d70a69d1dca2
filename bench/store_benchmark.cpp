// Measures one store on one event loop, without network or replication. Prints one line per job.
// Usage: store_benchmark DIRECTORY JOB...    DIRECTORY must not exist, and is removed afterwards.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "io/event_loop.h"
#include "store/cached_reads.h"
#include "store/disk_store.h"
#include "store/snapshots.h"

namespace fhv {
namespace {

constexpr std::uint64_t kVolumeCount = 4;
constexpr std::uint64_t kVolumeSize = kGiB;
constexpr std::uint64_t kBlockSize = 4 * kKiB;
constexpr std::uint64_t kDeduplicationKeyCount = 32;
constexpr std::uint64_t kWritesPerSnapshot = kVolumeCount * kVolumeSize / kBlockSize / 400;
constexpr VolumeId kMovedVolume{98};
constexpr VolumeId kNeighborVolume{99};
constexpr VolumeId kKeyVolume{100};
// Has one short extent per block, so that a large index needs little data.
constexpr VolumeId kAgedVolume{101};
constexpr std::uint64_t kAgedExtentSize = 16;
constexpr std::uint64_t kAgedBatchCount = 1000;

double get_cpu_seconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

// Returns the number that follows `name` in a file of /proc/self.
std::uint64_t read_process_figure(const std::string& file, std::string_view name) {
  std::ifstream input("/proc/self/" + file);
  std::uint64_t value = 0;
  for (std::string word; input >> word;) {
    if (word == name) input >> value;
  }
  return value;
}

Duration get_percentile(std::vector<Duration>& samples, double fraction) {
  const auto position = samples.begin() + static_cast<std::ptrdiff_t>(fraction * (samples.size() - 1));
  std::ranges::nth_element(samples, position);
  return *position;
}

class Benchmark {
 public:
  // Makes one request and yields its size in bytes.
  using Request = Task<std::uint64_t> (Benchmark::*)();

  Benchmark(std::filesystem::path directory, Duration job_time) : options_{std::move(directory)}, job_time_(job_time) {
    for (char& byte : std::span(payload_.mutable_data(), payload_.size())) byte = static_cast<char>(random_());
    reopen_store();
  }

  void reopen_store() {
    store_.reset();
    const Instant start = get_time();
    store_ = open_disk_store(options_).value();
    fmt::print("{:<16} {} ms, {} MiB resident, {} threads\n", "open", (get_time() - start) / 1ms,
               read_process_figure("status", "VmRSS:") / kKiB, read_process_figure("status", "Threads:"));
  }

  Task<std::uint64_t> evict_committed_index() {
    co_await store_->take_checkpoint();
    co_return co_await evict_index();
  }

  // Removes the index from the kernel's page cache. A `reopen` then replays the log as after a power loss.
  Task<std::uint64_t> evict_index() {
    std::uint64_t size = 0;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory / "index")) {
      const int descriptor = ::open(entry.path().c_str(), O_RDONLY);
      if (descriptor < 0) continue;  // A compaction has deleted it.
      size += ::lseek(descriptor, 0, SEEK_END);
      ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
      ::close(descriptor);
    }
    fmt::print("{:<16} {} KiB\n", "index", size / kKiB);
    co_return 0;
  }

  // Keeps `depth` requests in flight until the job's time is over or `max_count` have started.
  Task<> measure(std::string_view name, Request request, int depth, std::uint64_t max_count) {
    latencies_.clear();
    byte_count_ = 0;
    remaining_count_ = max_count;
    const Instant start = get_time();
    deadline_ = max_count == kUnlimited ? start + job_time_ : Instant::max();
    const double loop_cpu = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID),
                 all_cpu = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
    const std::uint64_t written = read_process_figure("io", "write_bytes:");
    TaskScope clients, monitor;
    std::vector<Duration> delays{{}};
    monitor.spawn(measure_loop_delays(delays));
    std::array<std::vector<Duration>, 2> neighbor_latencies;
    if (has_neighbor_) monitor.spawn(run_neighbor(neighbor_latencies));
    for (int client = 0; client < depth; ++client) clients.spawn(run_client(request));
    co_await clients.join();
    co_await store_->sync();
    const double seconds = std::chrono::duration<double>(get_time() - start).count();
    const auto count = static_cast<double>(latencies_.size());
    fmt::print(
        "{:<16} {:8.0f}/s {:6.0f} MiB/s  us p50 {:5} p99 {:6} p99.9 {:6} max {:6}  CPU us loop {:6.1f} all {:6.1f}  "
        "written/byte {:.2f}  RSS {} MiB  timer delay us p99 {} max {}\n",
        name, count / seconds, byte_count_ / seconds / kMiB, get_percentile(latencies_, 0.5) / 1us,
        get_percentile(latencies_, 0.99) / 1us, get_percentile(latencies_, 0.999) / 1us,
        get_percentile(latencies_, 1) / 1us, (get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - loop_cpu) * 1e6 / count,
        (get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - all_cpu) * 1e6 / count,
        static_cast<double>(read_process_figure("io", "write_bytes:") - written) / (byte_count_ + 1),
        read_process_figure("status", "VmRSS:") / kKiB, get_percentile(delays, 0.99) / 1us,
        get_percentile(delays, 1) / 1us);
    if (auto& [reads, writes] = neighbor_latencies; !writes.empty()) {
      fmt::print("{:<16} us read p50 {} p99 {}  write p50 {} p99 {}\n", "  neighbor", get_percentile(reads, 0.5) / 1us,
                 get_percentile(reads, 0.99) / 1us, get_percentile(writes, 0.5) / 1us,
                 get_percentile(writes, 0.99) / 1us);
    }
    std::fflush(stdout);
  }

  Task<std::uint64_t> write_small_extent() { return write_extent(draw_volume(), draw_offset(), kBlockSize); }

  Task<std::uint64_t> write_large_extent() {
    const std::uint64_t index = sequential_count_++;
    return write_extent(VolumeId{1 + index % kVolumeCount}, index / kVolumeCount * kMiB % kVolumeSize, kMiB);
  }

  Task<std::uint64_t> read_small_extent() {
    co_return (co_await store_->read_extent(draw_volume(), {0, draw_offset(), kBlockSize})).value().size();
  }

  // Like write_small_extent. With `kHasSnapshots`, every volume gets a snapshot after each 0.25% of its size.
  template <bool kHasSnapshots>
  Task<std::uint64_t> write_history() {
    if (kHasSnapshots && remaining_count_ % kWritesPerSnapshot == 0) co_await add_snapshots();
    co_return co_await write_small_extent();
  }

  Task<std::uint64_t> add_snapshots() {
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
      std::vector<Sequence> snapshots = store_->get_copy(volume).snapshots.sequences;
      snapshots.push_back(store_->get_copy(volume).get_last_sequence() + 1);
      co_await commit(volume, make_snapshot_set_operation(snapshots));
    }
    co_return 0;
  }

  Task<std::uint64_t> read_snapshot_extent() {
    const VolumeId volume = draw_volume();
    const std::vector<Sequence>& snapshots = store_->get_copy(volume).snapshots.sequences;
    const ContentView view{volume, snapshots[random_() % snapshots.size()]};
    co_return (co_await store_->read_extent(view, {0, draw_offset(), kBlockSize})).value().size();
  }

  // Lasts until the layers are gone.
  Task<std::uint64_t> delete_snapshots() {
    std::uint64_t size = 0;
    for (VolumeId volume{1}; volume.value <= kVolumeCount; ++volume.value) {
      size += store_->get_copy(volume).snapshot_bytes;
      co_await commit(volume, make_snapshot_set_operation({}));
      while (store_->get_copy(volume).is_merging_layers) co_await sleep_for(1ms);
    }
    co_return size;
  }

  Task<std::uint64_t> fill_first_volume() { return write_extent(VolumeId{1}, remaining_count_ * kMiB, kMiB); }

  // Overwrites 4 to 16 KiB of the first volume at random.
  Task<std::uint64_t> scatter_extent() {
    return write_extent(VolumeId{1}, std::min(draw_offset(), kVolumeSize - 4 * kBlockSize),
                        (1 + random_() % 4) * kBlockSize);
  }

  // Each reads the next MiB of a volume as a move's source does.
  Task<std::uint64_t> read_changes() { co_return get_total_size((co_await read_chunk(VolumeId{1})).payload); }
  Task<std::uint64_t> read_moved_changes() { co_return get_total_size((co_await read_chunk(kMovedVolume)).payload); }

  // Does the work of both ends of a move for the next MiB of the first volume.
  Task<std::uint64_t> move_chunk() {
    PackedChanges chunk = co_await read_chunk(VolumeId{1});
    const std::uint64_t size = get_total_size(chunk.payload);
    (co_await store_->merge_packed_changes(kMovedVolume, std::move(chunk), IoClass::drain)).value();
    co_return size;
  }

  // The later jobs report the latency of a light tenant.
  Task<std::uint64_t> add_neighbor() {
    has_neighbor_ = true;
    co_return 0;
  }

  Task<std::uint64_t> wait_idle() {
    co_await sleep_for(1ms);
    co_return 0;
  }

  Task<std::uint64_t> merge_extent() {
    constexpr std::uint64_t kSize = 256 * kKiB;
    std::vector<Change> changes{{1, make_write(sequential_count_++ * kSize % kVolumeSize, kSize)}};
    co_await store_->merge(VolumeId{kVolumeCount + 1}, std::move(changes));
    co_return kSize;
  }

  // Overwrites the next block of the first volume.
  Task<std::uint64_t> fragment_volume() { return write_extent(VolumeId{1}, remaining_count_ * kBlockSize, kBlockSize); }

  // The first request punches the first volume. The others write to the second, and show how long that delays them.
  Task<std::uint64_t> punch_volume() {
    if (!latencies_.empty()) co_return co_await write_extent(VolumeId{2}, draw_offset(), kBlockSize);
    co_await commit(VolumeId{1}, {.type = Operation::Type::punch_extent, .length = kMaxObjectSize});
    co_return 0;
  }

  // Adds kAgedBatchCount extents, whose stamps and order of positions are random.
  Task<std::uint64_t> merge_aged_extents() {
    std::vector<Change> changes;
    changes.reserve(kAgedBatchCount);
    for (std::uint64_t index = 0; index < kAgedBatchCount; ++index) {
      changes.push_back({1 + random_() % (1U << 30), make_write(aged_count_++ * kBlockSize, kAgedExtentSize)});
    }
    std::ranges::shuffle(changes, random_);
    if (store_->get_copy(kAgedVolume).applied == 0) store_->skip_to(kAgedVolume, 1U << 30);
    co_await store_->merge(kAgedVolume, std::move(changes));
    co_return kAgedBatchCount* kAgedExtentSize;
  }

  // Plans the transfer of the next kAgedBatchCount extents.
  Task<std::uint64_t> split_aged_changes() {
    const std::uint64_t offset = sequential_count_++ * kAgedBatchCount % aged_count_ * kBlockSize;
    const ChangeRange range{.start = {Address::Space::extents, {}, 0, offset},
                            .end = {Address::Space::extents, {}, 0, offset + kAgedBatchCount * kBlockSize}};
    co_await sleep_for(0s);
    const auto split = [&] { return store_->split_changes(kAgedVolume, range, kMiB, 1); };
    co_return (co_await run_cached_read(*store_, split)).value().front().byte_count;
  }

  Task<std::uint64_t> read_aged_extent() {
    const ExtentRange range{0, random_() % aged_count_ * kBlockSize, kAgedExtentSize};
    const auto read = co_await run_cached_read(*store_, [&] { return store_->read_extent(kAgedVolume, range); });
    co_return (co_await read).value().size();
  }

  Task<std::uint64_t> write_aged_extent() {
    return write_extent(kAgedVolume, random_() % aged_count_ * kBlockSize, kBlockSize);
  }

  // Adds 1,000 consecutive keys, as the destination of a move does.
  Task<std::uint64_t> merge_keys() {
    std::vector<Change> changes;
    std::uint64_t size = 0;
    for (int count = 0; count < 1000; ++count) {
      changes.push_back({1, {.key = fmt::format("objects/{:016x}", merged_key_count_++), .data = draw_payload(200)}});
      size += get_payload_size(changes.back().operation);
    }
    co_await store_->merge(kKeyVolume, std::move(changes));
    co_await sleep_for(0s);
    co_return size;
  }

  // Reads the next 1,000 of those, as its source does.
  Task<std::uint64_t> read_key_changes() {
    const std::uint64_t first = sequential_count_++ * 1000 % merged_key_count_;
    const ChangeRange range{.start = {.key = fmt::format("objects/{:016x}", first)},
                            .end = {.key = fmt::format("objects/{:016x}", first + 1000)}};
    co_await sleep_for(0s);
    const auto read = co_await run_cached_read(*store_, [&] { return store_->read_changes(kKeyVolume, range, kMiB); });
    const ChangeBatch batch = (co_await read).value();
    std::uint64_t size = 0;
    for (const Change& change : batch.changes) size += get_payload_size(change.operation);
    co_return size;
  }

  Task<std::uint64_t> put_small_key() { return put_key(100); }
  Task<std::uint64_t> put_large_key() { return put_key(kBlockSize); }

  Task<std::uint64_t> delete_key() {
    co_await commit(kKeyVolume, {.type = Operation::Type::delete_key, .key = make_key(first_key_++)});
    co_return make_key(0).size();
  }

  Task<std::uint64_t> get_key() {
    if (remaining_count_ % 256 == 0) co_await sleep_for(0s);
    co_return store_->get_value(kKeyVolume, draw_key()).value().value().size();
  }

  Task<std::uint64_t> scan_keys() {
    co_await sleep_for(0s);
    co_return store_->scan_keys(kKeyVolume, draw_key(), "\xff", 1000).value().size();
  }

  // Finds the last 1,000 mutations' changes, as a resynchronization does.
  Task<std::uint64_t> read_recent_changes() {
    ChangeRange range{.after = store_->get_copy(kKeyVolume).applied - 1000};
    while (range.start < range.end) range.start = (co_await store_->read_changes(kKeyVolume, range, kMiB)).value().next;
    co_return 0;
  }

  static constexpr std::uint64_t kUnlimited = ~0ULL;

 private:
  // Shows how long the event loop keeps a neighbor waiting.
  static Task<> measure_loop_delays(std::vector<Duration>& delays) {
    for (;;) {
      const Instant due = get_time() + 1ms;
      co_await sleep_until(due);
      delays.push_back(get_time() - due);
    }
  }

  // A tenant that alternates between reads and writes of 4 KiB, one at a time.
  Task<> run_neighbor(std::array<std::vector<Duration>, 2>& latencies) {
    co_await write_extent(kNeighborVolume, 0, kMiB);
    for (std::size_t count = 0;; ++count) {
      const Instant start = get_time();
      if (count % 2 == 0) {
        co_await store_->read_extent(kNeighborVolume, {0, draw_offset() % kMiB, kBlockSize});
      } else {
        co_await write_extent(kNeighborVolume, draw_offset() % kMiB, kBlockSize);
      }
      latencies[count % 2].push_back(get_time() - start);
      co_await sleep_for(500us);
    }
  }

  Task<PackedChanges> read_chunk(VolumeId volume) {
    const std::uint64_t offset = sequential_count_++ * kMiB % kVolumeSize;
    const ChangeRange range{.start = {Address::Space::extents, {}, 0, offset},
                            .end = {Address::Space::extents, {}, 0, offset + kMiB}};
    co_return (co_await store_->read_packed_changes(volume, range, kMiB, IoClass::drain)).value();
  }

  Task<> run_client(Request request) {
    for (Instant start = get_time(); start < deadline_ && remaining_count_ > 0;) {
      --remaining_count_;
      const std::uint64_t size = co_await (this->*request)();
      Scheduler::get_current().record_foreground_message(MessageEvent::reply_sent);
      byte_count_ += size;
      const Instant end = get_time();
      latencies_.push_back(end - std::exchange(start, end));
    }
  }

  // Adds the deduplication key that the replication layer puts into every mutation.
  Task<> commit(VolumeId volume, Operation operation) {
    const Sequence sequence = store_->get_copy(volume).get_last_sequence() + 1;
    Mutation mutation{sequence, {std::move(operation), {.data = payload_.slice(0, 32)}}};
    mutation.operations.back().key = {'\0', static_cast<char>(sequence % kDeduplicationKeyCount)};
    store_->append(volume, std::move(mutation));
    const Future<Done> synced = store_->sync();
    co_await store_->prefetch_tail(volume);
    co_await synced;
    store_->apply(volume, sequence);
  }

  Task<std::uint64_t> write_extent(VolumeId volume, std::uint64_t offset, std::uint64_t size) {
    co_await commit(volume, make_write(offset, size));
    co_return size;
  }

  Task<std::uint64_t> put_key(std::uint64_t size) {
    co_await commit(kKeyVolume, {.key = make_key(key_count_++), .data = draw_payload(size)});
    co_return size;
  }

  Operation make_write(std::uint64_t offset, std::uint64_t size) {
    return {.type = Operation::Type::write_extent, .offset = offset, .data = draw_payload(size)};
  }
  // Consecutive indexes give keys that are far apart.
  static std::string make_key(std::uint64_t index) {
    return fmt::format("objects/{:016x}", index * 0x9e3779b97f4a7c15);
  }
  std::string draw_key() { return make_key(first_key_ + random_() % (key_count_ - first_key_)); }
  Bytes draw_payload(std::uint64_t size) { return payload_.slice(random_() % (payload_.size() - size), size); }
  VolumeId draw_volume() { return VolumeId{1 + random_() % kVolumeCount}; }
  std::uint64_t draw_offset() { return random_() % (kVolumeSize / kBlockSize) * kBlockSize; }

  DiskStoreOptions options_;
  Duration job_time_;
  std::unique_ptr<Store> store_;
  std::mt19937_64 random_{1};
  Bytes payload_ = Bytes::allocate(2 * kMiB);
  std::uint64_t sequential_count_ = 0;
  std::uint64_t aged_count_ = 0;
  std::uint64_t merged_key_count_ = 0;
  std::uint64_t first_key_ = 0;
  std::uint64_t key_count_ = 0;
  bool has_neighbor_ = false;
  Instant deadline_;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t byte_count_ = 0;
  std::vector<Duration> latencies_;
};

struct Job {
  std::string_view name;
  Benchmark::Request request;
  int depth = 1;
  std::uint64_t max_count = Benchmark::kUnlimited;
};

// A job uses what the earlier ones stored: reads need `fill`, the jobs on keys a `put` or `merge_keys`, and those on
// aged extents an `age`.
constexpr Job kJobs[] = {
    {"write_4k_d1", &Benchmark::write_small_extent},
    {"write_4k_d32", &Benchmark::write_small_extent, 32},
    {"write_4k_d128", &Benchmark::write_small_extent, 128},
    {"fill", &Benchmark::write_large_extent, 8, kVolumeCount* kVolumeSize / kMiB},
    {"write_1m_d8", &Benchmark::write_large_extent, 8},
    {"read_4k_d1", &Benchmark::read_small_extent},
    {"read_4k_d32", &Benchmark::read_small_extent, 32},
    {"history", &Benchmark::write_history<false>, 128, 100 * kWritesPerSnapshot},
    {"history_100_snapshots", &Benchmark::write_history<true>, 128, 100 * kWritesPerSnapshot},
    {"write_4k_200k", &Benchmark::write_small_extent, 128, 200'000},
    {"add_snapshots", &Benchmark::add_snapshots, 1, 1},
    {"read_snapshot_d32", &Benchmark::read_snapshot_extent, 32},
    {"delete_snapshots", &Benchmark::delete_snapshots, 1, 1},
    {"fill_first", &Benchmark::fill_first_volume, 8, kVolumeSize / kMiB},
    {"scatter", &Benchmark::scatter_extent, 128, kVolumeSize * 23 / 10 / (10 * kKiB)},  // Reaches 90% of the blocks.
    {"read_changes", &Benchmark::read_changes, 8, kVolumeSize / kMiB},
    {"move", &Benchmark::move_chunk, 16, kVolumeSize / kMiB},
    {"read_moved", &Benchmark::read_moved_changes, 8, kVolumeSize / kMiB},
    {"neighbor", &Benchmark::add_neighbor, 1, 1},
    {"idle", &Benchmark::wait_idle},
    {"merge_256k", &Benchmark::merge_extent, 32},
    {"fragment", &Benchmark::fragment_volume, 128, kVolumeSize / kBlockSize},
    {"punch", &Benchmark::punch_volume, 1, 2000},
    {"put_100k", &Benchmark::put_small_key, 64, 100'000},
    {"put_3m", &Benchmark::put_small_key, 256, 3'000'000},
    {"put_4k_values", &Benchmark::put_large_key, 64},
    {"delete_2m", &Benchmark::delete_key, 256, 2'000'000},
    {"get", &Benchmark::get_key, 1, 200'000},
    {"scan_1000", &Benchmark::scan_keys, 1, 1000},
    {"recent_changes", &Benchmark::read_recent_changes, 1, 3},
    {"age_10m", &Benchmark::merge_aged_extents, 64, 10'000'000 / kAgedBatchCount},
    {"age_100m", &Benchmark::merge_aged_extents, 64, 100'000'000 / kAgedBatchCount},
    {"split_aged", &Benchmark::split_aged_changes},
    {"read_aged_d32", &Benchmark::read_aged_extent, 32},
    {"write_aged_d128", &Benchmark::write_aged_extent, 128},
    {"merge_keys_5m", &Benchmark::merge_keys, 4, 5000},
    {"read_key_changes", &Benchmark::read_key_changes},
    {"write_aged_30k", &Benchmark::write_aged_extent, 128, 30'000},
    {"evict_index", &Benchmark::evict_committed_index, 1, 1},
    {"evict_before_replay", &Benchmark::evict_index, 1, 1},
    {"reopen", nullptr},
};

}  // namespace
}  // namespace fhv

int main(int argument_count, char** arguments) {
  using namespace fhv;
  std::vector<Job> jobs;
  for (const std::string_view name : std::span(arguments, argument_count).subspan(std::min(argument_count, 2))) {
    const Job* job = std::ranges::find(kJobs, name, &Job::name);
    if (job != std::end(kJobs)) jobs.push_back(*job);
  }
  if (jobs.empty() || std::ssize(jobs) != argument_count - 2 || std::filesystem::exists(arguments[1])) {
    fmt::print(stderr, "usage: [SECONDS_PER_JOB=5] store_benchmark NEW_DIRECTORY JOB...\njobs:");
    for (const Job& job : kJobs) fmt::print(stderr, " {}", job.name);
    fmt::print(stderr, "\n");
    return 2;
  }
  const char* seconds = std::getenv("SECONDS_PER_JOB");
  {
    EventLoop loop;
    Benchmark benchmark(arguments[1], std::chrono::seconds(seconds == nullptr ? 5 : std::max(1, std::atoi(seconds))));
    for (const Job& job : jobs) {
      job.request == nullptr ? benchmark.reopen_store()
                             : loop.run(benchmark.measure(job.name, job.request, job.depth, job.max_count));
    }
  }
  std::filesystem::remove_all(arguments[1]);
}
