#pragma once

#include <map>
#include <unordered_map>

#include "base/metric_collector.h"
#include "io/task.h"
#include "ownership/configuration.h"
#include "protocol/io_sample_messages.h"

namespace fhv {

// Measures the requests that a node executes as owner, for the metrics and for `fhv top`. A request costs two reads of
// the clock and one hash lookup. Call format_metrics only on the node's thread.
class IoMonitor {
 public:
  // These bound the series of a node. Further tenants share the label "(other)".
  static constexpr std::size_t kMaxExportedVolumeCount = 16;
  static constexpr std::size_t kMaxTenantCount = 32;

  struct TenantEntry {
    LatencyHistogram reads;
    LatencyHistogram writes;
  };
  struct VolumeEntry {
    VolumeIo io;
    TenantEntry* tenant = nullptr;
    Instant creation_time = get_time();  // Tells it from an idle entry of the same name that was removed.
    Instant last_request_time;
    std::uint64_t ranked_count = 0;  // The request count at the last ranking.
    double activity = 0;             // A request count that decays with each ranking.
  };

  // One request. It counts as running until it is destroyed.
  class Measurement {
   public:
    explicit Measurement(VolumeEntry& entry) : entry_(entry) { ++entry_.io.running_count; }
    Measurement(const Measurement&) = delete;
    Measurement& operator=(const Measurement&) = delete;
    ~Measurement() { --entry_.io.running_count; }
    void record_completion(bool is_write, std::uint64_t byte_count);

   private:
    VolumeEntry& entry_;
    Instant start_time_ = get_time();
  };

  Measurement start_measurement(const VolumeProperties& properties);
  Task<Result<IoSample>> take_sample(SampleIoRequest request);

 private:
  TenantEntry& get_tenant_entry(const std::string& tenant);
  void remove_idle_entries();
  std::vector<const VolumeIo*> rank_volumes();
  void append_metrics(std::string& text);

  std::unordered_map<std::string, VolumeEntry> volumes_;  // By name.
  std::map<std::string, TenantEntry> tenants_;
  Instant next_removal_time_;
  MetricCollector collector_{[this](std::string& text) { append_metrics(text); }};
};

}  // namespace fhv
