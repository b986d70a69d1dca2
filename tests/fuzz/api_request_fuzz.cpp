// Reads the input as the query and as the body of an API request, and uses the result as the handlers do.

#include "base/log.h"
#include "orchestrator/api_request.h"
#include "volume/file/export_rules.h"

namespace fhv {
namespace {

constexpr std::size_t kLargestBodySize = 128 * kKiB;

void check_export_rule(const std::string& text) {
  const Result<file::ExportRule> rule = file::parse_export_rule(text);
  if (!rule) return;
  const std::string formatted = file::format_export_rule(*rule);
  const Result<file::ExportRule> parsed = file::parse_export_rule(formatted);
  FHV_CHECK(parsed && file::format_export_rule(*parsed) == formatted);
}

void use_fields(FieldReader reader) {
  const std::vector<std::string> rules = reader.read_texts("rules").value_or(std::vector<std::string>());
  const Json fields{{"name", reader.read_text("name")},
                    {"size", reader.read_size("size").value_or(0)},
                    {"count", reader.read_integer("count").value_or(0)},
                    {"flag", reader.read_flag("flag").value_or(false)},
                    {"rules", rules}};
  const Status status = reader.finish();
  FHV_CHECK(status || status.error().code == ErrorCode::invalid_argument);
  FHV_CHECK(Json::accept(dump_json(status ? fields : format_error(status.error()))));
  std::ranges::for_each(rules, check_export_rule);
}

void use_body(const std::string& body) {
  use_fields(FieldReader::from_body(body));
  const ApiRequest request{.body = body, .idempotency_key = "key"};
  FHV_CHECK(request.compute_repetition_hash() != 0);
}

// Mutations alone do not reach the depth or the length of the largest body. The first half of `input` is repeated, and
// then its second half.
std::string expand_input(std::string_view input) {
  const std::size_t repetition_count = kLargestBodySize / input.size();
  std::string body = R"({"rules":)";
  for (const std::string_view half : {input.substr(0, input.size() / 2), input.substr(input.size() / 2)}) {
    for (std::size_t index = 0; index < repetition_count; ++index) body += half;
  }
  return body + '}';
}

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string input(data, data + size);
  fhv::use_fields(fhv::FieldReader::from_query(input));
  fhv::use_body(input);
  if (!input.empty()) fhv::use_body(fhv::expand_input(input));
  return 0;
}
