#include "store/segment_usage.h"

#include "base/log.h"

namespace fhv::store {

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
  for (auto& [segment, summary] : std::exchange(unsaved_summaries_, {})) {
    table_.put_value(IndexKey(KeyKind::segment_summary, {segment, checkpoint_number}),
                     std::move(summary).finish_contiguous().view());
  }
  next_checkpoint_ = checkpoint_number + 1;
}

void SegmentUsage::save_step() {
  for (std::size_t count = 0; count < kSegmentsPerStep && !dirty_segments_.empty(); ++count) {
    if (const auto found = entries_.find(dirty_segments_.back()); found != entries_.end()) {
      found->second.is_dirty = false;
      table_.put_value(IndexKey(KeyKind::segment_usage, {found->first}), view_object(found->second.live_bytes));
    }
    dirty_segments_.pop_back();
  }
}

void SegmentUsage::remove_segment(SegmentId segment) {
  entries_.erase(segment);
  ranking_.erase({0, segment});
  unsaved_summaries_.erase(segment);
  table_.delete_key(IndexKey(KeyKind::segment_usage, {segment}));
  std::vector<std::string> summary_keys;
  for (Table::Cursor cursor(table_, get_key_range(KeyKind::segment_summary, segment)); cursor.is_valid();
       cursor.advance()) {
    summary_keys.emplace_back(cursor.get_key());
  }
  for (const std::string& key : summary_keys) table_.delete_key(key);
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
    Encoder& summary = unsaved_summaries_[segment];
    for (const auto number : {owner.copy, owner.range.object, owner.range.offset, part.length}) summary.write(number);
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
    for (Decoder decoder(cursor.get_value(), nullptr); !decoder.is_complete();) {
      SummaryEntry& entry = summary.emplace_back();
      for (auto* number : {&entry.copy, &entry.range.object, &entry.range.offset, &entry.range.length}) {
        decoder.read(*number);
      }
      if (entry.range.length == 0) return make_error(ErrorCode::corrupt, "malformed summary of segment {:x}", segment);
    }
  }
  return summary;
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
