#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace fhv {

// Adds the families whose series come and go to format_metrics, for as long as it exists. `append_families` runs on the
// thread that calls format_metrics, and must not call get_metric.
class MetricCollector {
 public:
  using AppendFunction = std::function<void(std::string& text)>;

  explicit MetricCollector(AppendFunction append_families);
  MetricCollector(const MetricCollector&) = delete;
  MetricCollector& operator=(const MetricCollector&) = delete;
  ~MetricCollector();

 private:
  AppendFunction append_families_;
};

// Appends the HELP and TYPE lines of a family.
void append_family_header(std::string& text, std::string_view name, std::string_view type, std::string_view help);

}  // namespace fhv
