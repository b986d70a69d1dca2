// Makes the input a guest's memory, and serves the requests that it holds.

#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "base/log.h"
#include "gateway/vhost/block_request.h"
#include "protocol/client_messages.h"

namespace fhv::vhost {
namespace {

// Small, so that a random address often lies in a region. The first two regions are adjacent.
constexpr std::uint64_t kRegionSize = 256;
constexpr std::array<std::uint64_t, 3> kRegionAddresses = {0, kRegionSize, ~std::uint64_t{0} - kRegionSize + 1};
constexpr QueueLayout kLayout{.size = 4, .descriptor_address = 0, .available_address = 64, .used_address = 80};
constexpr int kMaxRequestCount = 16;

// Each region ends at the end of a file of one page, so an access beyond it faults or reaches another mapping's page.
SharedMapping map_region(std::string_view content) {
  const auto file_size = static_cast<std::uint64_t>(::getpagesize());
  const UniqueDescriptor file(::memfd_create("region", MFD_CLOEXEC));
  FHV_CHECK(::ftruncate(file.get(), static_cast<off_t>(file_size)) == 0);
  SharedMapping mapping = SharedMapping::map_file(file.get(), file_size - kRegionSize, kRegionSize).value();
  std::ranges::copy(content.substr(0, kRegionSize), mapping.get_bytes().begin());
  return mapping;
}

void serve_chain(GuestMemory& memory, Virtqueue& queue, const DescriptorChain& chain) {
  const Result<BlockRequest> request = parse_request(memory, chain);
  Result<std::uint64_t> data_length = request ? Result<std::uint64_t>() : std::unexpected(request.error());
  if (request) {
    // The last part of the request.
    const std::uint64_t length = std::min<std::uint64_t>(request->length, kMiB), offset = request->length - length;
    if (request->type == BlockRequest::Type::write) std::ignore = copy_payload(memory, chain, offset, length);
    if (request->type == BlockRequest::Type::read || request->type == BlockRequest::Type::get_id) {
      const Status status = write_reply_data(memory, chain, offset, Bytes::allocate_zeroed(length).view());
      data_length = status ? Result<std::uint64_t>(request->length) : std::unexpected(status.error());
    }
  }
  std::uint64_t writable_size = 0;
  for (const GuestRange& range : chain.writable) writable_size += range.length;
  const std::uint32_t written_size = write_status(memory, chain, data_length);
  FHV_CHECK(written_size <= writable_size);
  queue.complete_chain(chain.head, written_size);
  queue.consume_notification();
}

void serve_memory(std::string_view input) {
  const auto take_input = [&](std::size_t size) {
    return std::exchange(input, input.substr(std::min(size, input.size()))).substr(0, size);
  };
  const bool uses_event_index = input.size() % 2 == 0;
  std::vector<MemoryRegion> regions;
  regions.reserve(kRegionAddresses.size());
  for (const std::uint64_t address : kRegionAddresses)
    regions.push_back({address, address, map_region(take_input(kRegionSize))});
  GuestMemory memory;
  memory.set_regions(std::move(regions));
  memory.set_dirty_log(map_region(""));
  memory.set_logging(true);
  Virtqueue queue(memory, kLayout, uses_event_index);
  if (!queue.start_queue()) return;
  for (int count = 0; count < kMaxRequestCount; ++count) {
    const Result<std::optional<DescriptorChain>> chain = queue.take_chain();
    if (!chain || !*chain) return;
    serve_chain(memory, queue, **chain);
  }
}

}  // namespace
}  // namespace fhv::vhost

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::vhost::serve_memory({reinterpret_cast<const char*>(data), size});
  return 0;
}
