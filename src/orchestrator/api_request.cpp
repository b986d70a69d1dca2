#include "orchestrator/api_request.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "base/codec.h"
#include "base/json_input.h"
#include "base/quantity.h"
#include "http/percent_encoding.h"
#include "rpc/crypto.h"

namespace fhv {
namespace {

constexpr std::ptrdiff_t kMaxQueryParameterCount = 64;

// A query has only text, which stands for a number or a boolean as it would in JSON. Returns null for any other.
Json parse_query_scalar(const std::string& text) {
  return text.find_first_of("[{") == std::string::npos ? Json::parse(text, nullptr, false) : Json();
}

}  // namespace

FieldReader FieldReader::from_body(std::string_view body) {
  FieldReader reader;
  if (body.empty()) return reader;
  if (Result<Json> object = parse_json_object<Json>("the request body", body)) {
    reader.object_ = std::move(*object);
  } else {
    reader.status_ = std::unexpected(std::move(object.error()));
  }
  return reader;
}

FieldReader FieldReader::from_query(std::string_view query) {
  FieldReader reader;
  reader.is_query_ = true;
  if (std::ranges::count(query, '&') >= kMaxQueryParameterCount) {
    reader.status_ =
        make_error(ErrorCode::invalid_argument, "the query has more than {} parameters", kMaxQueryParameterCount);
    return reader;
  }
  while (!query.empty()) {
    const std::string_view pair = query.substr(0, query.find('&'));
    query.remove_prefix(std::min(pair.size() + 1, query.size()));
    const std::size_t separator = pair.find('=');
    const std::optional<std::string> value = decode_percent(pair.substr(separator + 1), true);
    if (separator != std::string_view::npos && value) {
      reader.object_[std::string(pair.substr(0, separator))] = *value;
    } else if (!pair.empty()) {
      reader.status_ = make_error(ErrorCode::invalid_argument, "query parameter {:?} is not KEY=VALUE", pair);
    }
  }
  return reader;
}

Json FieldReader::take_value(const std::string& key, std::string_view expected_type, bool (*is_valid)(const Json&)) {
  known_keys_.push_back(key);
  const auto found = object_.find(key);
  if (found == object_.end() || found->is_null()) return {};
  if (is_valid(*found)) return *found;
  if (Json parsed = is_query_ ? parse_query_scalar(found->get<std::string>()) : Json(); is_valid(parsed)) return parsed;
  status_ = make_error(ErrorCode::invalid_argument, "{} is {}, but must be {}", key,
                       found->is_structured() ? found->type_name() : dump_json(*found), expected_type);
  return {};
}

std::string FieldReader::read_text(const std::string& key) {
  const Json value = take_value(key, "a string", [](const Json& json) { return json.is_string(); });
  return value.is_null() ? std::string() : value.get<std::string>();
}

std::optional<std::uint64_t> FieldReader::read_integer(const std::string& key) {
  const Json value = take_value(key, "an unsigned integer", [](const Json& json) { return json.is_number_unsigned(); });
  return value.is_null() ? std::nullopt : std::optional(value.get<std::uint64_t>());
}

std::optional<std::uint64_t> FieldReader::read_size(const std::string& key) {
  const Json value = take_value(key, R"(bytes, or a string such as "10G")",
                                [](const Json& json) { return json.is_number_unsigned() || json.is_string(); });
  if (!value.is_string()) return value.is_null() ? std::nullopt : std::optional(value.get<std::uint64_t>());
  const Result<std::uint64_t> size = parse_size(value.get<std::string>());
  if (size) return *size;
  status_ = make_error(ErrorCode::invalid_argument, "{}: {}", key, size.error().message);
  return std::nullopt;
}

std::optional<bool> FieldReader::read_flag(const std::string& key) {
  const Json value = take_value(key, "true or false", [](const Json& json) { return json.is_boolean(); });
  return value.is_null() ? std::nullopt : std::optional(value.get<bool>());
}

std::optional<std::vector<std::string>> FieldReader::read_texts(const std::string& key) {
  const Json value = take_value(key, "an array of strings", [](const Json& json) {
    return json.is_array() && std::ranges::all_of(json, &Json::is_string);
  });
  return value.is_null() ? std::nullopt : std::optional(value.get<std::vector<std::string>>());
}

Status FieldReader::finish() const {
  for (const auto& [key, value] : object_.items()) {
    if (std::ranges::count(known_keys_, key) > 0) continue;
    return make_error(ErrorCode::invalid_argument, "unexpected {} {:?}: expected {}",
                      is_query_ ? "query parameter" : "key", key,
                      known_keys_.empty() ? "none" : fmt::format("one of {}", fmt::join(known_keys_, ", ")));
  }
  return status_;
}

std::uint64_t ApiRequest::compute_repetition_hash(std::string_view context) const {
  if (idempotency_key.empty()) return 0;
  // This type sorts the keys of an object.
  const std::string sorted_body = parse_json_object<nlohmann::json>("", body).value_or(nlohmann::json::object()).dump();
  const std::vector<std::string> parts{idempotency_key, caller.tenant, std::string(path), sorted_body,
                                       std::string(context)};
  std::uint64_t hash = 0;
  std::memcpy(&hash, compute_digest(encode(parts).view()).data(), sizeof hash);
  return hash | 1;
}

}  // namespace fhv
