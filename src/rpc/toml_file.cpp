#define TOML_IMPLEMENTATION
#include "rpc/toml_file.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "io/file.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxFileSize = 16 * kMiB;

}  // namespace

TomlFile::TomlFile(std::filesystem::path path, std::int64_t format_version) : path_(std::move(path)) {
  const Result<std::string> text = read_small_file(path_, kMaxFileSize);
  if (!text) {
    error_ = text.error();
    return;
  }
  try {
    root_ = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    error_ =
        make_error(ErrorCode::invalid_argument, "{}:{}: {} (the file must be TOML in UTF-8, with text in \"quotes\")",
                   path_.string(), error.source().begin.line, error.description())
            .error();
  }
  if (const toml::node* version = root_.get("version"); version && version->value<std::int64_t>() != format_version) {
    add_error(*version,
              fmt::format("'version' must be the number {}, the only format that this build reads", format_version));
  }
}

void TomlFile::check_keys(const toml::table& table, std::initializer_list<std::string_view> known_keys) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    add_error(value, fmt::format("unknown key '{}'; expected one of: {}", key.str(), fmt::join(known_keys, ", ")));
  }
}

std::string TomlFile::get_string(const toml::table& table, std::string_view key,
                                 std::optional<std::string_view> default_value) {
  const toml::node* value = table.get(key);
  if (value != nullptr && value->is_string()) return value->as_string()->get();
  if (value != nullptr) add_error(*value, fmt::format("'{}' must be a quoted string", key));
  if (!default_value) add_error(table, fmt::format("key '{}' is missing", key));
  return std::string(default_value.value_or(""));
}

bool TomlFile::get_boolean(const toml::table& table, std::string_view key, bool default_value) {
  const toml::node* value = table.get(key);
  if (value != nullptr && value->is_boolean()) return value->as_boolean()->get();
  if (value != nullptr) add_error(*value, fmt::format("'{}' must be true or false, without quotes", key));
  return default_value;
}

std::uint64_t TomlFile::get_count(const toml::table& table, std::string_view key) {
  const toml::node* value = table.get(key);
  if (value != nullptr && value->is_integer() && value->as_integer()->get() >= 0) return value->as_integer()->get();
  if (value != nullptr) add_error(*value, fmt::format("'{}' must be an unsigned integer, without quotes", key));
  return 0;
}

Block256 TomlFile::parse_secret_value(std::string_view key, const std::string& text) {
  const std::optional<Block256> secret = parse_secret(text);
  const toml::node* location = root_.get(key);
  if (!secret && location != nullptr) add_error(*location, fmt::format("'{}' needs 64 hexadecimal digits", key));
  return secret.value_or(Block256{});
}

std::vector<std::string> TomlFile::get_strings(const toml::table& table, std::string_view key) {
  std::vector<std::string> texts;
  for (const toml::node& element : get_array(table, key, toml::node_type::string, "a list of quoted strings")) {
    texts.push_back(element.as_string()->get());
  }
  return texts;
}

std::vector<const toml::table*> TomlFile::get_tables(const toml::table& table, std::string_view key) {
  std::vector<const toml::table*> tables;
  for (const toml::node& element : get_array(table, key, toml::node_type::table, fmt::format("written [[{}]]", key))) {
    tables.push_back(element.as_table());
  }
  return tables;
}

const toml::array& TomlFile::get_array(const toml::table& table, std::string_view key, toml::node_type element_type,
                                       std::string_view description) {
  static const toml::array kEmpty;
  const toml::node* value = table.get(key);
  const toml::array* array = value != nullptr ? value->as_array() : &kEmpty;
  if (array != nullptr && (array->empty() || array->is_homogeneous(element_type))) return *array;
  add_error(*value, fmt::format("'{}' must be {}", key, description));
  return kEmpty;
}

void TomlFile::add_error(const toml::node& location, std::string_view message) {
  if (error_) return;
  error_ = make_error(ErrorCode::invalid_argument, "{}:{}: {}", path_.string(), location.source().begin.line, message)
               .error();
}

std::string format_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

std::string format_toml_strings(const std::vector<std::string>& texts) {
  std::vector<std::string> values;
  std::ranges::transform(texts, std::back_inserter(values), format_toml_string);
  return fmt::format("[{}]", fmt::join(values, ", "));
}

}  // namespace fhv
