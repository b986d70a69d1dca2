#include "base/json_input.h"

#include <nlohmann/json.hpp>
#include <set>

namespace fhv {
namespace {

// Builds no document, and stops the parser at the first violation.
class LimitChecker final : public nlohmann::json::json_sax_t {
 public:
  bool null() override { return is_in_object(); }
  bool boolean(bool) override { return is_in_object(); }
  bool number_integer(number_integer_t) override { return is_in_object(); }
  bool number_unsigned(number_unsigned_t) override { return is_in_object(); }
  bool number_float(number_float_t, const string_t&) override { return is_in_object(); }
  bool string(string_t&) override { return is_in_object(); }
  bool binary(binary_t&) override { return false; }
  bool start_object(std::size_t) override { return push_level(); }
  bool start_array(std::size_t) override { return is_in_object() && push_level(); }
  bool end_object() override { return pop_level(); }
  bool end_array() override { return pop_level(); }
  bool parse_error(std::size_t, const std::string&, const nlohmann::json::exception&) override { return false; }

  bool key(string_t& name) override {
    constexpr std::size_t kMaxQuotedLength = 80;
    if (!keys_by_level_.back().insert(name).second)
      return record_violation(fmt::format("repeats the name {:?} in one object", name.substr(0, kMaxQuotedLength)));
    return keys_by_level_.back().size() <= kMaxJsonKeyCount ||
           record_violation(fmt::format("has an object with more than {} keys", kMaxJsonKeyCount));
  }

  const std::string& get_violation() const { return violation_; }

 private:
  bool is_in_object() const { return !keys_by_level_.empty(); }
  bool push_level() {
    keys_by_level_.emplace_back();
    return keys_by_level_.size() <= kMaxJsonDepth ||
           record_violation(fmt::format("has more than {} levels", kMaxJsonDepth));
  }
  bool pop_level() {
    keys_by_level_.pop_back();
    return true;
  }
  bool record_violation(std::string violation) {
    violation_ = std::move(violation);
    return false;
  }

  std::vector<std::set<std::string>> keys_by_level_;
  std::string violation_ = "is not a JSON object";
};

}  // namespace

Status check_json_object(std::string_view text) {
  LimitChecker checker;
  // The parser takes a null byte for the end of the text.
  if (!text.contains('\0') && nlohmann::json::sax_parse(text, &checker)) return {};
  return make_error(ErrorCode::invalid_argument, "{}", checker.get_violation());
}

}  // namespace fhv
