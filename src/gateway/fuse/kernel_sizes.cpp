#include "gateway/fuse/kernel_sizes.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace fhv::file {

void KernelSizes::File::record_latest(const Attributes& file) {
  if (file.change_time < latest_time) return;
  latest_size = file.size;
  latest_time = file.change_time;
}

void KernelSizes::File::add_offset(std::uint64_t offset) {
  const auto position = std::ranges::lower_bound(offsets, offset);
  if (position == offsets.end() || *position != offset) offsets.insert(position, offset);
  if (offsets.size() > kMaxOffsetCount) offsets.erase(offsets.begin() + 1);
}

void KernelSizes::File::discard_earlier_offsets() {
  if (offsets.size() == kMaxOffsetCount && lower_bound < offsets.back()) {
    for (std::uint64_t& offset : offsets) offset = std::max(offset, lower_bound);
  } else if (std::erase_if(offsets, [this](std::uint64_t offset) { return offset <= lower_bound; }) > 0) {
    add_offset(lower_bound);
  }
}

KernelSizes::File* KernelSizes::find_file(InodeNumber inode) {
  const auto entry = files_.find(inode);
  return entry != files_.end() ? &entry->second : nullptr;
}

const KernelSizes::File* KernelSizes::find_file(InodeNumber inode) const {
  const auto entry = files_.find(inode);
  return entry != files_.end() ? &entry->second : nullptr;
}

void KernelSizes::erase_if_unused(InodeNumber inode) {
  const File& state = files_.at(inode);
  if (state.lookup_count == 0 && state.handle_count == 0 && state.raise_count == 0) files_.erase(inode);
}

void KernelSizes::add_lookup(const Attributes& file) {
  ++files_
        .try_emplace(file.inode, File{.lower_bound = file.size,
                                      .confirmed_bound = file.size,
                                      .min_size = file.size,
                                      .upper_bound = file.size})
        .first->second.lookup_count;
  record_size(file);
}

void KernelSizes::remove_lookups(InodeNumber inode, std::uint64_t lookup_count) {
  File* state = find_file(inode);
  if (state == nullptr) return;
  state->lookup_count -= lookup_count;
  erase_if_unused(inode);
}

void KernelSizes::add_handle(InodeNumber inode) {
  if (File& state = files_[inode]; state.handle_count++ == 0) state.discard_earlier_offsets();
}

void KernelSizes::remove_handle(InodeNumber inode) {
  File& state = files_.at(inode);
  if (--state.handle_count > 0) return;
  // The kernel may now drop the inode, and rebuild it from an older reply.
  state.lower_bound = state.confirmed_bound = state.min_size;
  state.has_read_pages = false;  // The next open empties the cache.
  state.cached_end = 0;
  state.is_sqlite_database = false;
  erase_if_unused(inode);
}

bool KernelSizes::is_open(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr && state->handle_count > 0;
}

void KernelSizes::record_size(const Attributes& file) {
  File* state = find_file(file.inode);
  if (state == nullptr) return;
  state->record_latest(file);
  state->min_size = std::min(state->min_size, file.size);
  if (state->handle_count > 0 && file.change_time < state->min_time) return;
  state->lower_bound = std::min(state->lower_bound, file.size);
  state->confirmed_bound = std::min(state->confirmed_bound, file.size);
  state->raise_limit = std::min(state->raise_limit, file.size);
  state->add_offset(file.size);
  state->has_pending_shrink |= file.size < state->offsets.back();
}

void KernelSizes::record_exact_size(const Attributes& file, pid_t thread, std::uint64_t previous_size) {
  File* state = find_file(file.inode);
  if (state == nullptr) return;
  record_inode_lock(file.inode);
  state->zeroings.push_back({.thread = thread,
                             .offsets = {file.size, file.size},
                             .holds_inode_lock = true,
                             .id = ++last_zeroing_id_,
                             .is_awaited = true,
                             .change_time = file.change_time});
  // Recent kernels also zero from their old size, beyond which another client may have written.
  for (const std::uint64_t offset : state->offsets) {
    if (offset >= previous_size) break;
    const std::uint64_t last = state->offsets.size() == kMaxOffsetCount ? previous_size : offset;
    state->zeroings.push_back({.thread = thread,
                               .offsets = {offset, last},
                               .holds_inode_lock = true,
                               .id = ++last_zeroing_id_,
                               .is_awaited = offset < file.size && last >= state->confirmed_bound,
                               .change_time = state->min_time});
  }
  record_size(file);
  state->lower_bound = state->upper_bound = state->setattr_size = file.size;
  state->cached_end = std::min(state->cached_end, file.size);
  state->offsets = {file.size};
  state->min_time = file.change_time;
}

void KernelSizes::record_extension(InodeNumber inode, std::uint64_t end) {
  File* state = find_file(inode);
  if (state == nullptr) return;
  ++state->growth_count;
  if (end <= state->lower_bound) return;
  state->lower_bound = end;
  state->upper_bound = std::max(state->upper_bound, end);
  state->add_offset(end);
}

bool KernelSizes::is_at_least(InodeNumber inode, std::uint64_t size) const {
  const File* state = find_file(inode);
  return state != nullptr && state->confirmed_bound >= size;
}

std::optional<std::uint64_t> KernelSizes::find_exact_size(InodeNumber inode) const {
  if (!is_open(inode) || is_raising(inode)) return std::nullopt;
  const File& state = files_.at(inode);
  return state.confirmed_bound == state.upper_bound ? std::optional(state.upper_bound) : std::nullopt;
}

bool KernelSizes::has_shrunk(const Attributes& file) const {
  const File* state = find_file(file.inode);
  return state != nullptr && file.size < state->lower_bound && !has_grown_since(file);
}

bool KernelSizes::may_have_shrunk(const Attributes& file) const {
  const File* state = find_file(file.inode);
  return state != nullptr && file.size < state->upper_bound;
}

bool KernelSizes::has_grown_since(const Attributes& file) const {
  if (!is_open(file.inode)) return false;
  const File& state = files_.at(file.inode);
  return file.change_time < state.latest_time && file.size < std::max(state.latest_size, state.lower_bound);
}

std::uint64_t KernelSizes::get_latest_size(InodeNumber inode) const { return files_.at(inode).latest_size; }

std::uint64_t KernelSizes::get_upper_bound(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr ? state->upper_bound : 0;
}

Timestamp KernelSizes::get_latest_time(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr ? state->latest_time : std::numeric_limits<Timestamp>::min();
}

bool KernelSizes::discard_lost_changes(const Attributes& file, Timestamp previous_time) {
  File* state = find_file(file.inode);
  // A state that was recorded during the fetch can follow the loss.
  if (state == nullptr || file.change_time >= previous_time || state->latest_time != previous_time) return false;
  state->latest_size = file.size;
  state->latest_time = file.change_time;
  state->min_time = std::min(state->min_time, file.change_time);
  state->page_time = 0;
  return true;
}

std::uint64_t KernelSizes::get_growth_count(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr ? state->growth_count : 0;
}

void KernelSizes::confirm_upper_bound(const Attributes& file, std::uint64_t growth_count) {
  File* state = find_file(file.inode);
  if (state == nullptr || state->raise_count > 0 || state->growth_count != growth_count) return;
  state->upper_bound = std::min(state->upper_bound, file.size);
  std::vector<std::uint64_t>& offsets = state->offsets;
  for (std::uint64_t& offset : offsets) offset = std::min(offset, file.size);
  if (offsets.size() < kMaxOffsetCount) offsets.erase(std::ranges::unique(offsets).begin(), offsets.end());
}

bool KernelSizes::needs_raise(const Attributes& file, bool trusts_extensions) const {
  const File* state = find_file(file.inode);
  if (state == nullptr) return false;
  const std::uint64_t size =
      file.change_time < state->latest_time ? std::min(file.size, state->latest_size) : file.size;
  return size > (trusts_extensions ? state->lower_bound : state->confirmed_bound);
}

std::optional<std::uint64_t> KernelSizes::begin_raise(const Attributes& file, bool trusts_extensions) {
  File* state = find_file(file.inode);
  if (state == nullptr) return std::nullopt;
  state->record_latest(file);
  if (!needs_raise(file, trusts_extensions)) return std::nullopt;
  if (state->raise_count++ == 0) state->raise_limit = kMaxFileSize;
  // The kernel may have yet to apply a setattr, whose size would then replace that of the raise.
  if (std::ranges::any_of(state->zeroings, &PendingZeroing::holds_inode_lock)) {
    state->raise_limit = std::min(state->raise_limit, state->setattr_size);
  }
  state->add_offset(state->latest_size);
  state->upper_bound = std::max(state->upper_bound, state->latest_size);
  return state->latest_size;
}

void KernelSizes::end_raise(InodeNumber inode, std::uint64_t size) {
  File& state = files_.at(inode);
  --state.raise_count;
  size = std::min({size, state.latest_size, state.raise_limit});
  state.confirmed_bound = std::max(state.confirmed_bound, size);
  record_extension(inode, size);
  erase_if_unused(inode);
}

bool KernelSizes::is_raising(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr && state->raise_count > 0;
}

bool KernelSizes::take_pending_shrink(InodeNumber inode) {
  return std::exchange(files_.at(inode).has_pending_shrink, false);
}

void KernelSizes::discard_earlier_sizes(const Attributes& file) {
  File* state = find_file(file.inode);
  if (state == nullptr) return;
  state->record_latest(file);
  state->discard_earlier_offsets();
  if (state->lower_bound >= file.size) state->min_time = file.change_time;
}

void KernelSizes::add_append_offset(InodeNumber inode, std::uint64_t offset) {
  if (File* state = find_file(inode)) state->add_offset(offset);
}

bool KernelSizes::may_be_append_offset(InodeNumber inode, std::uint64_t offset) const {
  const File* state = find_file(inode);
  if (state == nullptr) return true;
  const std::vector<std::uint64_t>& offsets = state->offsets;
  if (offsets.size() == kMaxOffsetCount) return offset >= offsets.front() && offset <= offsets.back();
  return std::ranges::binary_search(offsets, offset);
}

void KernelSizes::record_possible_zeroing(const Attributes& file, pid_t thread, bool precedes_mapping,
                                          bool may_truncate) {
  File* state = find_file(file.inode);
  if (state == nullptr) return;
  // Every extension of a closed file has been applied.
  const bool keeps_size = state->handle_count > 0
                              ? state->confirmed_bound == file.size && state->upper_bound == file.size
                              : state->offsets == std::vector{file.size};
  if (keeps_size) return;
  state->upper_bound = std::max(state->upper_bound, file.size);
  std::vector<PendingZeroing>& zeroings = state->zeroings;
  const OffsetRange offsets{file.size, file.size};
  std::erase_if(zeroings, [&](const PendingZeroing& zeroing) {
    return zeroing.thread == thread && zeroing.offsets == offsets && !zeroing.holds_inode_lock && !zeroing.is_awaited;
  });
  zeroings.push_back({.thread = thread,
                      .offsets = offsets,
                      .id = ++last_zeroing_id_,
                      .is_awaited = may_truncate || has_shrunk(file),
                      .precedes_mapping = precedes_mapping,
                      .change_time = file.change_time});
  if (zeroings.size() <= kMaxZeroingCount) return;
  const auto oldest = std::ranges::find_if_not(zeroings, &PendingZeroing::holds_inode_lock);
  const auto next = std::ranges::find_if_not(oldest + 1, zeroings.end(), &PendingZeroing::holds_inode_lock);
  *next = {.offsets = {std::min(oldest->offsets.first, next->offsets.first),
                       std::max(oldest->offsets.last, next->offsets.last)},
           .assumed_end = std::max(oldest->assumed_end, next->assumed_end)};
  zeroings.erase(oldest);
}

void KernelSizes::record_request(InodeNumber inode, pid_t thread) {
  File* state = find_file(inode);
  if (state == nullptr || thread == 0) return;
  std::erase_if(state->zeroings, [thread](const PendingZeroing& zeroing) { return zeroing.thread == thread; });
}

void KernelSizes::record_inode_lock(InodeNumber inode) {
  File* state = find_file(inode);
  if (state == nullptr) return;
  std::erase_if(state->zeroings, std::mem_fn(&PendingZeroing::holds_inode_lock));
  state->truncation_time.reset();
}

bool KernelSizes::overtakes_setattr(const Attributes& file) const {
  const File* state = find_file(file.inode);
  return state != nullptr && std::ranges::any_of(state->zeroings, [&](const PendingZeroing& zeroing) {
           return zeroing.holds_inode_lock && zeroing.offsets.first < file.size;
         });
}

void KernelSizes::record_truncation(const Attributes& file) {
  if (File* state = find_file(file.inode)) state->truncation_time = file.change_time;
}

bool KernelSizes::overtakes_truncation(const Attributes& file) const {
  const File* state = find_file(file.inode);
  return state != nullptr && state->truncation_time && *state->truncation_time < file.change_time &&
         file.size > state->setattr_size;
}

void KernelSizes::confirm_truncation(const Attributes& file) {
  File* state = find_file(file.inode);
  if (state != nullptr && state->truncation_time < file.change_time) state->truncation_time.reset();
}

std::vector<PendingZeroing> KernelSizes::list_zeroings(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr ? state->zeroings : std::vector<PendingZeroing>{};
}

void KernelSizes::remove_zeroing(InodeNumber inode, std::uint64_t id) {
  std::erase_if(files_.at(inode).zeroings, [id](const PendingZeroing& zeroing) { return zeroing.id == id; });
}

void KernelSizes::stop_awaiting_zeroing(InodeNumber inode, std::uint64_t id, Instant assumed_end) {
  for (PendingZeroing& zeroing : files_.at(inode).zeroings) {
    if (zeroing.id != id) continue;
    zeroing.is_awaited = false;
    zeroing.assumed_end = std::max(zeroing.assumed_end, assumed_end);
  }
}

Instant KernelSizes::get_assumed_zeroing_end(InodeNumber inode, std::uint64_t end) const {
  Instant latest{};
  for (const PendingZeroing& zeroing : list_zeroings(inode)) {
    if (zeroing.offsets.first < end) latest = std::max(latest, zeroing.assumed_end);
  }
  return latest;
}

void KernelSizes::record_page_read(InodeNumber inode, Generation generation) {
  File& state = files_.at(inode);
  if (std::exchange(state.has_read_pages, true)) return;
  state.page_time = state.latest_time;
  state.page_generation = generation;
}

void KernelSizes::record_page_data(const Attributes& file, std::uint64_t end) {
  File& state = files_.at(file.inode);
  state.cached_end = std::max(state.cached_end, std::min(end, file.size));
  if (file.size >= state.latest_size) state.record_latest(file);
}

void KernelSizes::record_padded_pages(InodeNumber inode, std::uint64_t end) {
  File& state = files_.at(inode);
  state.cached_end = std::max(state.cached_end, std::min(end, state.upper_bound));
}

bool KernelSizes::may_have_truncated_pages(const Attributes& file) const {
  const File* state = find_file(file.inode);
  return state != nullptr && file.size < state->cached_end && !has_grown_since(file);
}

bool KernelSizes::may_have_cached_pages(InodeNumber inode) const {
  const File* state = find_file(inode);
  return state != nullptr && state->has_read_pages;
}

bool KernelSizes::may_have_pages_before(InodeNumber inode, Timestamp change_time) const {
  return may_have_cached_pages(inode) && files_.at(inode).page_time < change_time;
}

bool KernelSizes::may_have_pages_of_other_generation(InodeNumber inode, Generation generation) const {
  return may_have_cached_pages(inode) && files_.at(inode).page_generation != generation;
}

void KernelSizes::record_current_pages(const Attributes& file, Generation generation) {
  File* state = find_file(file.inode);
  if (state == nullptr) return;
  state->page_time = std::max(state->page_time, file.change_time);
  state->page_generation = generation;
}

}  // namespace fhv::file
