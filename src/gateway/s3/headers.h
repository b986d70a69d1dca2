#pragma once

// Translates between S3's headers and the bucket's types.

#include "gateway/s3/digest.h"
#include "gateway/s3/request.h"

namespace fhv::s3 {

// Fails with NotImplemented for an x-amz-* header, or a value of one, that would otherwise be ignored.
S3Status check_supported_headers(const S3Request& request);

inline constexpr std::string_view kRedirectHeader = "x-amz-website-redirect-location";

// Returns the content headers, user metadata, tags, ACL and lock of a new object.
S3Result<bucket::Attributes> parse_object_attributes(const S3Request& request);
bool bypasses_governance(const S3Request& request);
// Returns the If-Match and If-None-Match of a write.
S3Result<bucket::Condition> parse_write_condition(const S3Request& request);

// Returns if-match, if-none-match, if-modified-since and if-unmodified-since, each with `header_prefix`. Without one,
// it also returns if-range.
bucket::ReadConditions parse_read_conditions(const S3Request& request, std::string_view header_prefix = "");

// Returns nullopt unless `text` is one valid byte range. S3 answers other Range headers with the whole object.
std::optional<bucket::ByteRange> parse_range(std::string_view text);

S3Result<std::uint32_t> parse_part_number(const S3Request& request);

// Parses the header `name`, which holds an algorithm's name; `none` if it is absent.
S3Result<ChecksumAlgorithm> parse_checksum_algorithm(const S3Request& request, std::string_view name);
// Parses the base64 `value` of the header or trailer that `names` describes.
S3Result<Checksum> parse_checksum(const ChecksumNames& names, std::string_view value);
// Returns the one x-amz-checksum-<algorithm> header; its algorithm is `none` if there is none. It may have the suffix
// "-<part_count>" unless `part_count` is 0, and is then composite.
S3Result<Checksum> parse_checksum_header(const S3Request& request, std::size_t part_count = 0);

inline std::string format_etag(std::string_view etag) { return std::string(1, '"').append(etag) += '"'; }
void add_checksum_header(HttpResponse& response, const Checksum& checksum, std::uint32_t part_count = 0);
// Adds ETag, Last-Modified and the stored headers, as overridden by the request's response-* parameters.
void add_object_headers(HttpResponse& response, const S3Request& request, const bucket::ObjectInfo& info);

}  // namespace fhv::s3
