#pragma once

// The requests and the configuration of a Virtio block device (Virtio 1.2, section 5.2).

#include "base/bytes.h"
#include "gateway/vhost/virtqueue.h"
#include "volume/block/commands.h"

namespace fhv::vhost {

inline constexpr std::uint32_t kMaxQueueCount = 256;
inline constexpr std::uint64_t kTagIndexBits = 0xffff'0000'0000'0000;

struct BlockRequest {
  enum class Type : std::uint8_t { read, write, zero, flush, get_id };

  Type type = Type::flush;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // At most 2 GiB.

  bool operator==(const BlockRequest&) const = default;
};

// Fails with `unsupported` for another type, and with `invalid_argument` for a malformed request.
Result<BlockRequest> parse_request(const GuestMemory& memory, const DescriptorChain& chain);
// Copies a part of the data of a write, so that its checksums and both copies see the same bytes.
Result<Bytes> copy_payload(const GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset,
                           std::uint64_t length);
// Identifies a modification by what the guest's memory has on every host, except for the data, which can change. The
// submission index is added at kTagIndexBits. A later release must compute the same.
block::WriteTag compute_tag(std::uint64_t queue_address, const DescriptorChain& chain, const BlockRequest& request);
// Stores a part of the reply's data. Precondition: it ends within the request's length.
Status write_reply_data(GuestMemory& memory, const DescriptorChain& chain, std::uint64_t offset, std::string_view data);
// Stores a status that no completion has, to show the next gateway that the request has a record in the WriteJournal.
// A driver reads the status only after the completion. Precondition of both: parse_request has accepted `chain`.
void write_started_status(GuestMemory& memory, const DescriptorChain& chain);
bool has_started_status(const GuestMemory& memory, const DescriptorChain& chain);
// Stores the status of a reply that has `data_length` bytes or an error, and returns the size for the used ring.
std::uint32_t write_status(GuestMemory& memory, const DescriptorChain& chain, const Result<std::uint64_t>& data_length);

std::uint64_t get_block_features(bool is_read_only);
std::string format_configuration(std::uint64_t size_bytes);
// Returns the reply to `get_id`, which a guest shows as the disk's serial number.
Bytes format_serial_number(std::string_view text);

}  // namespace fhv::vhost
