#pragma once

#include "gateway/s3/form_reader.h"

namespace fhv::s3 {

// Checks `fields`, which include "bucket", against the base64 `policy` of a POST form, and returns the sizes that it
// allows. A field that no condition names is refused.
S3Result<FormReader::SizeRange> check_form_policy(std::string_view policy, const std::vector<HttpHeader>& fields,
                                                  std::uint64_t unix_ms);

}  // namespace fhv::s3
