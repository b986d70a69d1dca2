#include "volume/bucket/read_conditions.h"

#include "volume/bucket/commands.h"

namespace fhv::bucket {

ReadVerdict evaluate_conditions(const ReadConditions& conditions, const ObjectInfo& info,
                                std::uint64_t rollback_unix_ms) {
  const auto& [if_match, if_none_match, modified_since, unmodified_since, range_etag, redirect_header] = conditions;
  if (redirect_header && std::ranges::count(info.attributes.headers, *redirect_header, &Header::name) != 0)
    return ReadVerdict::redirected;
  const auto modified_seconds = static_cast<std::int64_t>(info.modified_unix_ms / 1000);
  const auto published_seconds = std::max(modified_seconds, static_cast<std::int64_t>(info.published_unix_ms / 1000));
  const auto rollback_seconds = static_cast<std::int64_t>(rollback_unix_ms / 1000);
  // A date during the upload, or up to a rollback, belongs to another object, unless it is this one's Last-Modified.
  const auto is_modified_since = [&](std::int64_t seconds) {
    return seconds != modified_seconds && (seconds < published_seconds || seconds <= rollback_seconds);
  };
  const auto matches_etag = [&](const EtagList& list) {
    return list.matches_any || std::ranges::count(list.etags, info.attributes.etag) != 0;
  };
  if (if_match ? !matches_etag(*if_match) : unmodified_since && is_modified_since(*unmodified_since))
    return ReadVerdict::failed;
  const bool is_unchanged =
      if_none_match ? matches_etag(*if_none_match) : modified_since && !is_modified_since(*modified_since);
  return is_unchanged ? ReadVerdict::not_modified : ReadVerdict::met;
}

bool is_range_outdated(const ReadConditions& conditions, const ObjectInfo& info) {
  return conditions.range_etag && *conditions.range_etag != info.attributes.etag;
}

}  // namespace fhv::bucket
