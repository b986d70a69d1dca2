#include "gateway/s3/tags.h"

#include <algorithm>

#include "gateway/s3/configuration_xml.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::size_t kMaxKeyLength = 128;
constexpr std::size_t kMaxValueLength = 256;

S3Result<Tags> validate_tags(Tags tags, std::size_t max_count) {
  if (tags.size() > max_count)
    return make_s3_error(kInvalidTag, "There are {} tags; the limit is {}.", tags.size(), max_count);
  const auto is_control = [](char character) { return static_cast<std::uint8_t>(character) < ' '; };
  for (const auto& [key, value] : tags) {
    if (key.empty() || count_characters(key) > kMaxKeyLength || count_characters(value) > kMaxValueLength ||
        !is_valid_utf8(key) || !is_valid_utf8(value) || std::ranges::any_of(key + value, is_control)) {
      return make_s3_error(kInvalidTag,
                           "The tag '{}' needs a key of 1 to {} printable characters, and a value of up to {}.", key,
                           kMaxKeyLength, kMaxValueLength);
    }
    if (key.starts_with("aws:")) return make_s3_error(kInvalidTag, "The tag '{}' has the reserved prefix aws:.", key);
  }
  std::ranges::sort(tags, {}, &bucket::Header::name);
  if (const auto repeated = std::ranges::adjacent_find(tags, {}, &bucket::Header::name); repeated != tags.end())
    return make_s3_error(kInvalidTag, "The tag '{}' occurs twice.", repeated->name);
  return tags;
}

}  // namespace

S3Result<Tags> parse_tag_header(std::string_view text) {
  Tags tags;
  while (!text.empty()) {
    std::string_view pair = take_token(text, '&');
    auto key = decode_percent(take_token(pair, '='), true);
    auto value = decode_percent(pair, true);
    if (!key || !value) return make_s3_error(kInvalidArgument, "x-amz-tagging has a malformed percent-encoding.");
    tags.push_back({std::move(*key), std::move(*value)});
  }
  return validate_tags(std::move(tags), kMaxObjectTagCount);
}

S3Result<Tags> parse_tag_document(std::string_view text, std::size_t max_count) {
  constexpr std::string_view kSchema[] = {"TagSet!", "TagSet/Tag*", "TagSet/Tag/Key!", "TagSet/Tag/Value!"};
  FHV_TRY_VALUE(return, document, parse_configuration(text, "Tagging", kSchema));
  return parse_tag_elements(document.first_child().child("TagSet"), max_count);
}

S3Result<Tags> parse_tag_elements(const pugi::xml_node& parent, std::size_t max_count) {
  Tags tags;
  for (const pugi::xml_node& tag : parent.children("Tag"))
    tags.push_back({get_element_text(tag.child("Key")), get_element_text(tag.child("Value"))});
  return validate_tags(std::move(tags), max_count);
}

std::string format_tag_header(const Tags& tags) {
  std::string text;
  for (const auto& [key, value] : tags)
    text += fmt::format("{}{}={}", text.empty() ? "" : "&", encode_percent(key, false), encode_percent(value, false));
  return text;
}

Bytes format_tag_document(const Tags& tags) {
  XmlWriter writer("Tagging");
  writer.open_element("TagSet");
  for (const auto& [key, value] : tags)
    writer.open_element("Tag").add_text("Key", key).add_text("Value", value).close_element();
  return writer.finish();
}

}  // namespace fhv::s3
