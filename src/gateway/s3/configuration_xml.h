#pragma once

// The XML documents that configure a bucket or an object. An ignored element could widen a rule, so each is checked
// against a schema.

#include <span>

#include "gateway/s3/xml.h"

namespace fhv::s3 {

// The paths of all elements below the root, such as "Rule/Filter". The suffix '!' marks one that is required, '*' one
// that can repeat, '+' both, and '-' one that Amazon S3 has and that is not implemented.
using XmlSchema = std::span<const std::string_view>;

S3Result<pugi::xml_document> parse_configuration(std::string_view text, std::string_view root_name, XmlSchema schema);
// Returns the elements and the text of a result of parse_configuration, as a response.
Bytes format_configuration(const pugi::xml_document& document);

std::optional<std::string> find_child_text(const pugi::xml_node& parent, const char* name);
std::vector<std::string> list_child_texts(const pugi::xml_node& parent, const char* name);
// Fails with `kind` unless the child is absent or a number from `minimum` to `maximum`.
S3Result<std::optional<std::uint64_t>> find_child_number(const pugi::xml_node& parent, const char* name,
                                                         std::uint64_t minimum, std::uint64_t maximum,
                                                         ErrorKind kind = kInvalidArgument);
// Returns true if the child's text is `true_text`, and false if it is `false_text` or the child is absent.
S3Result<bool> parse_child_flag(const pugi::xml_node& parent, const char* name, std::string_view true_text = "true",
                                std::string_view false_text = "false");

}  // namespace fhv::s3
