#pragma once

#include "gateway/s3/xml.h"

namespace fhv::s3 {

using Tags = std::vector<bucket::Header>;

inline constexpr std::size_t kMaxObjectTagCount = 10;
inline constexpr std::size_t kMaxBucketTagCount = 50;

// Each result is sorted by key. The first parses x-amz-tagging, and the second a Tagging document.
S3Result<Tags> parse_tag_header(std::string_view text);
S3Result<Tags> parse_tag_document(std::string_view text, std::size_t max_count);
// Parses the Tag elements of `parent`.
S3Result<Tags> parse_tag_elements(const pugi::xml_node& parent, std::size_t max_count);

std::string format_tag_header(const Tags& tags);
Bytes format_tag_document(const Tags& tags);

}  // namespace fhv::s3
