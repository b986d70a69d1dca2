#include "store/versions.h"

#include "store/file.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

// A chunk ends within an extent only at a multiple of this.
constexpr std::uint64_t kChunkAlignment = 4 * kKiB;

// Precondition: `sources` is not empty.
std::vector<Extent> overlay_sources(std::span<LayerVersions> sources) {
  if (sources.size() == 1) return std::move(sources.front().versions.extents);
  const std::size_t half = sources.size() / 2;
  return overlay_extents(overlay_sources(sources.first(half)), overlay_sources(sources.subspan(half)));
}

// Returns the keys of `sources` in order, with the newest version that each has in each layer of `snapshots`.
// Between equal stamps the earlier source wins: a deleted layer can still hold the version that a merge has replaced.
std::vector<Change> combine_keys(std::span<LayerVersions> sources, const std::vector<Sequence>& snapshots) {
  std::vector<std::pair<Change*, std::size_t>> entries;  // Each version, with the index of its source.
  for (std::size_t index = 0; index < sources.size(); ++index) {
    for (Change& change : sources[index].versions.keys) entries.emplace_back(&change, index);
  }
  std::ranges::sort(entries, {}, [](const auto& entry) {
    const auto& [change, source_index] = entry;
    return std::tuple(std::string_view(change->operation.key), ~change->sequence, source_index);
  });
  std::vector<Change> keys;
  keys.reserve(entries.size());
  for (const auto& [change, source_index] : entries) keys.push_back(std::move(*change));
  const auto is_same_layer = [&](const Change& newer, const Change& older) {
    return newer.operation.key == older.operation.key &&
           find_layer(snapshots, newer.sequence) == find_layer(snapshots, older.sequence);
  };
  keys.erase(std::ranges::unique(keys, is_same_layer).begin(), keys.end());
  return keys;
}

// Returns the parts of `extents` that no extent of `head` with a stamp up to `snapshot` covers.
std::vector<Extent> remove_covered_extents(std::span<const Extent> extents, std::span<const Extent> head,
                                           Sequence snapshot) {
  std::vector<Extent> covers;
  for (const Extent& extent : head) {
    if (extent.stamp <= snapshot) covers.push_back({extent.range, kHead});
  }
  std::vector<Extent> result = overlay_extents(covers, extents);
  std::erase_if(result, [](const Extent& extent) { return extent.stamp == kHead; });
  return result;
}

}  // namespace

void Versions::clip(const Address& end) {
  if (end.space == Address::Space::end) return;
  if (end.space == Address::Space::keys) {
    std::erase_if(keys, [&](const Change& change) { return change.operation.key >= end.key; });
    return extents.clear();
  }
  std::erase_if(
      extents, [&](const Extent& extent) { return extent.get_start_address() >= ByteAddress{end.object, end.offset}; });
  for (Extent& extent : extents) {
    if (extent.range.object == end.object) extent = extent.clip(0, end.offset);
  }
}

Versions combine_layers(std::vector<LayerVersions> sources, const std::vector<Sequence>& snapshots) {
  Versions result{combine_keys(sources, snapshots), std::move(sources.front().versions.extents)};
  const std::size_t head_count = result.extents.size();
  for (std::span<LayerVersions> remaining = std::span(sources).subspan(1); !remaining.empty();) {
    const Sequence snapshot = find_layer(snapshots, remaining.front().snapshot);
    std::size_t count = 1;
    while (count < remaining.size() && find_layer(snapshots, remaining[count].snapshot) == snapshot) ++count;
    std::vector<Extent> extents = overlay_sources(remaining.first(count));
    // Only a deleted layer has versions that the head has replaced within one layer.
    if (remaining[count - 1].snapshot != snapshot && !extents.empty())
      extents = remove_covered_extents(extents, std::span(result.extents).first(head_count), snapshot);
    result.extents.insert(result.extents.end(), extents.begin(), extents.end());
    remaining = remaining.subspan(count);
  }
  return result;
}

Versions flatten_layers(std::vector<LayerVersions> sources) {
  Versions result{combine_keys(sources, {}), overlay_sources(sources)};
  std::erase_if(result.keys, [](const Change& change) { return is_reserved_key(change.operation.key); });
  return result;
}

std::vector<ChangeChunk> split_versions(const Versions& versions, const Address& end, std::uint64_t chunk_bytes,
                                        std::size_t max_key_count, std::size_t max_count) {
  std::vector<ChangeChunk> chunks{{end}};
  std::size_t key_count = 0;
  const auto is_full = [&] { return chunks.back().byte_count >= chunk_bytes || key_count >= max_key_count; };
  // Returns false if no further chunk is allowed.
  const auto start_chunk = [&](Address start) {
    chunks.back().end = std::move(start);
    if (chunks.size() == max_count) return false;
    chunks.push_back({end});
    key_count = 0;
    return true;
  };
  for (const Change& change : versions.keys) {
    const std::string& key = change.operation.key;
    if (is_full() && key != std::prev(&change)->operation.key && !start_chunk({.key = key})) return chunks;
    chunks.back().byte_count += get_payload_size(change.operation);
    ++key_count;
  }

  // Each is an address, and the change there in the number of versions that have data.
  std::vector<std::pair<ByteAddress, int>> edges;
  for (const Extent& extent : versions.extents) {
    if (extent.is_local()) edges.insert(edges.end(), {{extent.get_start_address(), 1}, {extent.get_end_address(), -1}});
  }
  std::ranges::sort(edges);
  ByteAddress position;
  for (std::uint64_t depth = 0; const auto& [edge, change] : edges) {
    while (depth > 0 && position < edge) {
      if (is_full() && !start_chunk({Address::Space::extents, {}, position.object, position.offset})) return chunks;
      const std::uint64_t length =
          std::min((chunk_bytes - chunks.back().byte_count) / depth, edge.offset - position.offset);
      const std::uint64_t offset =
          std::min(round_up(position.offset + std::max<std::uint64_t>(length, 1), kChunkAlignment), edge.offset);
      chunks.back().byte_count += depth * (offset - std::exchange(position.offset, offset));
    }
    position = edge;
    depth += change;
  }
  return chunks;
}

}  // namespace fhv::store
