#pragma once

// The conditions of a get. The owner evaluates them, so that it neither sends nor bills data that the client would not
// receive.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace fhv::bucket {

struct ObjectInfo;

struct EtagList {
  bool matches_any = false;
  std::vector<std::string> etags;  // Without quotes.
};

struct ReadConditions {
  std::optional<EtagList> if_match;
  std::optional<EtagList> if_none_match;
  std::optional<std::int64_t> modified_since;  // In Unix seconds, like the next.
  std::optional<std::int64_t> unmodified_since;
  // If-Range. Two versions can share a date, so only the ETag is a strong validator (RFC 9110, section 13.1.5).
  std::optional<std::string> range_etag;
  std::optional<std::string> redirect_header;  // An object that has this header is answered without its data.
};

enum class ReadVerdict : std::uint8_t { met, not_modified, failed, redirected };

// In the order of RFC 9110, section 13.2.2. `rollback_unix_ms` is as in ObjectReply.
ReadVerdict evaluate_conditions(const ReadConditions& conditions, const ObjectInfo& info,
                                std::uint64_t rollback_unix_ms);
// True if the whole object replaces the requested range.
bool is_range_outdated(const ReadConditions& conditions, const ObjectInfo& info);

}  // namespace fhv::bucket
