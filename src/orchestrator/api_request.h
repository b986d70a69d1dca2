#pragma once

// What the handlers of the HTTP API receive and return.

#include <nlohmann/json.hpp>

#include "fleet/creation_tag.h"
#include "http/server.h"
#include "orchestrator/api_access.h"
#include "orchestrator/json.h"

namespace fhv {

inline constexpr std::string_view kJsonType = "application/json";

struct ApiReply {
  std::string body;
  int status = 200;
  std::string_view content_type = kJsonType;
};

// Reads the keys of a JSON body, or the parameters of a query. A null value counts as absent, and so does an invalid
// one, which finish then reports.
class FieldReader {
 public:
  // An empty body is an empty object.
  static FieldReader from_body(std::string_view body);
  static FieldReader from_query(std::string_view query);

  std::string read_text(const std::string& key);
  std::optional<std::uint64_t> read_integer(const std::string& key);
  // Bytes, or a text such as "10G".
  std::optional<std::uint64_t> read_size(const std::string& key);
  std::optional<bool> read_flag(const std::string& key);
  std::optional<std::vector<std::string>> read_texts(const std::string& key);
  // Fails with `invalid_argument` for invalid input, and for a key that was not read.
  Status finish() const;

 private:
  // Returns null, and records an error that names `expected_type`, unless `is_valid` accepts the value.
  Json take_value(const std::string& key, std::string_view expected_type, bool (*is_valid)(const Json&));

  Json object_ = Json::object();
  std::vector<std::string> known_keys_;
  bool is_query_ = false;
  Status status_;
};

struct ApiRequest {
  std::string_view path;
  std::vector<std::string> parameters;  // The decoded `*` segments of the route.
  FieldReader query;
  std::string body;
  std::string initiator;
  ApiCaller caller;
  std::string idempotency_key;
  // For a tenant's token on a route of one volume, the volume that was authorized. A handler must act on no other.
  VolumeId volume_id;

  // Equal for the repetitions of a request with an idempotency key, and 0 without one. `context` is hashed too.
  std::uint64_t compute_repetition_hash(std::string_view context = {}) const;
  CreationTag compute_creation_tag() const { return static_cast<CreationTag>(compute_repetition_hash()); }
};

}  // namespace fhv
