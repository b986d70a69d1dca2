#pragma once

// An ACL is always a canned one, and the bucket's owner owns every object. Grants to single users need a policy.

#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

using bucket::CannedAcl;

S3Result<CannedAcl> parse_canned_acl(std::string_view name);
std::string_view get_acl_name(CannedAcl acl);
// Fails with NotImplemented unless the AccessControlPolicy `text` has exactly the grants of a canned ACL.
S3Result<CannedAcl> parse_acl_document(std::string_view text, std::string_view owner);
Bytes format_acl_document(CannedAcl acl, std::string_view owner);

}  // namespace fhv::s3
