#include "gateway/vhost/guest_memory.h"

#include <algorithm>
#include <atomic>
#include <cstring>

namespace fhv::vhost {
namespace {

constexpr std::uint64_t kLogPageSize = 4096;

}  // namespace

std::span<char> GuestMemory::find_bytes(std::uint64_t address) const {
  for (const MemoryRegion& region : regions_) {
    const std::span<char> bytes = region.mapping.get_bytes();
    if (address >= region.guest_address && address - region.guest_address < bytes.size())
      return bytes.subspan(address - region.guest_address);
  }
  return {};
}

bool GuestMemory::read_bytes(std::uint64_t address, std::span<char> output) const {
  while (!output.empty()) {
    const std::span<char> bytes = find_bytes(address);
    if (bytes.empty()) return false;
    const std::size_t length = std::min(bytes.size(), output.size());
    std::memcpy(output.data(), bytes.data(), length);
    address += length;
    output = output.subspan(length);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);  // Keeps the compiler from reading the original instead.
  return !is_lost();
}

bool GuestMemory::write_bytes(std::uint64_t address, std::span<const char> input) {
  while (!input.empty()) {
    const std::span<char> bytes = find_bytes(address);
    if (bytes.empty()) return false;
    const std::size_t length = std::min(bytes.size(), input.size());
    std::memcpy(bytes.data(), input.data(), length);
    mark_dirty({address, length});
    address += length;
    input = input.subspan(length);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
  return !is_lost();
}

bool GuestMemory::is_lost() const {
  return std::ranges::any_of(regions_, [](const MemoryRegion& region) { return region.mapping.is_lost(); });
}

std::optional<MappedRange> GuestMemory::find_front_end_range(std::uint64_t front_end_address,
                                                             std::uint64_t length) const {
  for (const MemoryRegion& region : regions_) {
    const std::span<char> bytes = region.mapping.get_bytes();
    const std::uint64_t offset = front_end_address - region.front_end_address;
    if (front_end_address >= region.front_end_address && offset < bytes.size() && length <= bytes.size() - offset)
      return MappedRange{&bytes[offset], region.guest_address + offset, region.mapping.get_inode_number()};
  }
  return std::nullopt;
}

void GuestMemory::mark_dirty(GuestRange range) {
  if (!is_logging_) return;
  const std::span<char> log = dirty_log_.get_bytes();
  const std::uint64_t last_page = (range.address + range.length - 1) / kLogPageSize;
  for (std::uint64_t page = range.address / kLogPageSize; page <= last_page && page / 8 < log.size(); ++page)
    std::atomic_ref(log[page / 8]).fetch_or(static_cast<char>(1U << page % 8));
}

// QEMU never clears a mark between the regions, for which a SocketHolder would wait.
void GuestMemory::mark_all_dirty() {
  const std::span<char> log = dirty_log_.get_bytes();
  for (const MemoryRegion& region : regions_) {
    const std::uint64_t last_address = region.guest_address + region.mapping.get_bytes().size() - 1;
    const std::uint64_t end = std::min<std::uint64_t>(last_address / kLogPageSize / 8 + 1, log.size());
    const std::uint64_t start = std::min(region.guest_address / kLogPageSize / 8, end);
    std::ranges::fill(log.subspan(start, end - start), '\xff');
  }
}

}  // namespace fhv::vhost
