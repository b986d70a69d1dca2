#include "base/json_input.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

std::string make_nested_object(std::size_t depth) {
  return R"({"a":)" + std::string(depth - 1, '[') + "0" + std::string(depth - 1, ']') + "}";
}

std::string make_wide_object(std::size_t key_count) {
  std::string text = "{";
  for (std::size_t index = 0; index < key_count; ++index) text += fmt::format(R"("{}":0,)", index);
  text.back() = '}';
  return text;
}

TEST(JsonInput, AcceptsOnlyAnObjectWithinTheLimits) {
  const std::pair<std::string, std::string_view> test_cases[] = {
      {"{}", "ok"},
      {"\xEF\xBB\xBF{\"a\": 1}\r\n", "ok"},
      {R"({"a": {"a": 1}, "b": [{"a": 1}, {"a": 2}]})", "ok"},
      {make_nested_object(kMaxJsonDepth), "ok"},
      {make_wide_object(kMaxJsonKeyCount), "ok"},
      {make_nested_object(kMaxJsonDepth + 1), "has more than 8 levels"},
      {make_nested_object(1'000'000), "has more than 8 levels"},
      {make_wide_object(kMaxJsonKeyCount + 1), "has an object with more than 1024 keys"},
      {R"({"a": 1, "b": {}, "a": 2})", R"(repeats the name "a" in one object)"},
      {"", "is not a JSON object"},
      {"[]", "is not a JSON object"},
      {"7", "is not a JSON object"},
      {"{}{}", "is not a JSON object"},
      {R"({"a": 1e999})", "is not a JSON object"},
      {std::string("{}\0x", 4), "is not a JSON object"},
  };
  for (const auto& [text, expected] : test_cases) {
    const Status status = check_json_object(text);
    EXPECT_EQ(status ? "ok" : status.error().message, expected) << text.substr(0, 80);
  }
}

}  // namespace
}  // namespace fhv
