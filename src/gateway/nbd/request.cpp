#include "gateway/nbd/request.h"

#include <array>

#include "base/latency_histogram.h"
#include "base/metric_collector.h"
#include "base/metrics.h"
#include "protocol/client_messages.h"

namespace fhv::nbd {
namespace {

// Indexed by CommandType.
constexpr auto kCommandTraits = std::to_array<CommandTraits>({
    {.name = "read", .has_data = true, .valid_flags = kFua | kDontFragment},
    {.name = "write", .is_modification = true, .has_data = true},
    {.name = "disconnect"},
    {.name = "flush"},
    {.name = "trim", .is_modification = true},
    {.name = "unsupported", .is_supported = false},
    {.name = "write_zeroes", .is_modification = true, .valid_flags = kFua | kNoHole | kFastZero},
    {.name = "block_status", .valid_flags = kFua | kRequestOne},
});

std::size_t get_command_index(CommandType type) {
  return std::to_underlying(type > CommandType::block_status ? CommandType::cache : type);
}

}  // namespace

const CommandTraits& get_command_traits(CommandType type) { return kCommandTraits[get_command_index(type)]; }

Result<Request> parse_request_header(std::string_view header) {
  FieldReader fields(header);
  if (const auto magic = fields.read_integer<std::uint32_t>(); magic != kRequestMagic)
    return make_error(ErrorCode::invalid_argument, "wrong request magic {:#x}", magic);
  Request request{.flags = fields.read_integer<std::uint16_t>(),
                  .type = static_cast<CommandType>(fields.read_integer<std::uint16_t>()),
                  .cookie = fields.read_integer<std::uint64_t>(),
                  .offset = fields.read_integer<std::uint64_t>(),
                  .length = fields.read_integer<std::uint32_t>()};
  if (request.type != CommandType::write || request.length <= kMaxIoSize) return request;
  return make_error(ErrorCode::invalid_argument, "write length {} exceeds {}", request.length, kMaxIoSize);
}

void count_failure(const Error& error) {
  ++get_metric(MetricType::counter, "fhv_nbd_failed_requests_total", "NBD requests that failed or were refused.",
               format_metric_label("code", get_error_name(error.code)));
}

void count_request(const Request& request) {
  static const auto kCounters = [] {
    std::array<std::pair<Metric*, Metric*>, kCommandTraits.size()> counters{};
    for (std::size_t index = 0; index < counters.size(); ++index) {
      const std::string label = format_metric_label("command", kCommandTraits[index].name);
      counters[index] = {&get_metric(MetricType::counter, "fhv_nbd_requests_total", "NBD requests received.", label),
                         &get_metric(MetricType::counter, "fhv_nbd_bytes_total", "Bytes that they address.", label)};
    }
    return counters;
  }();
  const auto [request_count, byte_count] = kCounters[get_command_index(request.type)];
  ++*request_count;
  *byte_count += request.length;
}

void record_duration(CommandType type, Duration duration) {
  static std::array<SharedLatencyHistogram, kCommandTraits.size()> histograms;
  static const MetricCollector kCollector([](std::string& text) {
    constexpr std::string_view kName = "fhv_nbd_request_duration_seconds";
    append_family_header(text, kName, "histogram", "Time from the receipt of a request to its reply, with retries.");
    for (std::size_t index = 0; index < histograms.size(); ++index) {
      const LatencyHistogram histogram = histograms[index].take_snapshot();
      if (histogram.get_count() == 0) continue;
      append_histogram_series(text, kName, format_metric_label("command", kCommandTraits[index].name), histogram);
    }
  });
  histograms[get_command_index(type)].record_duration(duration);
}

}  // namespace fhv::nbd
