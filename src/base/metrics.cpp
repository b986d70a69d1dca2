#include "base/metrics.h"

#include <fmt/format.h>

#include <map>
#include <mutex>

namespace fhv {
namespace {

struct Family {
  MetricType type = MetricType::counter;
  std::string help;
  std::map<std::string, Metric> series;
};

struct Registry {
  std::mutex mutex;
  std::map<std::string, Family> families;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

}  // namespace

Metric& get_metric(MetricType type, std::string_view name, std::string_view help, std::string_view labels) {
  const std::scoped_lock lock(get_registry().mutex);
  Family& family = get_registry().families[std::string(name)];
  family.type = type;
  family.help = help;
  return family.series[std::string(labels)];
}

std::string format_metric_label(std::string_view name, std::string_view value) {
  std::string label = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') label += '\\';
    label += character == '\n' ? 'n' : character;
  }
  return label + '"';
}

std::string format_metrics() {
  const std::scoped_lock lock(get_registry().mutex);
  std::string text;
  for (const auto& [name, family] : get_registry().families) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help,
                        family.type == MetricType::counter ? "counter" : "gauge");
    for (const auto& [labels, value] : family.series) {
      text += labels.empty() ? fmt::format("{} {}\n", name, value.load())
                             : fmt::format("{}{{{}}} {}\n", name, labels, value.load());
    }
  }
  return text;
}

}  // namespace fhv
