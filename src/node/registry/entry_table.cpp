#include "node/registry/entry_table.h"

#include <algorithm>

#include "node/metadata.h"
#include "protocol/audit_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxReplyBytes = kMiB;
constexpr std::size_t kFieldOverhead = 8;

EntryType get_type(const AdminEntry& entry) { return static_cast<EntryType>(entry.key.front()); }

std::optional<std::string> find_audit_sender(const AdminEntry& entry) {
  if (get_type(entry) == EntryType::operator_audit) return "";
  if (get_type(entry) != EntryType::tenant_audit) return std::nullopt;
  const AuditEvent event = decode<AuditEvent>(entry.value).value_or(AuditEvent{});
  return event.tenant.empty() ? "credential " + event.credential : "tenant " + event.tenant;
}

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
      add_event(slot.entry);
      slots_.emplace(key, std::move(slot));
    }
  }
}

bool EntryTable::merge_entry(AdminEntry entry) {
  const auto [position, is_new] = slots_.try_emplace(entry.key);
  EntrySlot& slot = position->second;
  if (!is_new && slot.entry.version >= entry.version) return false;
  if (!is_new) {
    remove_event(slot.entry);
  } else if (free_indexes_.empty()) {
    slot.index = next_index_++;
  } else {
    slot.index = free_indexes_.back();
    free_indexes_.pop_back();
  }
  add_event(entry);
  entry.value = Bytes::copy_from(entry.value.view());  // It would retain the whole message.
  slot.entry = std::move(entry);
  save_entry_slot(store_, slot);
  remove_oldest_entries(EntryType::operator_audit, kMaxOperatorAuditBytes);
  remove_oldest_entries(EntryType::tenant_audit, kMaxTenantAuditBytes);
  return true;
}

void EntryTable::add_event(const AdminEntry& entry) {
  const std::optional<std::string> name = find_audit_sender(entry);
  if (!name) return;
  AuditEvents& events = events_by_type_[get_type(entry)];
  SenderEvents& sender = events.senders[*name];
  sender.keys.insert(entry.key);
  sender.byte_count += estimate_entry_size(entry);
  events.byte_count += estimate_entry_size(entry);
}

void EntryTable::remove_event(const AdminEntry& entry) {
  const std::optional<std::string> name = find_audit_sender(entry);
  if (!name) return;
  AuditEvents& events = events_by_type_.at(get_type(entry));
  SenderEvents& sender = events.senders.at(*name);
  sender.keys.erase(entry.key);
  sender.byte_count -= estimate_entry_size(entry);
  events.byte_count -= estimate_entry_size(entry);
  if (sender.keys.empty()) events.senders.erase(*name);
}

void EntryTable::remove_oldest_entries(EntryType type, std::size_t max_bytes) {
  for (const AuditEvents& events = events_by_type_[type]; events.byte_count > max_bytes;) {
    const auto largest =
        std::ranges::max_element(events.senders, {}, [](const auto& sender) { return sender.second.byte_count; });
    const auto oldest = slots_.find(*largest->second.keys.begin());
    remove_event(oldest->second.entry);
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
