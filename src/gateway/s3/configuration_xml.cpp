#include "gateway/s3/configuration_xml.h"

#include <algorithm>

#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::string_view kWhiteSpace = " \t\r\n";

bool is_element(const pugi::xml_node& node) { return node.type() == pugi::node_element; }

std::string_view strip_white_space(std::string_view text) {
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhiteSpace)));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

// `prefix` is the element's path and a slash, or empty for the root.
S3Status check_element(const pugi::xml_node& element, const std::string& prefix, XmlSchema schema) {
  std::vector<std::string_view> child_names;
  for (std::string_view entry : schema) {
    if (!entry.starts_with(prefix) || entry.substr(prefix.size()).contains('/')) continue;
    const char suffix = std::isalpha(entry.back()) != 0 ? '?' : entry.back();
    entry = entry.substr(prefix.size(), entry.size() - prefix.size() - (suffix == '?' ? 0 : 1));
    child_names.push_back(entry);
    const std::string name(entry);
    std::size_t count = 0;
    for (const pugi::xml_node& child : element.children(name.c_str())) {
      if (suffix == '-') return make_s3_error(kNotImplemented, "The element {}{} is not supported.", prefix, name);
      FHV_TRY(return, check_element(child, prefix + name + '/', schema));
      count += 1;
    }
    if (count == 0 ? suffix == '!' || suffix == '+' : count > 1 && suffix != '*' && suffix != '+')
      return make_s3_error(kMalformedXml, "The element {}{} cannot occur {} times.", prefix, name, count);
  }
  for (const pugi::xml_node& child : element.children()) {
    if (is_element(child) && std::ranges::count(child_names, child.name()) == 0)
      return make_s3_error(kMalformedXml, "The element {}{} is unknown.", prefix, child.name());
    if (!child_names.empty() && !strip_white_space(child.value()).empty())
      return make_s3_error(kMalformedXml, "The element {} cannot have the text '{}'.", element.name(), child.value());
  }
  return {};
}

void copy_children(const pugi::xml_node& element, XmlWriter& writer) {
  for (const pugi::xml_node& child : element.children()) {
    if (!is_element(child)) continue;
    if (child.find_child(is_element)) {
      copy_children(child, writer.open_element(child.name()));
      writer.close_element();
    } else {
      writer.add_text(child.name(), get_element_text(child));
    }
  }
}

}  // namespace

S3Result<pugi::xml_document> parse_configuration(std::string_view text, std::string_view root_name, XmlSchema schema) {
  if (!is_valid_utf8(text)) return make_s3_error(kMalformedXml, "The {} document is not UTF-8.", root_name);
  FHV_TRY_VALUE(return, document, parse_xml(text, root_name));
  if (document.first_child().next_sibling())
    return make_s3_error(kMalformedXml, "The XML body has content after its {} element.", root_name);
  FHV_TRY(return, check_element(document.first_child(), "", schema));
  return std::move(document);
}

Bytes format_configuration(const pugi::xml_document& document) {
  XmlWriter writer(document.first_child().name());
  copy_children(document.first_child(), writer);
  return writer.finish();
}

std::optional<std::string> find_child_text(const pugi::xml_node& parent, const char* name) {
  const pugi::xml_node child = parent.child(name);
  return child ? std::optional(get_element_text(child)) : std::nullopt;
}

std::vector<std::string> list_child_texts(const pugi::xml_node& parent, const char* name) {
  std::vector<std::string> texts;
  for (const pugi::xml_node& child : parent.children(name)) texts.push_back(get_element_text(child));
  return texts;
}

S3Result<std::optional<std::uint64_t>> find_child_number(const pugi::xml_node& parent, const char* name,
                                                         std::uint64_t minimum, std::uint64_t maximum, ErrorKind kind) {
  const std::optional<std::string> text = find_child_text(parent, name);
  if (!text) return std::nullopt;
  const std::optional<std::uint64_t> number = parse_unsigned(strip_white_space(*text));
  if (number && *number >= minimum && *number <= maximum) return number;
  return make_s3_error(kind, "{} must be an integer from {} to {}, but is '{}'.", name, minimum, maximum, *text);
}

S3Result<bool> parse_child_flag(const pugi::xml_node& parent, const char* name, std::string_view true_text,
                                std::string_view false_text) {
  const std::string text = find_child_text(parent, name).value_or(std::string(false_text));
  // The schema's booleans are in lower case, and some clients send them in upper case.
  const std::string value(strip_white_space(true_text == "true" ? convert_to_lower_case(text) : text));
  if (value == true_text || value == false_text) return value == true_text;
  return make_s3_error(kMalformedXml, "{} must be {} or {}, but is '{}'.", name, true_text, false_text, text);
}

}  // namespace fhv::s3
