#include "gateway/vhost/guest_memory.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cstring>

namespace fhv::vhost {
namespace {

constexpr std::uint64_t kLogPageSize = 4096;

}  // namespace

Result<SharedMapping> SharedMapping::map_file(int descriptor, std::uint64_t offset, std::uint64_t size) {
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_system_error(errno, "examine shared memory");
  const auto file_size = static_cast<std::uint64_t>(status.st_size);
  if (size == 0 || offset > file_size || size > file_size - offset) {
    return make_error(ErrorCode::invalid_argument, "shared memory of {} bytes lacks {} bytes at offset {}", file_size,
                      size, offset);
  }
  // On hugetlbfs, the block size is the page size, of which a mapping's offset and length must be multiples.
  const std::uint64_t page_size = std::max<std::uint64_t>(status.st_blksize, ::getpagesize());
  SharedMapping result;
  result.offset_ = offset % page_size;
  result.size_ = size;
  const std::uint64_t length = (result.offset_ + size + page_size - 1) / page_size * page_size;
  void* const data = ::mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, descriptor,
                            static_cast<off_t>(offset - result.offset_));
  if (data == MAP_FAILED) return make_system_error(errno, "map shared memory");
  ::madvise(data, length, MADV_DONTDUMP);
  result.mapping_ = {static_cast<char*>(data), length};
  return result;
}

SharedMapping& SharedMapping::operator=(SharedMapping&& other) noexcept {
  std::swap(mapping_, other.mapping_);
  std::swap(offset_, other.offset_);
  std::swap(size_, other.size_);
  return *this;
}

SharedMapping::~SharedMapping() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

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
  return true;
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
  return true;
}

std::optional<MappedRange> GuestMemory::find_front_end_range(std::uint64_t front_end_address,
                                                             std::uint64_t length) const {
  for (const MemoryRegion& region : regions_) {
    const std::span<char> bytes = region.mapping.get_bytes();
    const std::uint64_t offset = front_end_address - region.front_end_address;
    if (front_end_address >= region.front_end_address && offset < bytes.size() && length <= bytes.size() - offset)
      return MappedRange{&bytes[offset], region.guest_address + offset};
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

}  // namespace fhv::vhost
