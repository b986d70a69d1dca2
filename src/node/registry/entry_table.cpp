#include "node/registry/entry_table.h"

#include <algorithm>

#include "node/metadata.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxReplyBytes = kMiB;
constexpr std::size_t kFieldOverhead = 8;

}  // namespace

std::size_t estimate_entry_size(const AdminEntry& entry) {
  std::size_t size = kFieldOverhead + entry.key.size() + entry.value.size();
  for (const std::string& label : entry.labels) size += kFieldOverhead + label.size();
  return size;
}

EntryTable::EntryTable(Store& store, std::vector<EntrySlot> slots) : store_(store) {
  for (EntrySlot& slot : slots) {
    next_index_ = std::max(next_index_, slot.index + 1);
    const std::string key = slot.entry.key;
    if (key.empty()) {
      free_indexes_.push_back(slot.index);
    } else {
      bytes_by_type_[key.front()] += estimate_entry_size(slot.entry);
      slots_.emplace(key, std::move(slot));
    }
  }
}

bool EntryTable::merge_entry(AdminEntry entry) {
  const auto [position, is_new] = slots_.try_emplace(entry.key);
  EntrySlot& slot = position->second;
  if (!is_new && slot.entry.version >= entry.version) return false;
  std::size_t& byte_count = bytes_by_type_[entry.key.front()];
  if (!is_new) {
    byte_count -= estimate_entry_size(slot.entry);
  } else if (free_indexes_.empty()) {
    slot.index = next_index_++;
  } else {
    slot.index = free_indexes_.back();
    free_indexes_.pop_back();
  }
  byte_count += estimate_entry_size(entry);
  entry.value = Bytes::copy_from(entry.value.view());  // It would retain the whole message.
  slot.entry = std::move(entry);
  save_entry_slot(store_, slot);
  remove_oldest_entries(EntryType::operator_audit, kMaxOperatorAuditBytes);
  remove_oldest_entries(EntryType::tenant_audit, kMaxTenantAuditBytes);
  return true;
}

void EntryTable::remove_oldest_entries(EntryType type, std::size_t max_bytes) {
  for (std::size_t& byte_count = bytes_by_type_[std::to_underlying(type)]; byte_count > max_bytes;) {
    const auto oldest = slots_.lower_bound({std::to_underlying(type)});
    byte_count -= estimate_entry_size(oldest->second.entry);
    free_indexes_.push_back(oldest->second.index);
    save_entry_slot(store_, {oldest->second.index});
    slots_.erase(oldest);
  }
}

const AdminEntry* EntryTable::find_entry(const std::string& key) const {
  const auto found = slots_.find(key);
  return found == slots_.end() ? nullptr : &found->second.entry;
}

EntriesReply EntryTable::read_entries(const ReadEntriesRequest& request) const {
  EntriesReply reply;
  std::size_t byte_count = 0;
  for (auto position = std::reverse_iterator(slots_.lower_bound(request.end));
       position != slots_.rend() && position->first >= request.start; ++position) {
    const AdminEntry& entry = position->second.entry;
    if (!request.label.empty() && std::ranges::count(entry.labels, request.label) == 0) continue;
    reply.is_truncated = reply.entries.size() == request.max_count || byte_count >= kMaxReplyBytes;
    if (reply.is_truncated) break;
    byte_count += estimate_entry_size(entry);
    reply.entries.push_back(entry);
  }
  return reply;
}

}  // namespace fhv
