#include "gateway/s3/xml.h"

#include <algorithm>

#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

using std::string_view_literals::operator""sv;

constexpr std::size_t kMaxTagCount = 200'000;  // Bounds the parser's memory; 10,000 parts need at most 80,000.

// pugixml ends a string at a NUL, which would turn the key "a&#0;b" into "a", wraps out-of-range references, and
// turns a reference to a surrogate into invalid UTF-8.
bool has_invalid_character(std::string_view text) {
  if (text.contains('\0')) return true;
  for (std::size_t start = text.find("&#"); start != std::string_view::npos; start = text.find("&#", start + 2)) {
    const bool is_hex = text.substr(start + 2).starts_with('x');
    std::string_view digits = text.substr(start + (is_hex ? 3 : 2));
    digits = digits.substr(0, digits.find_first_not_of("0123456789abcdefABCDEF"));
    const std::uint64_t code_point = parse_unsigned(digits, is_hex ? 16 : 10).value_or(0);
    if (code_point == 0 || code_point > 0x10ffff || (code_point >= 0xd800 && code_point <= 0xdfff)) return true;
  }
  return false;
}

std::size_t count_escaped_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char character) {
    return character == '&' || character == '<' || character == '>' || static_cast<std::uint8_t>(character) < ' ';
  });
}

// Checks the capacity once for all `parts`.
void append_parts(std::string& output, auto... parts) {
  const std::size_t start = output.size();
  output.resize(start + (parts.size() + ...));
  char* position = &output[start];
  ((position = std::ranges::copy(parts, position).out), ...);
}

}  // namespace

XmlWriter::XmlWriter(std::string_view root_name, bool has_namespace) : output_(kXmlDeclaration) {
  open_element(root_name, has_namespace ? R"( xmlns="http://s3.amazonaws.com/doc/2006-03-01/")" : "");
}

XmlWriter& XmlWriter::open_element(std::string_view name, std::string_view attributes) {
  (output_ += '<').append(name).append(attributes) += '>';
  open_names_.push_back(name);
  return *this;
}

XmlWriter& XmlWriter::close_element() {
  output_.append("</").append(open_names_.back()) += '>';
  open_names_.pop_back();
  return *this;
}

XmlWriter& XmlWriter::add_text(std::string_view name, std::string_view text) {
  if (count_escaped_characters(text) == 0) {
    append_parts(output_, "<"sv, name, ">"sv, text, "</"sv, name, ">"sv);
    return *this;
  }
  open_element(name);
  for (const char character : text) {
    if (character == '&') {
      output_ += "&amp;";
    } else if (character == '<') {
      output_ += "&lt;";
    } else if (character == '>') {
      output_ += "&gt;";
    } else if (static_cast<std::uint8_t>(character) < ' ') {
      output_ += fmt::format("&#x{:X};", int{character});
    } else {
      output_ += character;
    }
  }
  return close_element();
}

Bytes XmlWriter::finish() {
  while (!open_names_.empty()) close_element();
  return Bytes::copy_from(std::exchange(output_, {}));
}

std::size_t get_max_escaped_size(std::string_view text) {
  constexpr std::size_t kMaxGrowth = std::string_view("&#x1F;").size() - 1;
  return text.size() + kMaxGrowth * count_escaped_characters(text);
}

S3Result<pugi::xml_document> parse_xml(std::string_view text, std::string_view root_name) {
  if (has_invalid_character(text))
    return make_s3_error(kMalformedXml, "The XML body has a NUL or an invalid character reference.");
  if (static_cast<std::size_t>(std::ranges::count(text, '<')) > kMaxTagCount) {
    return make_s3_error(kMalformedXml, "The XML body has more than {} tags.", kMaxTagCount);
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result = document.load_buffer(
      text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata | pugi::parse_doctype, pugi::encoding_utf8);
  if (!result)
    return make_s3_error(kMalformedXml, "Malformed XML at byte {}: {}.", result.offset, result.description());
  if (document.first_child().type() != pugi::node_element || document.first_child().name() != root_name) {
    return make_s3_error(kMalformedXml, "The XML body must be one {} element, with no DOCTYPE.", root_name);
  }
  return document;
}

std::string get_element_text(const pugi::xml_node& element) {
  std::string text;
  for (const pugi::xml_node& child : element.children()) text += child.value();
  return text;
}

}  // namespace fhv::s3
