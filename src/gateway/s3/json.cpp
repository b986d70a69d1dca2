#include "gateway/s3/json.h"

#include "base/json_input.h"

namespace fhv::s3 {

S3Result<nlohmann::json> parse_json_object(std::string_view text, ErrorKind kind) {
  Result<nlohmann::json> document = fhv::parse_json_object<nlohmann::json>("The policy", text);
  if (!document) return make_s3_error(kind, "{}.", document.error().message);
  return std::move(*document);
}

}  // namespace fhv::s3
