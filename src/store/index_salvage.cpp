#include "store/index_salvage.h"

#include <unistd.h>

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "base/try.h"
#include "store/recovery.h"

namespace fhv::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kCommitBytes = 32 * kMiB;
constexpr std::size_t kMaxIndexKeySize = 2 * kMaxKeySize;
constexpr std::string_view kKeyLimit = "\x7f";  // Above every KeyKind.

// Part of the stored format: append only.
struct CopyTotals {
  CopyId copy = 0;
  std::uint64_t allocated_bytes = 0;
  std::uint64_t deleted_key_count = 0;
  std::uint64_t remote_bytes = 0;
  std::uint64_t key_bytes = 0;
};
struct SalvageRecord {
  std::vector<KeyRange> lost_extent_ranges;  // By Family.
  std::vector<KeyRange> lost_key_ranges;
  std::vector<CopyTotals> totals;  // Of the entries that were kept, in copy order.
};

// Returns the first key above `first_lost` at which a seek no longer meets the same damaged block, or kKeyLimit.
// RocksDB does not tell a block's key range, so this searches for it byte by byte. An error's message identifies the
// block.
Result<std::string> skip_damaged_block(DatabaseIterator& iterator, const std::string& first_lost, const Error& damage) {
  Status status;
  const auto is_unreadable = [&](const std::string& key) {
    if (key <= first_lost || key >= kKeyLimit) return key <= first_lost;
    iterator.seek(key, kKeyLimit);
    const Status seek_status = iterator.get_status();
    if (!seek_status && !is_corrupt(seek_status)) status = seek_status;
    return !seek_status && seek_status.error().message == damage.message;
  };
  std::string prefix = first_lost;
  const auto get_successor = [&] { return prefix.substr(0, prefix.size() - 1) + static_cast<char>(prefix.back() + 1); };
  while (!prefix.empty() && (prefix.back() == '\xff' || is_unreadable(get_successor()))) prefix.pop_back();
  while (is_unreadable(prefix + '\0')) {
    if (prefix.size() > kMaxIndexKeySize) {  // The damage ends just below a shorter key.
      prefix.erase(prefix.find_last_not_of('\xff') + 1);
      return make_result(status, get_successor());
    }
    const auto bytes = std::views::iota(1, 256);
    const auto readable =
        std::ranges::partition_point(bytes, [&](int byte) { return is_unreadable(prefix + static_cast<char>(byte)); });
    prefix += static_cast<char>(readable - bytes.begin());
  }
  return make_result(status, std::min(prefix + '\0', std::string(kKeyLimit)));
}

// Copies the readable entries, and derives the segments' live bytes and summaries from them.
class IndexCopier {
 public:
  IndexCopier(const Database& source, Database& target, const Layout& layout)
      : source_(source), target_(target), index_(target, layout) {}

  Status copy_index() {
    FHV_TRY(return, copy_family(Family::extents, record_.lost_extent_ranges));
    FHV_TRY(return, copy_family(Family::keys, record_.lost_key_ranges));
    for (const auto& [copy, totals] : totals_) record_.totals.push_back(totals);
    index_.get_extent_table().put_value(IndexKey(KeyKind::salvage, {}), encode(record_).view());
    return commit_entries();
  }

 private:
  Status copy_family(Family family, std::vector<KeyRange>& lost_ranges) {
    const auto iterator = source_.create_iterator(family);
    for (std::string next; next < kKeyLimit;) {
      for (bool has_entry = iterator->seek(next, kKeyLimit); has_entry; has_entry = iterator->advance()) {
        FHV_TRY(return, copy_entry(family, iterator->get_key(), iterator->get_value()));
        next.assign(iterator->get_key()).push_back('\0');
      }
      const Status status = iterator->get_status();
      if (!is_corrupt(status)) return status;
      if (family == Family::extents && next < get_key_range(KeyKind::metadata).end) {
        return make_error(ErrorCode::corrupt, "ownership records may be lost: {}", status.error().message);
      }
      FHV_TRY_VALUE(return, end, skip_damaged_block(*iterator, next, status.error()));
      lost_ranges.push_back({std::exchange(next, end), end});
    }
    return {};
  }

  Status copy_entry(Family family, std::string_view key, std::string_view value) {
    const auto kind = static_cast<KeyKind>(key.front());
    const bool is_content = family == Family::keys || kind == KeyKind::extent;
    if (is_content && !totals_.contains(get_key_number(key, 0))) return {};  // Its range is deleted.
    switch (kind) {
      case KeyKind::salvage: {  // No recovery has completed since an earlier salvage.
        FHV_TRY_VALUE(return, earlier, decode<SalvageRecord>(value));
        record_ = {std::move(earlier.lost_extent_ranges), std::move(earlier.lost_key_ranges)};
        return {};
      }
      case KeyKind::checkpoint: {
        FHV_TRY_VALUE(return, checkpoint, decode<CheckpointRecord>(value));
        checkpoint_ = checkpoint;
        return {};
      }
      case KeyKind::segment_usage:
      case KeyKind::segment_summary:
        return {};
      case KeyKind::extent: {
        std::vector<Extent> extents;
        FHV_TRY(return, decode_page(key, value, extents));
        const CopyId copy = get_key_number(key, 0);
        for (const Extent& extent : extents) {
          if (extent.is_local()) totals_[copy].allocated_bytes += extent.range.length;
          if (extent.is_remote()) totals_[copy].remote_bytes += extent.range.length;
          if (extent.has_data()) index_.get_segment_usage().add_live_data(extent.position, {copy, extent.range});
        }
        break;
      }
      case KeyKind::live_key: {
        CopyTotals& totals = totals_[get_key_number(key, 0)];
        for (std::uint64_t* total : {&totals.allocated_bytes, &totals.key_bytes})
          *total += get_key_text(key, 1).size() + value.size() - kStampSize;
        break;
      }
      case KeyKind::deleted_key:
        ++totals_[get_key_number(key, 0)].deleted_key_count;
        break;
      case KeyKind::copy: {
        FHV_TRY_VALUE(return, ids, decode_copy_ids(value));
        for (const CopyId id : ids) add_copy(id);
        break;
      }
      case KeyKind::dropped_copy:
        add_copy(get_key_number(key, 0));
        break;
      // Every kind is listed, so that a new one does not compile until its loss and its totals are handled.
      case KeyKind::metadata:
      case KeyKind::tombstone_queue:
        break;
    }
    Table& table = family == Family::keys ? index_.get_key_table() : index_.get_extent_table();
    table.put_value(key, value);
    return table.get_buffered_bytes() < kCommitBytes ? Status() : commit_entries();
  }

  void add_copy(CopyId copy) { totals_[copy].copy = copy; }

  Status commit_entries() {
    if (!checkpoint_) return make_error(ErrorCode::corrupt, "the store index has no checkpoint");
    index_.get_segment_usage().save(++checkpoint_->number);
    index_.get_extent_table().put_value(IndexKey(KeyKind::checkpoint, {}), encode(*checkpoint_).view());
    return commit_tables(target_, index_);
  }

  const Database& source_;
  Database& target_;
  ContentIndex index_;
  std::optional<CheckpointRecord> checkpoint_;
  SalvageRecord record_;
  std::map<CopyId, CopyTotals> totals_;  // Of the live copies, and the dropped ones that await deletion.
};

Status write_salvaged_index(const fs::path& source_path, const fs::path& target_path, const Layout& layout) {
  FHV_TRY_VALUE(return, source, Database::open_for_salvage(source_path));
  FHV_TRY_VALUE(return, target, Database::open(target_path, /*should_create=*/true));
  return IndexCopier(*source, *target, layout).copy_index();
}

// A file whose inode is unreadable cannot be removed. Its directory then gets another name, so that `path` is free.
void discard_directory(const fs::path& path) {
  std::error_code code;
  for (fs::directory_iterator entry(path, code), end; !code && entry != end; entry.increment(code))
    ::unlink(entry->path().c_str());
  if (fs::remove_all(path, code); !code) return;
  const fs::path target = fmt::format("{}.{:016x}", path.string(), draw_random());
  log_message(LogLevel::warning, "cannot remove {}: {}; renaming it to {}", resolve_descriptor_paths(path),
              code.message(), target.filename().string());
  std::ignore = rename_file(path, target);
}

// Returns the first key of `copy` in `ranges`, without its kind and copy id. It can be a part of a key.
std::optional<std::string> find_lost_suffix(const std::vector<KeyRange>& ranges, KeyKind kind, CopyId copy) {
  const KeyRange own = get_key_range(kind, copy);
  std::optional<std::string> first;
  for (const KeyRange& range : ranges) {
    if (range.start >= own.end || range.end <= own.start) continue;
    const std::string suffix = std::max(range.start, own.start).substr(own.start.size());
    first = std::min(first.value_or(suffix), suffix);
  }
  return first;
}

std::optional<Address> find_lost_address(const SalvageRecord& record, CopyId copy, bool has_same_totals) {
  // An unreadable block is bounded only by its neighbors' keys, so it may well hold no key of this copy.
  if (!has_same_totals) {
    const auto live = find_lost_suffix(record.lost_key_ranges, KeyKind::live_key, copy);
    const auto deleted = find_lost_suffix(record.lost_key_ranges, KeyKind::deleted_key, copy);
    if (live || deleted) return Address{.key = live && deleted ? std::min(*live, *deleted) : live ? *live : *deleted};
  }
  std::optional<std::string> suffix = find_lost_suffix(record.lost_extent_ranges, KeyKind::extent, copy);
  if (!suffix) return std::nullopt;
  // The suffix is the end of the last page that was read.
  suffix->resize(2 * sizeof(std::uint64_t));
  const std::string key = '\0' + *suffix;
  return Address{Address::Space::extents, {}, get_key_number(key, 0), std::min(get_key_number(key, 1), kMaxObjectSize)};
}

// Returns gaps that cover every stamp from `cursor` on, and what `state` lacks already.
std::vector<Gap> widen_gaps(const CopyState& state, const Address& cursor) {
  std::vector<Gap> gaps;
  Sequence covered = 0;
  for (const Gap& gap : state.gaps) {
    if (gap.after > covered) gaps.push_back({covered, gap.after, cursor});
    gaps.push_back({gap.after, gap.through, std::min(gap.cursor, cursor)});
    covered = gap.through;
  }
  if (state.applied > covered) gaps.push_back({covered, state.applied, cursor});
  return gaps;
}

}  // namespace

Status salvage_index(const fs::path& path, const Layout& layout) {
  const fs::path new_path = path.string() + ".new", old_path = path.string() + ".old";
  std::error_code code;
  if (Database::is_marked_damaged(path)) {
    log_message(LogLevel::error, "{} is damaged; copying its readable entries to a new index",
                resolve_descriptor_paths(path));
    for (const fs::path& stale_path : {new_path, old_path}) discard_directory(stale_path);
    if (const Status status = write_salvaged_index(path, new_path, layout); !status) {
      fs::remove_all(new_path, code);
      return status;
    }
    FHV_TRY(return, sync_path(path.parent_path()));
    FHV_TRY(return, rename_file(path, old_path));
  }
  if (!fs::exists(old_path, code)) return {};
  if (!fs::exists(path, code)) FHV_TRY(return, rename_file(new_path, path));
  FHV_TRY(return, sync_path(path.parent_path()));
  discard_directory(old_path);
  return {};
}

Result<LostAddresses> load_salvage_result(ContentIndex& index, Catalog& catalog) {
  const IndexKey key(KeyKind::salvage, {});
  const std::optional<std::string_view> value = index.get_extent_table().find_value(key);
  if (!value) return make_result(index.take_status(), LostAddresses());
  FHV_TRY_VALUE(return, record, decode<SalvageRecord>(*value));
  index.get_extent_table().delete_key(key);
  LostAddresses lost_addresses;
  for (auto& [volume, copy] : catalog.get_copies()) {
    for (ContentSummary* content : copy.list_contents()) {
      const auto found = std::ranges::lower_bound(record.totals, content->id, {}, &CopyTotals::copy);
      const CopyTotals totals = found != record.totals.end() && found->copy == content->id ? *found : CopyTotals{};
      const bool has_same_totals =
          totals.allocated_bytes == content->allocated_bytes && totals.deleted_key_count == content->deleted_key_count;
      if (const auto address = find_lost_address(record, content->id, has_same_totals)) {
        Address& first = lost_addresses.try_emplace(copy.content.id, *address).first->second;
        first = std::min(first, *address);
      }
      content->allocated_bytes = totals.allocated_bytes;
      content->deleted_key_count = totals.deleted_key_count;
      content->remote_bytes = totals.remote_bytes;
      content->key_bytes = totals.key_bytes;
    }
    copy.content.change_intervals.clear();  // They would differ from a head with lost keys, and were not copied.
    copy.update_byte_counts();
    copy.is_dirty = true;
  }
  return lost_addresses;
}

Status add_salvage_gaps(const LostAddresses& lost_addresses, Catalog& catalog) {
  for (auto& [volume, copy] : catalog.get_copies()) {
    const auto lost = lost_addresses.find(copy.content.id);
    if (lost == lost_addresses.end()) continue;
    ++get_metric(MetricType::counter, "fhv_store_salvaged_copies_total", "Copies that lost index entries to damage.");
    log_message(LogLevel::error, "volume {:016x} has lost index entries, and is incomplete until they are copied again",
                volume.value);
    FHV_TRY(return, catalog.execute_record(GapsRecord{volume, widen_gaps(copy.state, lost->second)}, 0));
    // A lost tombstone may have hidden one, and have expired on the other copy.
    copy.punches.discard_writes(lost->second);
  }
  return {};
}

}  // namespace fhv::store
