#include "store/segment_usage.h"

#include "base/codec.h"
#include "base/log.h"
#include "store/extent_page.h"

namespace fhv::store {
namespace {

// Bounds the extents that the lookup of one entry returns.
constexpr std::uint64_t kMaxExtendedEntryLength = kMiB;
// Bounds the time that sorting one part of a summary takes on the event loop.
constexpr std::size_t kMaxPartEntries = 4096;

bool can_extend_entry(const SummaryEntry& entry, const SummaryEntry& next) {
  return entry.copy == next.copy && entry.range.object == next.range.object &&
         entry.range.offset + entry.range.length == next.range.offset && entry.range.length < kMaxExtendedEntryLength;
}

// Entries that differ only in their offsets form a group, in which each offset is stored as a difference.
Bytes encode_summary(std::span<SummaryEntry> entries) {
  const auto get_group = [](const SummaryEntry& entry) {
    return std::tuple(entry.copy, entry.range.object, entry.range.length);
  };
  std::ranges::sort(entries, {},
                    [&](const SummaryEntry& entry) { return std::pair(get_group(entry), entry.range.offset); });
  Encoder encoder;
  for (std::uint64_t previous_object = 0; !entries.empty();) {
    const auto [copy, object, length] = get_group(entries.front());
    const auto end = std::ranges::upper_bound(entries, get_group(entries.front()), {}, get_group);
    const std::uint64_t count = end - entries.begin();
    for (const auto number : {copy, object - std::exchange(previous_object, object), pack_size(length), count})
      encoder.write(number);
    for (std::uint64_t previous_offset = 0; const SummaryEntry& entry : entries.first(count)) {
      encoder.write(pack_size(entry.range.offset - std::exchange(previous_offset, entry.range.offset)));
    }
    entries = entries.subspan(count);
  }
  return std::move(encoder).finish_contiguous();
}

// These append to `entries`, and return false if `value` is malformed.
bool decode_summary(std::string_view value, std::vector<SummaryEntry>& entries) {
  std::uint64_t object = 0;
  for (Decoder decoder(value, nullptr); !decoder.is_complete();) {
    std::uint64_t copy = 0, object_step = 0, length = 0, count = 0;
    for (auto* number : {&copy, &object_step, &length, &count}) decoder.read(*number);
    if (count == 0 || count > value.size()) return false;
    object += object_step;
    for (std::uint64_t offset = 0, step = 0; count > 0; --count) {
      decoder.read(step);
      offset += unpack_size(step);
      entries.push_back({copy, {object, offset, unpack_size(length)}});
    }
  }
  return true;
}

bool decode_format_1_summary(std::string_view value, std::vector<SummaryEntry>& entries) {
  for (Decoder decoder(value, nullptr); !decoder.is_complete();) {
    SummaryEntry& entry = entries.emplace_back();
    for (auto* number : {&entry.copy, &entry.range.object, &entry.range.offset, &entry.range.length})
      decoder.read(*number);
    if (entry.range.length == 0) return false;
  }
  return true;
}

}  // namespace

void SegmentUsage::load(std::uint64_t checkpoint_number) {
  next_checkpoint_ = checkpoint_number + 1;
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::segment_usage)); cursor.is_valid(); cursor.advance()) {
    const SegmentId segment = get_key_number(cursor.get_key(), 0);
    const std::uint64_t live_bytes = load_number(cursor.get_value());
    entries_[segment].live_bytes = live_bytes;
    live_bytes_ += live_bytes;
    ranking_.emplace(get_rank(live_bytes), segment);
  }
}

void SegmentUsage::save(std::uint64_t checkpoint_number) {
  FHV_CHECK(!has_queued_removals());
  while (!dirty_segments_.empty()) save_step();
  next_checkpoint_ = checkpoint_number + 1;
}

void SegmentUsage::save_step() {
  for (std::size_t count = 0; count < kSavesPerStep && !dirty_segments_.empty(); ++count) {
    if (const auto found = entries_.find(dirty_segments_.back()); found != entries_.end()) {
      found->second.is_dirty = false;
      table_.put_value(IndexKey(KeyKind::segment_usage, {found->first}), view_object(found->second.live_bytes));
      count += save_summary(found->first) / kEntriesPerSegment;
    }
    dirty_segments_.pop_back();
  }
}

std::size_t SegmentUsage::save_summary(SegmentId segment) {
  const auto summary = unsaved_summaries_.extract(segment);
  if (!summary) return 0;
  table_.put_value(IndexKey(KeyKind::segment_summary, {segment, next_checkpoint_, summary_part_count_++}),
                   encode_summary(summary.mapped()).view());
  unsaved_entry_count_ -= summary.mapped().size();
  return summary.mapped().size();
}

void SegmentUsage::remove_segment(SegmentId segment) {
  entries_.erase(segment);
  ranking_.erase({0, segment});
  if (const auto summary = unsaved_summaries_.extract(segment)) unsaved_entry_count_ -= summary.mapped().size();
  table_.delete_key(IndexKey(KeyKind::segment_usage, {segment}));
  table_.discard_range(get_key_range(KeyKind::segment_summary, segment));
}

SegmentId SegmentUsage::find_unused_id(SegmentId first, SegmentId limit) const {
  for (const auto& [segment, entry] : entries_) {
    if (segment < limit) first = std::max(first, segment + 1);
  }
  return first;
}

void SegmentUsage::add_live_data(Position position, SummaryEntry owner) {
  split_range({position, owner.range.length}, layout_.get_segment_payload_size(), [&](StreamRange part) {
    const SegmentId segment = layout_.get_segment(part.position);
    Entry& entry = get_entry(segment);
    set_live_bytes(segment, entry, entry.live_bytes + part.length);
    entry.summary_checkpoint = next_checkpoint_;
    entry.is_collected = false;
    std::vector<SummaryEntry>& summary = unsaved_summaries_[segment];
    if (!summary.empty() && can_extend_entry(summary.back(), owner)) {
      summary.back().range.length += part.length;
    } else {
      summary.push_back({owner.copy, {owner.range.object, owner.range.offset, part.length}});
      ++unsaved_entry_count_;
      if (summary.size() == kMaxPartEntries) save_summary(segment);
    }
    owner.range.offset += part.length;
  });
}

void SegmentUsage::remove_live_data(StreamRange range) {
  split_range(range, layout_.get_segment_payload_size(), [&](StreamRange part) {
    const SegmentId segment = layout_.get_segment(part.position);
    Entry& entry = get_entry(segment);
    FHV_CHECK(entry.live_bytes >= part.length);
    set_live_bytes(segment, entry, entry.live_bytes - part.length);
  });
}

void SegmentUsage::queue_removals(const std::vector<StreamRange>& ranges) {
  queued_removals_.insert(queued_removals_.end(), ranges.begin(), ranges.end());
}

void SegmentUsage::run_removal_step() {
  for (std::size_t count = 0; count < kSegmentsPerStep && has_queued_removals(); ++count) {
    remove_live_data(queued_removals_.back());
    queued_removals_.pop_back();
  }
}

std::vector<SegmentId> SegmentUsage::find_unreferenced(const SealedPredicate& is_sealed) const {
  std::vector<SegmentId> segments;
  for (const auto& [rank, segment] : ranking_) {
    if (rank > 0 || segments.size() == kSegmentsPerStep) break;
    if (entries_.at(segment).pin_count == 0 && is_sealed(segment)) segments.push_back(segment);
  }
  return segments;
}

std::optional<SegmentId> SegmentUsage::take_victim(double max_live_fraction, std::uint64_t committed_number,
                                                   Instant max_halved_time, const SealedPredicate& is_sealed) {
  for (const auto& [rank, segment] : std::ranges::subrange(ranking_.lower_bound({1, 0}), ranking_.end())) {
    if (rank > max_live_fraction * kRankCount) break;
    Entry& entry = entries_.at(segment);
    if (entry.is_collected || entry.summary_checkpoint > committed_number || !is_sealed(segment)) continue;
    if (entry.pin_count > 0 || entry.halved_time > max_halved_time) continue;
    entry.is_collected = true;
    return segment;
  }
  return std::nullopt;
}

Result<std::vector<SummaryEntry>> SegmentUsage::read_summary(Table& table, SegmentId segment) {
  std::vector<SummaryEntry> summary;
  for (Table::Cursor cursor(table, get_key_range(KeyKind::segment_summary, segment)); cursor.is_valid();
       cursor.advance()) {
    const bool is_grouped = !get_key_text(cursor.get_key(), 2).empty();
    if (!(is_grouped ? decode_summary : decode_format_1_summary)(cursor.get_value(), summary)) {
      return make_error(ErrorCode::corrupt, "malformed summary of segment {:x}", segment);
    }
  }
  return summary;
}

bool SegmentUsage::has_segments(StreamRange range) const {
  bool has_all = true;
  split_range(range, layout_.get_segment_payload_size(),
              [&](StreamRange part) { has_all &= entries_.contains(layout_.get_segment(part.position)); });
  return has_all;
}

SegmentUsage::Entry& SegmentUsage::get_entry(SegmentId segment) {
  const auto [entry, is_new] = entries_.try_emplace(segment);
  if (is_new) ranking_.emplace(0, segment);
  return entry->second;
}

void SegmentUsage::change_pins(StreamRange range, int difference) {
  split_range(range, layout_.get_segment_payload_size(),
              [&](StreamRange part) { get_entry(layout_.get_segment(part.position)).pin_count += difference; });
}

void SegmentUsage::set_live_bytes(SegmentId segment, Entry& entry, std::uint64_t live_bytes) {
  live_bytes_ += live_bytes - entry.live_bytes;
  const std::uint64_t old_rank = get_rank(std::exchange(entry.live_bytes, live_bytes));
  if (const std::uint64_t rank = get_rank(live_bytes); rank != old_rank) {
    ranking_.erase({old_rank, segment});
    ranking_.emplace(rank, segment);
    if (old_rank > kRankCount / 2 && rank <= kRankCount / 2) entry.halved_time = get_time();
  }
  if (!std::exchange(entry.is_dirty, true)) dirty_segments_.push_back(segment);
}

std::uint64_t SegmentUsage::get_rank(std::uint64_t live_bytes) const {
  const std::uint64_t size = layout_.get_segment_payload_size();
  return (live_bytes * kRankCount + size - 1) / size;
}

}  // namespace fhv::store
