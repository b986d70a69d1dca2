#include "cli/server_options.h"

#include "base/try.h"
#include "io/threads.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxThreadCount = 256;

}  // namespace

Parameter make_retry_parameter(std::string_view failure) {
  return {.name = "--retry-timeout",
          .help = fmt::format("Retry refused requests for this long before {}", failure),
          .type = ValueType::duration,
          .default_value = "0"};
}

Parameter make_threads_parameter(std::size_t max_default_count) {
  return {.name = "--threads",
          .help = fmt::format("The number of threads (default: one per CPU, up to {})", max_default_count),
          .type = ValueType::integer};
}

Result<std::size_t> get_thread_count(const Arguments& arguments, std::size_t max_default_count) {
  const std::size_t count =
      arguments.find_number("--threads").value_or(std::min(max_default_count, count_available_cpus()));
  if (count > 0 && count <= kMaxThreadCount) return count;
  return make_error(ErrorCode::invalid_argument, "--threads {} is not between 1 and {}", count, kMaxThreadCount);
}

Result<HttpServerOptions> make_http_options(const Arguments& arguments, std::string address) {
  HttpServerOptions options{.address = std::move(address),
                            .certificate_file = arguments.get_text("--tls-certificate"),
                            .key_file = arguments.get_text("--tls-key")};
  if (options.certificate_file.empty() == options.key_file.empty()) return options;
  return make_error(ErrorCode::invalid_argument, "--tls-certificate and --tls-key must be given together");
}

Result<std::vector<file::ExportRule>> parse_networks(const Arguments& arguments, const std::string& name) {
  std::vector<file::ExportRule> networks;
  for (const std::string& text : arguments.get_list(name)) {
    FHV_TRY_VALUE(return, network, file::parse_network(text));
    networks.push_back(network);
  }
  return networks;
}

}  // namespace fhv
