#pragma once

// The headers and documents of object lock.

#include "gateway/s3/request.h"

namespace fhv::s3 {

// Returns the x-amz-object-lock-* headers of a new object, if it has any.
S3Result<std::optional<bucket::ObjectLock>> parse_lock_headers(const S3Request& request);
// An empty document has the mode `none`.
S3Result<bucket::Retention> parse_retention_document(std::string_view text);
S3Result<bool> parse_legal_hold_document(std::string_view text);
S3Result<bucket::LockRules> parse_lock_configuration(std::string_view text);

// Precondition: mode != none.
std::string_view get_mode_name(bucket::RetentionMode mode);
inline std::string_view get_legal_hold_name(bool is_on) { return is_on ? "ON" : "OFF"; }
Bytes format_retention_document(const bucket::Retention& retention);
Bytes format_lock_configuration(const bucket::LockRules& rules);

}  // namespace fhv::s3
