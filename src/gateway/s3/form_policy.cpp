#include "gateway/s3/form_policy.h"

#include <set>

#include "gateway/s3/json.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

using Json = nlohmann::json;

// A checksum can only make an upload fail.
bool needs_condition(std::string_view name) {
  return name != "policy" && name != "signature" && name != "x-amz-signature" && name != "awsaccesskeyid" &&
         !name.starts_with("x-ignore-") && !name.starts_with("x-amz-checksum-");
}

std::string get_text(const Json& value) { return value.is_string() ? value.get<std::string>() : value.dump(); }

// A browser takes the last of several media types, so each must have the prefix.
bool has_prefix(std::string_view name, std::string_view value, std::string_view prefix) {
  if (name != "content-type" || value.empty()) return value.starts_with(prefix);
  while (!value.empty()) {
    if (!trim_spaces(take_token(value, ',')).starts_with(prefix)) return false;
  }
  return true;
}

struct PolicyCheck {
  const std::vector<HttpHeader>& fields;
  std::set<std::string> checked_names;
  FormReader::SizeRange range;

  S3Status check_field(std::string_view field_name, const Json& operand, bool is_prefix) {
    const std::string name = convert_to_lower_case(field_name);
    const auto field = std::ranges::find(fields, name, &HttpHeader::name);
    const std::string value = field == fields.end() ? "" : field->value;
    checked_names.insert(name);
    if (is_prefix ? has_prefix(name, value, get_text(operand)) : value == get_text(operand)) return {};
    return make_s3_error(kAccessDenied, "The policy requires the field '{}' to {} '{}', but it is '{}'.", name,
                         is_prefix ? "start with" : "be", get_text(operand), value);
  }

  S3Status check_condition(const Json& condition) {
    if (condition.is_object() && condition.size() == 1)
      return check_field(condition.begin().key(), condition.begin().value(), false);
    const std::string name =
        condition.is_array() && condition.size() == 3 ? convert_to_lower_case(get_text(condition[0])) : "";
    if ((name == "eq" || name == "starts-with") && get_text(condition[1]).starts_with('$'))
      return check_field(get_text(condition[1]).substr(1), condition[2], name != "eq");
    if (name == "content-length-range") {
      const std::optional<std::uint64_t> minimum = parse_unsigned(get_text(condition[1]));
      const std::optional<std::uint64_t> maximum = parse_unsigned(get_text(condition[2]));
      range = {std::max(range.minimum, minimum.value_or(0)), std::min(range.maximum, maximum.value_or(0))};
      if (minimum && maximum) return {};
    }
    return make_s3_error(kInvalidPolicyDocument, "The policy's condition {} is invalid.", condition.dump());
  }
};

}  // namespace

S3Result<FormReader::SizeRange> check_form_policy(std::string_view policy, const std::vector<HttpHeader>& fields,
                                                  std::uint64_t unix_ms) {
  std::string encoded(policy);
  std::erase_if(encoded, [](char character) { return character == '\r' || character == '\n'; });
  FHV_TRY_VALUE(return, document, parse_json_object(decode_base64(encoded).value_or(""), kInvalidPolicyDocument));
  const std::string expiration = get_text(document["expiration"]);
  const std::optional<std::uint64_t> expiration_ms = parse_iso_date(expiration);
  if (!expiration_ms || !document["conditions"].is_array() || document["conditions"].empty() || document.size() != 2) {
    return make_s3_error(kInvalidPolicyDocument,
                         "The policy must consist of an 'expiration' in ISO 8601 and a list of 'conditions'.");
  }
  if (unix_ms > *expiration_ms) return make_s3_error(kAccessDenied, "The policy expired at {}.", expiration);
  PolicyCheck check{fields};
  for (const Json& condition : document["conditions"]) FHV_TRY(return, check.check_condition(condition));
  for (const HttpHeader& field : fields) {
    if (needs_condition(field.name) && !check.checked_names.contains(field.name))
      return make_s3_error(kAccessDenied, "The policy has no condition for the field '{}'.", field.name);
  }
  return check.range;
}

}  // namespace fhv::s3
