#include "node/identity/boot_history.h"

#include <algorithm>
#include <span>
#include <utility>

namespace fhv {
namespace {

bool is_evicted(const BootHistory& boots, LogPosition position) {
  const auto is_later = [&](const BootRecord& boot) { return boot.number == 0 || boot.number > position.boot_number; };
  return boots.size() >= kMaxBootCount && position.boot_number != 0 && std::ranges::all_of(boots, is_later);
}

}  // namespace

void add_boot(BootHistory& boots, BootId boot, std::uint64_t recovered_offset) {
  if (!boots.empty()) boots.back().end_offset = recovered_offset;
  for (; boots.size() >= kMaxBootCount; boots.erase(boots.begin())) boots[1].is_rolled_back |= boots[0].is_rolled_back;
  boots.push_back({.id = boot, .number = boots.empty() ? 1 : boots.back().number + 1});
}

bool record_lost_position(BootHistory& boots, LogPosition position) {
  if (!position.boot || position.boot == boots.back().id) return false;
  const auto boot = std::ranges::find(boots, position.boot, &BootRecord::id);
  if (boot != boots.end()) return position.offset > boot->end_offset && !std::exchange(boot->is_rolled_back, true);
  if (is_evicted(boots, position)) return false;
  // The disk lacks that whole boot. An outdated keeper can report one long after the volumes have recovered from its
  // loss, so it does not count against the boots that are known to be later.
  const auto later_boot = std::find_if(boots.begin(), boots.end() - 1, [&](const BootRecord& listed) {
    return position.boot_number != 0 && listed.number > position.boot_number;
  });
  boots.insert(later_boot, {.id = position.boot, .is_rolled_back = true});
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
  const auto first = std::ranges::find(boots, first_boot, &BootRecord::id);
  const std::span later_boots(first == boots.end() ? boots.begin() : first, boots.end());
  if (std::ranges::any_of(later_boots, &BootRecord::is_rolled_back)) return DiskState::rolled_back;
  if (first == boots.end() || std::ranges::any_of(later_boots, &BootRecord::is_unchecked)) return DiskState::unchecked;
  return keeper_verdict;
}

}  // namespace fhv
