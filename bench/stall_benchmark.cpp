// Measures the longest step of a store's event loop while it drops a copy of COUNT segments, or discards a disk of
// COUNT extents. Every other volume of the node waits for such a step.
// Usage: stall_benchmark DIRECTORY drop|discard COUNT    DIRECTORY must not exist, and is removed afterwards.

#include "io/event_loop.h"
#include "store/disk_store.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

constexpr VolumeId kVolume{1}, kNeighbour{2};
constexpr std::uint64_t kSmallSegmentSize = 256 * kKiB;
constexpr std::uint64_t kBlockSize = 4 * kKiB;

Duration get_thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

class Benchmark {
 public:
  Benchmark(const fs::path& directory, std::uint64_t segment_bytes)
      : segment_directory_(directory / "segments"),
        store_(open_disk_store({.directory = directory, .segment_bytes = segment_bytes}).value()) {}

  // Nothing reads the data, so each segment file is emptied once it is complete.
  Task<> measure_drop(std::uint64_t segment_count) {
    const Bytes data = Bytes::allocate_zeroed(16 * kSmallSegmentSize);
    for (std::uint64_t index = 0, emptied_count = 0; index < segment_count; index += 16) {
      commit(kVolume, {{.type = Operation::Type::write_extent, .offset = index * kSmallSegmentSize, .data = data}});
      co_await store_->sync();
      for (; emptied_count < index; ++emptied_count) {
        fs::resize_file(segment_directory_ / fmt::format("{:09x}", emptied_count), 0);
      }
    }
    co_await sleep_for(3s);
    scope_.spawn(run_neighbour());
    store_->drop(kVolume);
    while (fs::exists(segment_directory_ / "000000000")) co_await sleep_for(10ms);
    print_result();
  }

  // The extents are short, since only their number matters.
  Task<> measure_discard(std::uint64_t extent_count) {
    const Bytes data = Bytes::allocate_zeroed(64);
    for (std::uint64_t index = 0; index < extent_count;) {
      std::vector<Operation> writes(1000, {.type = Operation::Type::write_extent, .data = data});
      for (Operation& write : writes) write.offset = index++ * kBlockSize;
      commit(kVolume, std::move(writes));
      co_await store_->sync();
    }
    co_await sleep_for(5s);
    scope_.spawn(run_neighbour());
    commit(kVolume, {{.type = Operation::Type::punch_extent, .length = kMaxObjectSize}});
    while (store_->get_copy(kVolume).is_punching) co_await sleep_for(10ms);
    co_await sleep_for(3s);
    print_result();
  }

 private:
  void commit(VolumeId volume, std::vector<Operation> operations) {
    const Sequence sequence = store_->get_copy(volume).applied + 1;
    store_->append(volume, {sequence, std::move(operations)});
    store_->apply(volume, sequence);
  }

  // The thread's CPU time excludes the delays that other programs cause.
  Task<> run_neighbour() {
    start_time_ = get_time();
    for (const Bytes data = Bytes::allocate_zeroed(kBlockSize);;) {
      const auto start = std::chrono::steady_clock::now();
      const Duration start_cpu = get_thread_time();
      commit(kNeighbour, {{.type = Operation::Type::write_extent, .data = data}});
      co_await store_->sync();
      co_await sleep_for(1ms);
      longest_time_ = std::max(longest_time_, std::chrono::steady_clock::now() - start - 1ms);
      longest_cpu_time_ = std::max(longest_cpu_time_, get_thread_time() - start_cpu);
    }
  }

  void print_result() {
    scope_.cancel();
    fmt::print("{} ms in all; a neighbour's longest write took {:.1f} ms, or {:.1f} ms of the event loop's CPU time\n",
               (get_time() - start_time_) / 1ms, longest_time_ / 1.0ms, longest_cpu_time_ / 1.0ms);
  }

  fs::path segment_directory_;
  std::unique_ptr<Store> store_;
  Instant start_time_;
  Duration longest_time_{};
  Duration longest_cpu_time_{};
  TaskScope scope_;
};

}  // namespace
}  // namespace fhv

int main(int argument_count, char** arguments) {
  using namespace fhv;
  const std::string_view job = argument_count == 4 ? arguments[2] : "";
  if ((job != "drop" && job != "discard") || std::atoll(arguments[3]) <= 0 || fs::exists(arguments[1])) {
    fmt::print(stderr, "usage: stall_benchmark NEW_DIRECTORY drop|discard COUNT\n");
    return 2;
  }
  {
    EventLoop loop;
    Benchmark benchmark(arguments[1], job == "drop" ? kSmallSegmentSize : 0);
    const std::uint64_t count = std::atoll(arguments[3]);
    loop.run(job == "drop" ? benchmark.measure_drop(count) : benchmark.measure_discard(count));
  }
  fs::remove_all(arguments[1]);
}
