#include "protocol/inventory_messages.h"

#include <algorithm>
#include <set>
#include <unordered_map>

namespace fhv {
namespace {

// An editor finds its own edit among these if another one has completed its ballot.
constexpr std::size_t kMaxEditIdCount = 256;

bool merge_names(std::vector<std::string>& names, const std::vector<std::string>& additions) {
  if (additions.empty()) return false;
  std::set<std::string> merged(names.begin(), names.end());
  merged.insert(additions.begin(), additions.end());
  const bool has_grown = merged.size() > names.size();
  names.assign(merged.begin(), merged.end());
  return has_grown;
}

}  // namespace

bool merge_revocations(Revocations& revocations, const Revocations& additions) {
  const bool has_new_credential = merge_names(revocations.credential_names, additions.credential_names);
  return merge_names(revocations.token_names, additions.token_names) || has_new_credential;
}

std::string compute_revocations_digest(const Revocations& revocations) {
  return std::string(view_as_bytes(compute_digest(encode(revocations).view())));
}

PublishedInventory apply_edit(PublishedInventory base, const InventoryEdit& edit) {
  ++base.version;
  const std::set<std::string> removed_names(edit.removed_names.begin(), edit.removed_names.end());
  std::erase_if(base.nodes, [&](const NodeEntry& node) { return removed_names.contains(node.name); });
  std::unordered_map<std::string, std::size_t> indexes;
  for (std::size_t index = 0; index < base.nodes.size(); ++index) indexes.emplace(base.nodes[index].name, index);
  for (const NodeEntry& node : edit.stored_nodes) {
    const auto [entry, is_new] = indexes.emplace(node.name, base.nodes.size());
    (is_new ? base.nodes.emplace_back() : base.nodes[entry->second]) = node;
  }
  base.non_voters = edit.non_voters;
  if (base.edit_ids.size() == kMaxEditIdCount) base.edit_ids.erase(base.edit_ids.begin());
  base.edit_ids.push_back(edit.id);
  return base;
}

std::string compute_join_proof(const Block256& root_key, const std::string& credential_name,
                               std::uint64_t expiry_unix_ms) {
  return format_secret(compute_mac(root_key, "fhv join token", fmt::format("{} {}", expiry_unix_ms, credential_name)));
}

}  // namespace fhv
