#pragma once

// What one node has served to one tenant since its disk was formatted, as an administrative entry. Only that node adds
// to it, and no move, split or deletion of a volume touches it, so the sum over all nodes counts nothing twice.

#include <fmt/format.h>

#include <utility>

#include "protocol/entry_messages.h"

namespace fhv {

struct UsageCounters {
  std::uint64_t request_count = 0;
  std::uint64_t sent_bytes = 0;      // To the tenant.
  std::uint64_t received_bytes = 0;  // From the tenant.

  UsageCounters& operator+=(const UsageCounters& other) {
    request_count += other.request_count;
    sent_bytes += other.sent_bytes;
    received_bytes += other.received_bytes;
    return *this;
  }
  std::uint64_t get_version() const { return request_count + sent_bytes + received_bytes; }
};

// A tenant's name has no control character.
inline std::string make_usage_key(std::string_view tenant, NodeId node) {
  return fmt::format("{}{}\n{:016x}", std::to_underlying(EntryType::usage), tenant, node.value);
}
inline std::string get_usage_tenant(const std::string& key) { return key.substr(1, key.rfind('\n') - 1); }

// Selects the entries of `tenant`, or of all if that is empty.
inline ReadEntriesRequest make_usage_query(std::string_view tenant) {
  constexpr char kType = std::to_underlying(EntryType::usage);
  if (tenant.empty()) return {{kType}, {kType + 1}};
  return {make_usage_key(tenant, {0}), make_usage_key(tenant, {UINT64_MAX}) + '\0'};
}

}  // namespace fhv
