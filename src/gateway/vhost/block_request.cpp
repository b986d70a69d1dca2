#include "gateway/vhost/block_request.h"

#define XXH_INLINE_ALL
#include <linux/virtio_blk.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>

#include "protocol/client_messages.h"

namespace fhv::vhost {
namespace {

constexpr std::uint64_t kVirtioSectorSize = 512;
// With its header and its status, such a request fits into QEMU's default queue even without an indirect table.
constexpr std::uint32_t kMaxSegmentCount = 126;
constexpr std::uint32_t kMaxSegmentSize = 256 * kKiB;
static_assert(std::uint64_t{kMaxSegmentCount} * kMaxSegmentSize <= kMaxIoSize);
// The limits above bind only a driver that has negotiated them. UEFI firmware has not, and sends up to 1 GiB.
constexpr std::uint64_t kMaxDataLength = 2 * kGiB;
// Drivers initialize the status with 0, 0xff or a Virtio status, if at all. A later release must recognize this one.
constexpr char kStartedStatus = '\xf4';
constexpr std::uint32_t kPhysicalBlockExponent = 3;
constexpr std::uint32_t kMaxZeroSectorCount = kGiB / kVirtioSectorSize;

std::uint64_t get_total_length(std::span<const GuestRange> ranges) {
  std::uint64_t length = 0;
  for (const GuestRange& range : ranges) length += range.length;
  return length;
}

// Calls `copy(address, part)` for each part of `buffer`, which corresponds to `offset` in the concatenated `ranges`.
template <typename Char, typename Copy>
bool copy_ranges(std::span<const GuestRange> ranges, std::uint64_t offset, std::span<Char> buffer, const Copy& copy) {
  for (const GuestRange& range : ranges) {
    const std::uint64_t skipped_length = std::min(offset, range.length);
    const std::size_t length = std::min<std::uint64_t>(range.length - skipped_length, buffer.size());
    if (!copy(range.address + skipped_length, buffer.first(length))) return false;
    offset -= skipped_length;
    buffer = buffer.subspan(length);
  }
  return buffer.empty();
}

bool read_input(const GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset, void* output,
                std::size_t length) {
  return copy_ranges(chain.readable, offset, std::span(static_cast<char*>(output), length),
                     [&](std::uint64_t address, std::span<char> part) { return memory.read_bytes(address, part); });
}

bool write_output(GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset, std::string_view input) {
  return copy_ranges(chain.writable, offset, std::span(input), [&](std::uint64_t address, std::span<const char> part) {
    return memory.write_bytes(address, part);
  });
}

std::unexpected<Error> make_memory_error(const DescriptorChain& chain) {
  return make_error(ErrorCode::invalid_argument, "the data of descriptor chain {} is outside the memory", chain.head);
}

Result<BlockRequest> make_request(BlockRequest::Type type, std::uint64_t sector, std::uint64_t length,
                                  std::uint64_t max_length) {
  if (sector > std::numeric_limits<std::uint64_t>::max() / kVirtioSectorSize || length % kVirtioSectorSize != 0 ||
      length > max_length) {
    return make_error(ErrorCode::invalid_argument, "sector {} or length {} is invalid; the limit is {} bytes", sector,
                      length, max_length);
  }
  return BlockRequest{type, sector * kVirtioSectorSize, length};
}

}  // namespace

Result<BlockRequest> parse_request(const GuestMemory& memory, const DescriptorChain& chain) {
  using enum BlockRequest::Type;
  virtio_blk_outhdr header{};
  if (chain.writable.empty() || !read_input(memory, chain, 0, &header, sizeof header))
    return make_error(ErrorCode::invalid_argument, "descriptor chain {} lacks a header or a status", chain.head);
  const std::uint64_t input_length = get_total_length(chain.readable) - sizeof header;
  const std::uint64_t output_length = get_total_length(chain.writable) - 1;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return make_request(read, header.sector, output_length, kMaxDataLength);
    case VIRTIO_BLK_T_OUT:
      return make_request(write, header.sector, input_length, kMaxDataLength);
    case VIRTIO_BLK_T_FLUSH:
      return BlockRequest{flush};
    case VIRTIO_BLK_T_GET_ID:
      return BlockRequest{get_id, 0, std::min<std::uint64_t>(output_length, VIRTIO_BLK_ID_BYTES)};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES: {
      virtio_blk_discard_write_zeroes range{};
      if (input_length != sizeof range || !read_input(memory, chain, sizeof header, &range, sizeof range))
        return make_error(ErrorCode::invalid_argument, "a list of ranges has {} bytes, not one range", input_length);
      if (range.flags > (header.type == VIRTIO_BLK_T_DISCARD ? 0 : VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP))
        return make_error(ErrorCode::unsupported, "request type {} has the flags {:#x}", header.type, range.flags);
      return make_request(zero, range.sector, range.num_sectors * kVirtioSectorSize,
                          kMaxZeroSectorCount * kVirtioSectorSize);
    }
    default:
      return make_error(ErrorCode::unsupported, "request type {} is unknown", header.type);
  }
}

Result<Bytes> copy_payload(const GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset,
                           std::uint64_t length) {
  Bytes payload = Bytes::allocate(length);
  if (read_input(memory, chain, sizeof(virtio_blk_outhdr) + offset, payload.mutable_data(), length)) return payload;
  return make_memory_error(chain);
}

block::WriteTag compute_tag(std::uint64_t queue_address, const DescriptorChain& chain, const BlockRequest& request) {
  const std::array<std::uint64_t, 5> fields{queue_address, chain.head, std::to_underlying(request.type), request.offset,
                                            request.length};
  const std::uint64_t index = chain.submission_index.value_or(0);
  return {(XXH3_64bits(fields.data(), sizeof fields) | 1) + (index << std::countr_zero(kTagIndexBits))};
}

Status write_reply_data(GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset,
                        std::string_view data) {
  return write_output(memory, chain, offset, data) ? Status() : make_memory_error(chain);
}

void write_started_status(GuestMemory& memory, const DescriptorChain& chain) {
  write_output(memory, chain, get_total_length(chain.writable) - 1, {&kStartedStatus, 1});
}

bool has_started_status(const GuestMemory& memory, const DescriptorChain& chain) {
  const GuestRange& range = chain.writable.back();
  char status = 0;
  return memory.read_bytes(range.address + range.length - 1, {&status, 1}) && status == kStartedStatus;
}

std::uint32_t write_status(GuestMemory& memory, const DescriptorChain& chain,
                           const Result<std::uint64_t>& data_length) {
  if (chain.writable.empty()) return 0;
  char status = VIRTIO_BLK_S_OK;
  if (!data_length)
    status = data_length.error().code == ErrorCode::unsupported ? VIRTIO_BLK_S_UNSUPP : VIRTIO_BLK_S_IOERR;
  if (!write_output(memory, chain, get_total_length(chain.writable) - 1, {&status, 1})) return 0;
  return data_length.value_or(0) + 1;
}

// Every completed write is durable, so the device announces no write cache, and a guest sends no flush.
std::uint64_t get_block_features(bool is_read_only) {
  const std::uint64_t features = 1U << VIRTIO_BLK_F_SIZE_MAX | 1U << VIRTIO_BLK_F_SEG_MAX |
                                 1U << VIRTIO_BLK_F_BLK_SIZE | 1U << VIRTIO_BLK_F_TOPOLOGY | 1U << VIRTIO_BLK_F_MQ;
  return features |
         (is_read_only ? 1U << VIRTIO_BLK_F_RO : 1U << VIRTIO_BLK_F_DISCARD | 1U << VIRTIO_BLK_F_WRITE_ZEROES);
}

std::string format_configuration(std::uint64_t size_bytes) {
  const virtio_blk_config configuration{.capacity = size_bytes / kVirtioSectorSize,
                                        .size_max = kMaxSegmentSize,
                                        .seg_max = kMaxSegmentCount,
                                        .blk_size = kVirtioSectorSize,
                                        .physical_block_exp = kPhysicalBlockExponent,
                                        .min_io_size = 1U << kPhysicalBlockExponent,
                                        .num_queues = kMaxQueueCount,
                                        .max_discard_sectors = kMaxZeroSectorCount,
                                        .max_discard_seg = 1,
                                        .discard_sector_alignment = 1U << kPhysicalBlockExponent,
                                        .max_write_zeroes_sectors = kMaxZeroSectorCount,
                                        .max_write_zeroes_seg = 1,
                                        .write_zeroes_may_unmap = 1};
  return {reinterpret_cast<const char*>(&configuration), sizeof configuration};
}

Bytes format_serial_number(std::string_view text) {
  std::string serial_number(text);
  serial_number.resize(VIRTIO_BLK_ID_BYTES, '\0');
  return Bytes::copy_from(serial_number);
}

}  // namespace fhv::vhost
