#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

namespace fhv {

enum class MetricType { counter, gauge };
using Metric = std::atomic<std::int64_t>;

// Returns the process-wide series `name{labels}`, registering it on first use. Thread-safe; the reference stays valid,
// so hot paths keep it. `labels` is empty or a comma-separated list of format_metric_label results.
Metric& get_metric(MetricType type, std::string_view name, std::string_view help, std::string_view labels = {});
std::string format_metric_label(std::string_view name, std::string_view value);

// Returns every series in the Prometheus text exposition format, or only the lines that start with `name_prefix`.
std::string format_metrics(std::string_view name_prefix = {});

}  // namespace fhv
