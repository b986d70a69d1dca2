#include "gateway/s3/json.h"

#include <set>

namespace fhv::s3 {

S3Result<nlohmann::json> parse_json_object(std::string_view text, ErrorKind kind) {
  using Event = nlohmann::json::parse_event_t;
  constexpr int kMaxDepth = 8;
  std::vector<std::set<std::string>> names_by_depth(kMaxDepth + 1);
  std::string violation;
  // The parser would keep only the last value of a repeated name.
  const auto check_event = [&](int depth, Event event, const nlohmann::json& value) {
    if (depth >= kMaxDepth) {
      violation = fmt::format("has more than {} levels", kMaxDepth);
    } else if (event == Event::object_start) {
      names_by_depth[depth + 1].clear();
    } else if (event == Event::key && !names_by_depth[depth].insert(value.get<std::string>()).second) {
      violation = fmt::format("repeats the name {} in one object", value.dump());
    }
    return true;
  };
  nlohmann::json document = nlohmann::json::parse(text, check_event, /*allow_exceptions=*/false);
  if (!document.is_object() || text.contains('\0')) violation = "is not a valid JSON object";
  if (!violation.empty()) return make_s3_error(kind, "The policy {}.", violation);
  return document;
}

}  // namespace fhv::s3
