#pragma once

#include "gateway/s3/s3_error.h"
#include "volume/bucket/lifecycle_rules.h"

namespace fhv::s3 {

// Parses a LifecycleConfiguration. The result's document has an ID for each rule.
S3Result<bucket::LifecycleRules> parse_lifecycle_rules(std::string_view text);

}  // namespace fhv::s3
