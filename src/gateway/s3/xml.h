#pragma once

#include <pugixml.hpp>

#include "gateway/s3/s3_error.h"

namespace fhv::s3 {

inline constexpr std::string_view kXmlDeclaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

// Builds a response document. pugixml's writer leaves a carriage return in text as it is, which a parser then turns
// into a line feed, so it cannot list every key.
class XmlWriter {
 public:
  explicit XmlWriter(std::string_view root_name, bool has_namespace = true);

  // `name` must outlive the writer.
  XmlWriter& open_element(std::string_view name, std::string_view attributes = {});
  XmlWriter& close_element();
  XmlWriter& add_text(std::string_view name, std::string_view text);
  XmlWriter& add_number(std::string_view name, std::uint64_t number) { return add_text(name, std::to_string(number)); }
  XmlWriter& add_boolean(std::string_view name, bool value) { return add_text(name, value ? "true" : "false"); }
  // Closes the open elements, and releases the buffer.
  Bytes finish();

 private:
  std::string output_;
  std::vector<std::string_view> open_names_;
};

// Returns an upper bound on the size of `text` in a document.
std::size_t get_max_escaped_size(std::string_view text);

// Fails with MalformedXML unless `text` is a document whose root element is `root_name`.
S3Result<pugi::xml_document> parse_xml(std::string_view text, std::string_view root_name);
// Returns all the character data of `element`, which comments and CDATA sections can split.
std::string get_element_text(const pugi::xml_node& element);

}  // namespace fhv::s3
