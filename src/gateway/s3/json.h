#pragma once

#include <nlohmann/json.hpp>

#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

// Fails with `kind` unless check_json_object accepts `text`.
S3Result<nlohmann::json> parse_json_object(std::string_view text, ErrorKind kind);

}  // namespace fhv::s3
