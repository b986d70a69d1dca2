#include "base/metrics.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <vector>

#include "base/metric_collector.h"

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
  std::vector<const MetricCollector::AppendFunction*> collectors;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

// Precondition: `text` is empty or ends with a newline.
std::string select_lines(std::string_view text, std::string_view prefix) {
  std::string selected;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n') + 1);
    if (line.starts_with(prefix)) selected += line;
    text.remove_prefix(line.size());
  }
  return selected;
}

}  // namespace

Metric& get_metric(MetricType type, std::string_view name, std::string_view help, std::string_view labels) {
  const std::scoped_lock lock(get_registry().mutex);
  Family& family = get_registry().families[std::string(name)];
  family.type = type;
  family.help = help;
  return family.series[std::string(labels)];
}

MetricCollector::MetricCollector(AppendFunction append_families) : append_families_(std::move(append_families)) {
  const std::scoped_lock lock(get_registry().mutex);
  get_registry().collectors.push_back(&append_families_);
}

MetricCollector::~MetricCollector() {
  const std::scoped_lock lock(get_registry().mutex);
  std::erase(get_registry().collectors, &append_families_);
}

void append_family_header(std::string& text, std::string_view name, std::string_view type, std::string_view help) {
  text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help, type);
}

std::string format_metric_label(std::string_view name, std::string_view value) {
  std::string label = fmt::format("{}=\"", name);
  for (const char character : value) {
    if (character == '\\' || character == '"' || character == '\n') label += '\\';
    label += character == '\n' ? 'n' : character;
  }
  return label + '"';
}

std::string format_metrics(std::string_view name_prefix) {
  const std::scoped_lock lock(get_registry().mutex);
  std::string text;
  for (const auto& [name, family] : get_registry().families) {
    append_family_header(text, name, family.type == MetricType::counter ? "counter" : "gauge", family.help);
    for (const auto& [labels, value] : family.series) {
      text += labels.empty() ? fmt::format("{} {}\n", name, value.load())
                             : fmt::format("{}{{{}}} {}\n", name, labels, value.load());
    }
  }
  for (const MetricCollector::AppendFunction* append_families : get_registry().collectors) (*append_families)(text);
  return name_prefix.empty() ? text : select_lines(text, name_prefix);
}

}  // namespace fhv
