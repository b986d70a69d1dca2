#pragma once

// Strict reading of the TOML files in a cluster directory. Private to src/rpc, because toml++ is slow to compile.

#define TOML_HEADER_ONLY 0
#include <toml++/toml.h>

#include <filesystem>
#include <optional>

#include "base/error.h"
#include "rpc/crypto.h"

namespace fhv {

inline constexpr mode_t kSecretMode = 0600;

// Every getter records the first error, with the file name and line, and then returns a default.
class TomlFile {
 public:
  // Checks that the `version` key, if present, is `format_version`.
  TomlFile(std::filesystem::path path, std::int64_t format_version);

  const toml::table& get_root() const { return root_; }
  void check_keys(const toml::table& table, std::initializer_list<std::string_view> known_keys);
  // Without `default_value`, the key is required.
  std::string get_string(const toml::table& table, std::string_view key,
                         std::optional<std::string_view> default_value = std::nullopt);
  bool get_boolean(const toml::table& table, std::string_view key, bool default_value);
  // Returns 0 if the key is absent.
  std::uint64_t get_count(const toml::table& table, std::string_view key);
  // Reads 64 hexadecimal digits from `key` of the root table, or from `text`, which is an element of it. The error
  // never contains the value.
  Block256 get_secret(std::string_view key) { return parse_secret_value(key, get_string(root_, key)); }
  Block256 parse_secret_value(std::string_view key, const std::string& text);
  // These two return an empty list if the key is absent.
  std::vector<std::string> get_strings(const toml::table& table, std::string_view key);
  std::vector<const toml::table*> get_tables(const toml::table& table, std::string_view key);

  void add_error(const toml::node& location, std::string_view message);
  template <typename T>
  Result<T> make_result(T value) const {
    if (error_) return std::unexpected(*error_);
    return value;
  }

 private:
  // Returns the array `key` if all its elements have `element_type`.
  const toml::array& get_array(const toml::table& table, std::string_view key, toml::node_type element_type,
                               std::string_view description);

  std::filesystem::path path_;
  toml::table root_;
  std::optional<Error> error_;
};

// Return TOML values.
std::string format_toml_string(std::string_view text);
std::string format_toml_strings(const std::vector<std::string>& texts);

}  // namespace fhv
