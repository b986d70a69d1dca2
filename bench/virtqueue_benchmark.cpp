// A closed-loop load of random 4 KiB requests on one queue of a vhost-user-blk device. bench/vhost runs it.
// Usage: virtqueue_benchmark SOCKET read|write DEPTH SECONDS SIZE_MIB. Prints one JSON object.

#include <linux/virtio_blk.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <random>

#include "base/log.h"
#include "gateway/vhost/control_channel.h"
#include "io/socket_address.h"

namespace fhv::vhost {
namespace {

constexpr std::size_t kBlockSize = 4096, kMaxDepth = 64;
constexpr std::uint32_t kRingSize = 256;
constexpr std::uint16_t kHasNext = 1, kIsWritable = 2;

using Clock = std::chrono::steady_clock;
using Block = std::array<std::uint64_t, kBlockSize / sizeof(std::uint64_t)>;

struct Descriptor {
  const void* address;
  std::uint32_t length;
  std::uint16_t flags, next_index;
};
struct UsedEntry {
  std::uint32_t head, length;
};
template <typename Entry>
struct alignas(kBlockSize) Ring {
  std::atomic<std::uint16_t> flags, index;
  std::array<Entry, kRingSize> entries;
};
// Guest addresses equal this process's addresses. Each slot has three descriptors.
struct Memory {
  std::array<Block, kMaxDepth> blocks;
  std::array<Descriptor, kRingSize> descriptors;
  Ring<std::uint16_t> available;
  Ring<UsedEntry> used;
  std::array<virtio_blk_outhdr, kMaxDepth> headers;
  std::array<std::uint8_t, kMaxDepth> statuses;
};

class FrontEnd {
 public:
  FrontEnd(const std::string& path, bool is_write) {
    const SocketAddress address = resolve_address("unix:" + path, false).value().front();
    FHV_CHECK(::connect(socket_.get(), address.get_pointer(), address.length) == 0);
    const UniqueDescriptor file(::memfd_create("guest", 0));
    FHV_CHECK(::ftruncate(file.get(), sizeof(Memory)) == 0);
    memory_ = static_cast<Memory*>(::mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
    for (std::uint16_t slot = 0, index = 0; slot < kMaxDepth; ++slot, index += 3) {
      memory_->headers[slot].type = is_write ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN;
      std::ranges::generate(memory_->blocks[slot], std::mt19937_64(slot));
      const std::uint16_t data_flags = kHasNext | (is_write ? 0 : kIsWritable);
      memory_->descriptors[index] = {&memory_->headers[slot], sizeof(virtio_blk_outhdr), kHasNext,
                                     static_cast<std::uint16_t>(index + 1)};
      memory_->descriptors[index + 1] = {&memory_->blocks[slot], kBlockSize, data_flags,
                                         static_cast<std::uint16_t>(index + 2)};
      memory_->descriptors[index + 2] = {&memory_->statuses[slot], 1, kIsWritable, 0};
    }
    const auto get_address = [](const void* pointer) { return reinterpret_cast<std::uint64_t>(pointer); };
    using enum MessageType;
    send_request(set_owner, {});
    send_request(set_features, {1ULL << VIRTIO_F_VERSION_1});
    send_request(set_memory_table, {1, get_address(memory_), sizeof(Memory), get_address(memory_), 0}, file.get());
    send_request(set_queue_size, {std::uint64_t{kRingSize} << 32});
    send_request(set_queue_base, {0});
    send_request(set_queue_addresses, {0, get_address(&memory_->descriptors), get_address(&memory_->used),
                                       get_address(&memory_->available), 0});
    send_request(set_queue_call, {0}, call_.get());
    send_request(set_queue_kick, {0}, kick_.get());
  }

  void add_request(std::size_t slot, std::uint64_t block_index) {
    memory_->headers[slot].sector = block_index * (kBlockSize / 512);
    memory_->available.entries[available_index_++ % kRingSize] = 3 * slot;
  }

  // Submits the added requests, and returns the slots of at least one completion.
  std::vector<std::size_t> exchange_requests() {
    if (memory_->available.index.exchange(available_index_) != available_index_) ::eventfd_write(kick_.get(), 1);
    for (eventfd_t value = 0; memory_->used.index == used_index_;) {
      pollfd entry{call_.get(), POLLIN, 0};  // The back end makes the eventfd non-blocking.
      FHV_CHECK(::poll(&entry, 1, -1) == 1 && ::eventfd_read(call_.get(), &value) == 0);
    }
    std::vector<std::size_t> slots;
    while (memory_->used.index != used_index_) {
      slots.push_back(memory_->used.entries[used_index_++ % kRingSize].head / 3);
      FHV_CHECK(memory_->statuses[slots.back()] == VIRTIO_BLK_S_OK);
    }
    return slots;
  }

 private:
  void send_request(MessageType type, const std::vector<std::uint64_t>& words, int descriptor = -1) {
    ControlReply body{.descriptor = UniqueDescriptor(descriptor < 0 ? -1 : ::dup(descriptor))};
    for (const std::uint64_t word : words) body.payload += make_reply(word).payload;
    FHV_CHECK(send_message(socket_.get(), std::to_underlying(type), /*is_reply=*/false, body).has_value());
  }

  const UniqueDescriptor socket_{::socket(AF_UNIX, SOCK_STREAM, 0)};
  const UniqueDescriptor kick_{::eventfd(0, 0)}, call_{::eventfd(0, 0)};
  Memory* memory_;
  std::uint16_t available_index_ = 0, used_index_ = 0;
};

void measure_requests(FrontEnd& front_end, std::size_t depth, Duration duration, std::uint64_t block_count) {
  std::mt19937_64 generator(std::random_device{}());
  std::vector<Clock::time_point> send_times(depth);
  std::vector<Duration> latencies;
  const auto start_request = [&](std::size_t slot) {
    send_times[slot] = Clock::now();
    front_end.add_request(slot, generator() % block_count);
  };
  const Clock::time_point start_time = Clock::now();
  for (std::size_t slot = 0; slot < depth; ++slot) start_request(slot);
  for (std::size_t pending_count = depth; pending_count > 0;) {
    const std::vector<std::size_t> slots = front_end.exchange_requests();
    const Clock::time_point now = Clock::now();
    for (const std::size_t slot : slots) {
      latencies.push_back(now - send_times[slot]);
      now < start_time + duration ? start_request(slot) : void(--pending_count);
    }
  }
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  std::ranges::sort(latencies);
  fmt::print("{{\"iops\": {:.0f}, \"p50_us\": {}, \"p99_us\": {}}}\n", latencies.size() / seconds,
             latencies[latencies.size() / 2] / 1us, latencies[latencies.size() * 99 / 100] / 1us);
}

}  // namespace
}  // namespace fhv::vhost

int main(int argument_count, char** values) {
  using namespace fhv::vhost;
  const std::vector<std::string> arguments(values, values + argument_count);
  FHV_CHECK(arguments.size() == 6);
  const std::size_t depth = std::stoul(arguments[3]);
  FHV_CHECK(depth > 0 && depth <= kMaxDepth);
  FrontEnd front_end(arguments[1], arguments[2] == "write");
  measure_requests(front_end, depth, std::chrono::milliseconds(std::lround(std::stod(arguments[4]) * 1000)),
                   (std::stoul(arguments[5]) << 20) / kBlockSize);
}
