#include "node/metadata.h"

#include "base/codec.h"
#include "base/log.h"
#include "base/try.h"

namespace fhv {
namespace {

constexpr const char* kNodeKey = "node";
constexpr const char* kScrubKey = "scrub";
constexpr const char* kNameIndexKey = "name_index";
constexpr const char* kFleetKey = "fleet";
constexpr const char* kInventoryVoteKey = "inventory_vote";
constexpr const char* kDiskKey = "disk";
constexpr std::string_view kKeptPositionPrefix = "kept/";
constexpr std::string_view kEntrySlotPrefix = "entry/";
constexpr std::string_view kNamePagePrefix = "names/";

std::string make_record_key(VolumeId volume) { return fmt::format("volume/{:016x}", volume.value); }

template <typename Value>
Result<Value> decode_value(const std::string& key, const Bytes& value) {
  Result<Value> decoded = decode<Value>(value);
  if (!decoded) return make_error(ErrorCode::corrupt, "record {:?} is unreadable: {}", key, decoded.error().message);
  return decoded;
}

}  // namespace

Result<LoadedMetadata> load_node_metadata(Store& store) {
  std::map<std::string, Bytes> values = store.load_metadata();
  LoadedMetadata loaded;
  if (values.empty()) return loaded;
  Result<NodeMetadata> node = decode<NodeMetadata>(values[kNodeKey]);
  if (!node) return make_error(ErrorCode::corrupt, "the node identity is unreadable: {}", node.error().message);
  if (node->version != kMetadataVersion) {
    return make_error(ErrorCode::unsupported, "metadata version {} differs from supported version {}", node->version,
                      kMetadataVersion);
  }
  loaded.node = std::move(*node);
  values.erase(kNodeKey);
  values.erase(kScrubKey);
  for (const auto& [key, value] : values) {
    if (key == kNameIndexKey) {
      FHV_TRY_VALUE(return, record, decode_value<NameIndexRecord>(key, value));
      loaded.name_index = std::move(record);
    } else if (key.starts_with(kNamePagePrefix)) {
      FHV_TRY_VALUE(return, entries, decode_value<std::vector<NameEntry>>(key, value));
      std::ranges::move(entries, std::back_inserter(loaded.name_entries));
    } else if (key == kFleetKey) {
      FHV_TRY_VALUE(return, record, decode_value<FleetRecord>(key, value));
      loaded.fleet = std::move(record);
    } else if (key == kInventoryVoteKey) {
      FHV_TRY_VALUE(return, vote, decode_value<InventoryVote>(key, value));
      loaded.inventory_vote = std::move(vote);
    } else if (key == kDiskKey) {
      FHV_TRY_VALUE(return, record, decode_value<DiskRecord>(key, value));
      loaded.disk = std::move(record);
    } else if (key.starts_with(kKeptPositionPrefix)) {
      FHV_TRY_VALUE(return, kept, decode_value<KeptPosition>(key, value));
      loaded.kept_positions.push_back(std::move(kept));
    } else if (key.starts_with(kEntrySlotPrefix)) {
      FHV_TRY_VALUE(return, slot, decode_value<EntrySlot>(key, value));
      loaded.entry_slots.push_back(std::move(slot));
    } else {
      FHV_TRY_VALUE(return, record, decode_value<Record>(key, value));
      loaded.records.push_back(std::move(record));
    }
  }
  return loaded;
}

void save_node_metadata(Store& store, const NodeMetadata& metadata) { store.put_metadata(kNodeKey, encode(metadata)); }

std::optional<Record> load_record(Store& store, VolumeId volume) {
  const std::optional<Bytes> value = store.find_metadata(make_record_key(volume));
  if (!value) return std::nullopt;
  Result<Record> record = decode<Record>(*value);
  FHV_CHECK(record.has_value());
  return std::move(*record);
}

void save_record(Store& store, const Record& record) {
  store.put_metadata(make_record_key(record.configuration.volume), encode(record));
}

void save_name_index_record(Store& store, const NameIndexRecord& record) {
  store.put_metadata(kNameIndexKey, encode(record));
}

void save_name_page(Store& store, std::uint32_t page, const std::vector<NameEntry>& entries) {
  store.put_metadata(fmt::format("{}{:03x}", kNamePagePrefix, page), encode(entries));
}

void save_disk_record(Store& store, const DiskRecord& record) { store.put_metadata(kDiskKey, encode(record)); }

void save_kept_position(Store& store, const KeptPosition& kept) {
  store.put_metadata(fmt::format("{}{:016x}", kKeptPositionPrefix, kept.node.value), encode(kept));
}

void save_entry_slot(Store& store, const EntrySlot& slot) {
  store.put_metadata(fmt::format("{}{}", kEntrySlotPrefix, slot.index), encode(slot));
}

void save_fleet_record(Store& store, const FleetRecord& record) { store.put_metadata(kFleetKey, encode(record)); }

void save_inventory_vote(Store& store, const InventoryVote& vote) {
  store.put_metadata(kInventoryVoteKey, encode(vote));
}

ScrubState load_scrub_state(Store& store) {
  const std::optional<Bytes> value = store.find_metadata(kScrubKey);
  return value ? decode<ScrubState>(*value).value_or(ScrubState{}) : ScrubState{};
}

void save_scrub_state(Store& store, const ScrubState& state) { store.put_metadata(kScrubKey, encode(state)); }

}  // namespace fhv
