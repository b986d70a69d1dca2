#include "node/identity/boot_history.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <span>
#include <utility>

namespace fhv {
namespace {

bool is_evicted(const BootHistory& boots, LogPosition position) {
  const auto is_later = [&](const BootRecord& boot) { return boot.number == 0 || boot.number > position.boot_number; };
  return boots.size() >= kMaxBootCount && position.boot_number != 0 && std::ranges::all_of(boots, is_later);
}

// Returns all boots if `first_boot` is not listed.
std::span<const BootRecord> list_boots_since(const BootHistory& boots, BootId first_boot) {
  const auto first = std::ranges::find(boots, first_boot, &BootRecord::id);
  return {first == boots.end() ? boots.begin() : first, boots.end()};
}

}  // namespace

void add_boot(BootHistory& boots, BootId boot, std::uint64_t recovered_offset) {
  if (!boots.empty()) boots.back().end_offset = recovered_offset;
  for (; boots.size() >= kMaxBootCount; boots.erase(boots.begin())) {
    if (!boots[0].is_rolled_back) continue;
    boots[1].is_rolled_back = true;
    boots[1].lost_offset.reset();
  }
  boots.push_back({.id = boot, .number = boots.empty() ? 1 : boots.back().number + 1});
}

bool record_lost_position(BootHistory& boots, LogPosition position) {
  if (!position.boot || position.boot == boots.back().id) return false;
  const auto boot = std::ranges::find(boots, position.boot, &BootRecord::id);
  if (boot != boots.end()) {
    if (position.offset <= boot->end_offset || std::exchange(boot->is_rolled_back, true)) return false;
    boot->lost_offset = position.offset;
    return true;
  }
  if (is_evicted(boots, position)) return false;
  // The disk lacks that whole boot. An outdated keeper can report one long after the volumes have recovered from its
  // loss, so it does not count against the boots that are known to be later.
  const auto later_boot = std::find_if(boots.begin(), boots.end() - 1, [&](const BootRecord& listed) {
    return position.boot_number != 0 && listed.number > position.boot_number;
  });
  boots.insert(later_boot, {.id = position.boot, .is_rolled_back = true, .lost_offset = position.offset});
  return true;
}

bool raise_lost_offset(BootHistory& boots, LogPosition position) {
  const auto boot = std::ranges::find(boots, position.boot, &BootRecord::id);
  if (boot == boots.end() || !boot->lost_offset || position.offset <= *boot->lost_offset) return false;
  boot->lost_offset = position.offset;
  return true;
}

bool raise_boot_number(BootHistory& boots, LogPosition position) {
  if (position.boot == boots.back().id || position.boot_number < boots.back().number) return false;
  boots.back().number = position.boot_number + 1;
  return true;
}

void mark_earlier_boots_unchecked(BootHistory& boots) {
  for (BootRecord& boot : std::span(boots).first(boots.size() - 1)) boot.is_unchecked = true;
}

DiskState get_disk_state(const BootHistory& boots, BootId first_boot, DiskState keeper_verdict) {
  if (first_boot == boots.back().id) return DiskState::confirmed;
  const std::span later_boots = list_boots_since(boots, first_boot);
  if (std::ranges::any_of(later_boots, &BootRecord::is_rolled_back)) return DiskState::rolled_back;
  if (later_boots.front().id != first_boot || std::ranges::any_of(later_boots, &BootRecord::is_unchecked))
    return DiskState::unchecked;
  return keeper_verdict;
}

std::vector<LostPosition> list_lost_positions(const BootHistory& boots, BootId first_boot) {
  std::vector<LostPosition> positions;
  for (const BootRecord& boot : list_boots_since(boots, first_boot)) {
    if (boot.is_rolled_back)
      positions.push_back({boot.id, boot.lost_offset.value_or(std::numeric_limits<std::uint64_t>::max())});
  }
  return positions;
}

bool covers_lost_positions(const BootHistory& boots, const LostLog& log) {
  const auto first = std::ranges::find(boots, log.listed_boot, &BootRecord::id);
  auto end = first;
  for (const LostPosition& position : log.positions) {
    const auto boot = std::ranges::find(boots, position.boot, &BootRecord::id);
    // A disk that lacked the listed boot has also reported the losses that precede it.
    if (boot < first) continue;
    if (boot == boots.end() || boot->end_offset < position.offset) return false;
    end = std::max(end, boot + 1);
  }
  // A position can be that of another old disk, which holds it but knows what it lacks itself.
  return first != end && std::none_of(first, end, std::mem_fn(&BootRecord::is_rolled_back));
}

}  // namespace fhv
