#include "store/extent_page.h"

#include "base/log.h"

namespace fhv::store {
namespace {

// The value of an entry of format 1. No packed page has its size.
struct SingleExtent {
  Sequence stamp = 0;
  std::uint64_t length = 0;
  Position position = 0;
};

// The low bits of an extent's first byte.
enum class Location : std::uint8_t { log, bulk, adjacent, tombstone, lost, remote, same_remote };
constexpr std::uint8_t kLocationMask = 7;
// Each of these says that a field follows, which otherwise continues from the previous extent.
constexpr std::uint8_t kHasObject = 8, kHasGap = 16, kHasLength = 32, kHasStamp = 64;
constexpr std::uint8_t kHasChecksum = 128;  // Otherwise the extent has none.

// In the byte with the index of an extent that has a parent: it is that of the previous such extent.
constexpr std::uint8_t kHasSameParent = 128;

constexpr std::size_t kMaxVarintSize = 10;
constexpr std::size_t kMaxHeaderSize = kStampSize + 4 + 2 * kMaxVarintSize;
constexpr std::size_t kMaxEntrySize = 1 + 4 * kMaxVarintSize + 2 * sizeof(std::uint64_t) + sizeof(std::uint32_t);
constexpr std::size_t kMaxParentSize = 1 + 2 * kMaxVarintSize + sizeof(std::uint32_t);
// Fixed-width fields are accessed as whole words.
constexpr std::size_t kMaxPageSize =
    kMaxHeaderSize + 1 + kMaxPageExtents * (kMaxEntrySize + kMaxParentSize) + sizeof(std::uint64_t);

// The two streams' positions are far apart, so each has its own base. The choice affects only the size of a page.
std::size_t get_stream_index(Position position) { return position >= kFirstBulkSegment * (kMinSegmentSize / 2); }

std::uint8_t get_byte_width(std::uint64_t number) { return (std::bit_width(number) + 7) / 8; }

struct PageWriter {
  char* next;

  void write_fixed(std::uint64_t number, std::size_t width) {
    std::memcpy(next, &number, sizeof number);
    next += width;
  }
  void write_varint(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7) *next++ = static_cast<char>(number | 0x80);
    *next++ = static_cast<char>(number);
  }
};

// It reads at most kMaxPageSize bytes of any input, if the widths are at most 8 and the count is valid.
struct PageReader {
  const char* next;

  std::uint64_t read_fixed(std::size_t width) {
    std::uint64_t number = 0;
    std::memcpy(&number, std::exchange(next, next + width), sizeof number);
    return width == sizeof number ? number : number & ((1ULL << 8 * width) - 1);
  }
  std::uint64_t read_varint() {
    std::uint64_t number = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = static_cast<std::uint8_t>(*next++);
      number |= static_cast<std::uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) break;
    }
    return number;
  }
};

// A stamp is stored as its distance below the highest, and a position as its distance above its stream's base.
struct PageHeader {
  Sequence highest_stamp = 0;
  std::size_t stamp_width = 0;
  std::array<std::size_t, 2> position_widths{};
  std::array<Position, 2> position_bases{};
};

PageHeader compute_header(std::span<const Extent> extents) {
  Sequence lowest_stamp = extents.front().stamp;
  PageHeader header{.position_bases = {Extent::kLost, Extent::kLost}};
  std::array<Position, 2> highest_positions{};
  for (const Extent& extent : extents) {
    lowest_stamp = std::min(lowest_stamp, extent.stamp);
    header.highest_stamp = std::max(header.highest_stamp, extent.get_change_stamp());
    if (!extent.has_data()) continue;
    const std::size_t stream = get_stream_index(extent.position);
    header.position_bases[stream] = std::min(header.position_bases[stream], extent.position);
    highest_positions[stream] = std::max(highest_positions[stream], extent.position);
  }
  header.stamp_width = get_byte_width(header.highest_stamp - lowest_stamp);
  for (const std::size_t stream : {0, 1}) {
    header.position_bases[stream] = std::min(header.position_bases[stream], highest_positions[stream]);
    header.position_widths[stream] = get_byte_width(highest_positions[stream] - header.position_bases[stream]);
  }
  return header;
}

// What the first extent of a page continues from.
Extent make_initial_extent(const PageHeader& header) { return {.stamp = header.highest_stamp}; }

Location get_location(const Extent& extent, const Extent& previous) {
  if (extent.is_remote()) {
    const bool is_same = extent.position == previous.position && extent.offload_stamp == previous.offload_stamp;
    return is_same ? Location::same_remote : Location::remote;
  }
  if (!extent.has_data()) return extent.is_allocated() ? Location::lost : Location::tombstone;
  if (previous.has_data() && extent.position == previous.position + previous.range.length) return Location::adjacent;
  return static_cast<Location>(get_stream_index(extent.position));
}

std::unexpected<Error> make_malformed_error(std::string_view key) {
  return make_error(ErrorCode::corrupt, "the index page that ends at offset {} of object {} is malformed",
                    get_page_end(key).offset, get_page_end(key).object);
}

// The parents follow all extents, where release 0.5 ignores them.
void encode_parents(std::span<const Extent> extents, PageWriter& writer) {
  const std::size_t count = std::ranges::count_if(extents, &Extent::has_parent);
  if (count == 0) return;
  writer.write_fixed(count, 1);
  for (const Extent* previous = nullptr; const Extent& extent : extents) {
    if (!extent.has_parent()) continue;
    const bool is_same = previous != nullptr && previous->shares_parent(extent);
    previous = &extent;
    writer.write_fixed((&extent - extents.data()) | is_same * kHasSameParent, 1);
    if (is_same) continue;
    writer.write_varint(pack_size(extent.parent.offset));
    writer.write_varint(pack_size(extent.parent.length));
    writer.write_fixed(extent.parent.checksum, sizeof extent.parent.checksum);
  }
}

// Returns false if they are malformed.
bool decode_parents(PageReader& reader, std::span<Extent> extents) {
  const std::size_t count = reader.read_fixed(1);
  if (count > extents.size()) return false;
  const Extent* previous = nullptr;
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t byte = reader.read_fixed(1), slot = byte % kHasSameParent;
    const bool is_same = (byte & kHasSameParent) != 0;
    if (slot >= extents.size() || (is_same && previous == nullptr)) return false;
    Extent& extent = extents[slot];
    const std::uint64_t offset =
        is_same ? extent.position - previous->get_parent_data().position : unpack_size(reader.read_varint());
    const std::uint64_t length = is_same ? previous->parent.length : unpack_size(reader.read_varint());
    const std::uint32_t checksum = is_same ? previous->parent.checksum : reader.read_fixed(sizeof(std::uint32_t));
    if (!extent.has_data() || length > kMaxChecksummedSize || offset > length || extent.range.length > length - offset)
      return false;
    extent.parent = {checksum, static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(length)};
    previous = &extent;
  }
  return true;
}

}  // namespace

void encode_page(std::span<const Extent> extents, std::string& output) {
  FHV_CHECK(!extents.empty() && extents.size() <= kMaxPageExtents);
  std::array<char, kMaxPageSize> buffer;
  PageWriter writer{buffer.data()};
  const PageHeader header = compute_header(extents);
  writer.write_fixed(header.highest_stamp, kStampSize);
  for (const std::size_t byte :
       {extents.size(), header.stamp_width, header.position_widths[0], header.position_widths[1]})
    writer.write_fixed(byte, 1);
  for (const Position base : header.position_bases) writer.write_varint(base);
  Extent previous = make_initial_extent(header);
  for (const Extent& extent : extents) {
    const bool has_object = extent.range.object != previous.range.object;
    const std::uint64_t gap = extent.range.offset - (has_object ? 0 : previous.get_end());
    const bool has_length = extent.range.length != previous.range.length, has_stamp = extent.stamp != previous.stamp;
    const Location location = get_location(extent, previous);
    const auto stream = std::to_underlying(location);
    writer.write_fixed(stream | has_object * kHasObject | (gap != 0) * kHasGap | has_length * kHasLength |
                           has_stamp * kHasStamp | (extent.checksum != 0) * kHasChecksum,
                       1);
    if (has_object) writer.write_varint(extent.range.object - previous.range.object);
    if (gap != 0) writer.write_varint(pack_size(gap));
    if (has_length) writer.write_varint(pack_size(extent.range.length));
    if (has_stamp) writer.write_fixed(header.highest_stamp - extent.stamp, header.stamp_width);
    if (location <= Location::bulk)
      writer.write_fixed(extent.position - header.position_bases[stream], header.position_widths[stream]);
    if (location == Location::remote) {
      writer.write_fixed(extent.position, sizeof(Position));
      writer.write_varint(header.highest_stamp - extent.offload_stamp);
    }
    if (extent.checksum != 0) writer.write_fixed(extent.checksum, sizeof extent.checksum);
    previous = extent;
  }
  encode_parents(extents, writer);
  output.assign(buffer.data(), writer.next);
  if (output.size() == sizeof(SingleExtent)) output.push_back('\0');
}

Status decode_page(std::string_view key, std::string_view value, std::vector<Extent>& extents) {
  const ByteAddress end = get_page_end(key);
  if (value.size() == sizeof(SingleExtent)) {
    SingleExtent single;
    std::memcpy(&single, value.data(), sizeof single);
    extents.push_back({{end.object, end.offset - single.length, single.length}, single.stamp, single.position});
    return {};
  }
  std::array<char, kMaxPageSize> buffer{};
  value.copy(buffer.data(), buffer.size());
  PageReader reader{buffer.data()};
  PageHeader header{.highest_stamp = reader.read_fixed(kStampSize)};
  const std::size_t count = reader.read_fixed(1);
  for (std::size_t* width : {&header.stamp_width, &header.position_widths[0], &header.position_widths[1]}) {
    *width = reader.read_fixed(1);
    if (*width > sizeof(std::uint64_t)) return make_malformed_error(key);
  }
  if (count == 0 || count > kMaxPageExtents) return make_malformed_error(key);
  for (Position& base : header.position_bases) base = reader.read_varint();
  extents.reserve(extents.size() + count);
  Extent extent = make_initial_extent(header);
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint64_t flags = reader.read_fixed(1), stream = flags & kLocationMask;
    const auto location = static_cast<Location>(stream);
    if (location > Location::same_remote) return make_malformed_error(key);
    if (location == Location::adjacent) extent.position += extent.range.length;
    extent.range.offset = flags & kHasObject ? 0 : extent.get_end();
    if (flags & kHasObject) extent.range.object += reader.read_varint();
    if (flags & kHasGap) extent.range.offset += unpack_size(reader.read_varint());
    if (flags & kHasLength) extent.range.length = unpack_size(reader.read_varint());
    if (flags & kHasStamp) extent.stamp = header.highest_stamp - reader.read_fixed(header.stamp_width);
    if (location != Location::same_remote) extent.offload_stamp = 0;
    if (location <= Location::bulk) {
      extent.position = header.position_bases[stream] + reader.read_fixed(header.position_widths[stream]);
    } else if (location == Location::remote) {
      extent.position = reader.read_fixed(sizeof(Position)) % kRemoteAddressLimit;
      extent.offload_stamp = header.highest_stamp - reader.read_varint();
    } else if (location == Location::tombstone || location == Location::lost) {
      extent.position = location == Location::lost ? Extent::kLost : Extent::kTombstone;
    }
    extent.checksum =
        filter_checksum(flags & kHasChecksum ? reader.read_fixed(sizeof extent.checksum) : 0, extent.range.length);
    extents.push_back(extent);
  }
  if (std::cmp_less(reader.next - buffer.data(), value.size()) &&
      !decode_parents(reader, std::span(extents).last(count)))
    return make_malformed_error(key);
  if (std::cmp_greater(reader.next - buffer.data(), value.size()) || extent.get_end_address() > end)
    return make_malformed_error(key);
  return {};
}

}  // namespace fhv::store
