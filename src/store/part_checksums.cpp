#include "store/part_checksums.h"

#include "io/background.h"
#include "store/packed_changes.h"
#include "store/payload_stream.h"

namespace fhv::store {
namespace {

// Bounds the memory of one step.
constexpr std::uint64_t kStepSize = 4 * kMiB;

struct Parent {
  struct Part {
    std::size_t index = 0;
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    std::uint32_t checksum = 0;
  };
  StreamRange range;
  std::uint32_t checksum = 0;
  std::vector<Part> parts;
  std::uint64_t part_bytes = 0;

  bool is_hashed() const { return parts.front().checksum != 0; }

  void hash_parts(const Bytes& data) {
    const bool is_intact = compute_extent_checksum(compute_payload_checksum({&data, 1})) == checksum;
    for (Part& part : parts) {
      const Bytes bytes = data.slice(part.offset, part.length);
      const std::uint64_t hash = compute_payload_checksum({&bytes, 1});
      part.checksum = compute_extent_checksum(is_intact ? hash : ~hash);
    }
  }
};

// Returns the parents in stream order.
std::vector<Parent> select_parents(const SegmentUsage& usage, const std::vector<Extent>& parts,
                                   std::uint64_t max_bytes) {
  // A part that has got a checksum in place can start where its former parent does.
  std::map<std::pair<Position, std::uint64_t>, Parent> by_range;
  for (std::size_t index = 0; index < parts.size(); ++index) {
    const Extent& part = parts[index];
    const StreamRange range = part.get_parent_data();
    if (!usage.has_segments(range)) continue;
    Parent& parent =
        by_range.try_emplace({range.position, range.length}, Parent{range, part.parent.checksum}).first->second;
    parent.parts.push_back({index, part.parent.offset, part.range.length});
    parent.part_bytes += part.range.length;
  }
  std::vector<Parent> parents;
  parents.reserve(by_range.size());
  for (auto& [range, parent] : by_range) parents.push_back(std::move(parent));
  std::ranges::sort(parents, {}, [](const Parent& parent) { return parent.range.length / parent.part_bytes; });
  std::size_t count = 0;
  for (; count < parents.size() && parents[count].range.length <= max_bytes; ++count)
    max_bytes -= parents[count].range.length;
  parents.resize(count);
  std::ranges::sort(parents, {}, [](const Parent& parent) { return parent.range.position; });
  return parents;
}

Task<std::vector<Parent>> hash_parents(Components components, std::vector<Parent> parents, IoClass io_class) {
  std::vector<ReadPiece> pieces;
  pieces.reserve(parents.size());
  std::uint64_t size = 0;
  for (const Parent& parent : parents)
    pieces.push_back({parent.range, std::exchange(size, size + parent.range.length)});
  auto reader = co_await components.streams.open_reader(std::move(pieces), size, io_class);
  auto hash_readable = [reader = std::move(reader), parents = std::move(parents)]() mutable {
    const Bytes buffer = Bytes::allocate(kMaxChecksummedSize);
    for (std::uint64_t offset = 0; Parent & parent : parents) {
      const std::uint64_t length = parent.range.length;
      if (reader->read_bytes(std::exchange(offset, offset + length), {buffer.mutable_data(), length}))
        parent.hash_parts(buffer.slice(0, length));
      yield_cpu_periodically();
    }
    return std::move(parents);
  };
  std::vector<Parent> results = co_await components.worker.run(std::move(hash_readable), io_class);
  // The reader stops at its first failure, and neither retries nor remembers it.
  for (Parent& parent : results) {
    if (parent.is_hashed()) continue;
    std::vector<ReadPiece> piece{{parent.range}};
    const auto data = co_await components.streams.read_payload(std::move(piece), parent.range.length, io_class);
    if (data) parent.hash_parts(data->parts.front());
  }
  co_return results;
}

}  // namespace

Task<std::vector<std::uint32_t>> compute_part_checksums(Components components, std::vector<Extent> parts,
                                                        std::uint64_t max_bytes, IoClass io_class) {
  SegmentUsage& usage = components.index.get_segment_usage();
  std::vector<Parent> parents = select_parents(usage, parts, max_bytes);
  std::vector<SegmentUsage::Pin> pins;
  pins.reserve(parents.size());
  for (const Parent& parent : parents) pins.emplace_back(usage, parent.range);
  std::vector<std::uint32_t> checksums(parts.size());
  for (auto next = parents.begin(); next != parents.end();) {
    std::vector<Parent> step;
    for (std::uint64_t size = 0; next != parents.end() && size < kStepSize; size += step.back().range.length)
      step.push_back(std::move(*next++));
    const std::vector<Parent> hashed = co_await hash_parents(components, std::move(step), io_class);
    for (const Parent& parent : hashed) {
      for (const Parent::Part& part : parent.parts) checksums[part.index] = part.checksum;
    }
  }
  co_return checksums;
}

}  // namespace fhv::store
