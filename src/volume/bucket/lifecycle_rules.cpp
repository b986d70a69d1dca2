#include "volume/bucket/lifecycle_rules.h"

namespace fhv::bucket {

bool LifecycleRule::matches_object(std::string_view key, const ObjectInfo& info) const {
  const auto has_tag = [&](const Header& tag) { return std::ranges::count(info.attributes.tags, tag) != 0; };
  return key.starts_with(prefix) && info.size >= min_size && (!size_limit || info.size < *size_limit) &&
         std::ranges::all_of(tags, has_tag);
}

std::optional<LifecycleRules::Expiration> LifecycleRules::find_expiration(std::string_view key,
                                                                          const ObjectInfo& info) const {
  // A writer's slow clock can make modified_unix_ms too early, and an owner's fast one too late.
  const std::uint64_t start_unix_ms = info.published_unix_ms != 0 ? info.published_unix_ms : info.modified_unix_ms;
  std::optional<Expiration> earliest;
  for (const LifecycleRule& rule : rules) {
    if ((rule.expiration_day_count == 0 && !rule.expiration_unix_ms) || !rule.matches_object(key, info)) continue;
    const std::uint64_t unix_ms =
        rule.expiration_unix_ms.value_or(compute_due_time(start_unix_ms, rule.expiration_day_count));
    if (!earliest || unix_ms < earliest->unix_ms) earliest = {unix_ms, &rule};
  }
  return earliest;
}

}  // namespace fhv::bucket
