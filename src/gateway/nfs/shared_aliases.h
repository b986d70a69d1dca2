#pragma once

#include <deque>
#include <map>

#include "protocol/client_messages.h"

namespace fhv::file {

// Copies of the latest aliases of all connections (see ResendDetector), for a retry that follows a reconnection.
class SharedAliases {
 public:
  void record_alias(const std::string& address, std::uint64_t content_hash, RequestAlias alias) {
    if (!aliases_.try_emplace({address, content_hash}, alias).second) return;
    insertion_order_.emplace_back(address, content_hash);
    if (insertion_order_.size() <= kMaxAliasCount) return;
    aliases_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
  bool has_aliases(const std::string& address) const {
    const auto entry = aliases_.lower_bound({address, 0});
    return entry != aliases_.end() && entry->first.first == address;
  }
  std::optional<RequestAlias> find_alias(const std::string& address, std::uint64_t content_hash) const {
    const auto entry = aliases_.find({address, content_hash});
    return entry != aliases_.end() ? std::optional(entry->second) : std::nullopt;
  }
  void remove_alias(const std::string& address, std::uint64_t content_hash) { aliases_.erase({address, content_hash}); }

 private:
  using Key = std::pair<std::string, std::uint64_t>;
  static constexpr std::size_t kMaxAliasCount = 65536;

  std::map<Key, RequestAlias> aliases_;
  std::deque<Key> insertion_order_;
};

}  // namespace fhv::file
