#include "node/health/io_monitor.h"

#include <algorithm>
#include <set>

#include "base/metrics.h"

namespace fhv {
namespace {

constexpr Duration kIdleTimeout = 10min;
constexpr double kActivityDecay = 0.75;
constexpr std::string_view kOtherTenants = "(other)";

std::uint64_t count_requests(const VolumeIo& io) {
  return io.reads.latency.get_count() + io.writes.latency.get_count();
}

void subtract_counts(IoCounts& counts, const IoCounts& earlier) {
  counts.latency.subtract_histogram(earlier.latency);
  counts.byte_count -= earlier.byte_count;
}

std::string format_volume_labels(const VolumeIo& io, std::string_view operation) {
  return fmt::format("{},{},{}", format_metric_label("volume", io.name), format_metric_label("tenant", io.tenant),
                     format_metric_label("operation", operation));
}

}  // namespace

void IoMonitor::Measurement::record_completion(bool is_write, std::uint64_t byte_count) {
  entry_.last_request_time = get_time();
  const Duration duration = entry_.last_request_time - start_time_;
  IoCounts& counts = is_write ? entry_.io.writes : entry_.io.reads;
  counts.latency.record_duration(duration);
  counts.byte_count += byte_count;
  (is_write ? entry_.tenant->writes : entry_.tenant->reads).record_duration(duration);
}

IoMonitor::Measurement IoMonitor::start_measurement(const VolumeProperties& properties) {
  auto found = volumes_.find(properties.name);
  // A name can pass to a volume of another tenant.
  if (found == volumes_.end() || found->second.io.tenant != properties.tenant) [[unlikely]] {
    remove_idle_entries();
    found = volumes_.try_emplace(properties.name).first;
    VolumeEntry& entry = found->second;
    entry.io.name = properties.name;
    entry.io.tenant = properties.tenant;
    entry.tenant = &get_tenant_entry(properties.tenant);
    entry.last_request_time = get_time();
  }
  return Measurement(found->second);
}

IoMonitor::TenantEntry& IoMonitor::get_tenant_entry(const std::string& tenant) {
  const bool has_label = tenant.empty() || tenants_.size() < kMaxTenantCount || tenants_.contains(tenant);
  return tenants_[has_label ? tenant : std::string(kOtherTenants)];
}

void IoMonitor::remove_idle_entries() {
  const Instant time = get_time();
  if (time < next_removal_time_) return;
  next_removal_time_ = time + kIdleTimeout / 10;
  std::erase_if(volumes_, [&](const auto& entry) {
    return entry.second.io.running_count == 0 && time > entry.second.last_request_time + kIdleTimeout;
  });
  std::set<const TenantEntry*> used_tenants;
  for (const auto& [name, entry] : volumes_) used_tenants.insert(entry.tenant);
  std::erase_if(tenants_, [&](const auto& entry) { return !used_tenants.contains(&entry.second); });
}

Task<Result<IoSample>> IoMonitor::take_sample(SampleIoRequest request) {
  if (request.duration_ms > kMaxIoSampleMs) {
    co_return make_error(ErrorCode::invalid_argument, "duration_ms {} exceeds {}", request.duration_ms, kMaxIoSampleMs);
  }
  const Instant start_time = get_time();
  const std::unordered_map<std::string, VolumeEntry> earlier = volumes_;
  co_await sleep_for(request.duration_ms * 1ms);
  IoSample sample{.duration_us = static_cast<std::uint64_t>((get_time() - start_time) / 1us)};
  for (const auto& [name, entry] : volumes_) {
    if (entry.last_request_time < start_time && entry.io.running_count == 0) continue;
    VolumeIo& io = sample.volumes.emplace_back(entry.io);
    if (const auto found = earlier.find(name);
        found != earlier.end() && entry.creation_time == found->second.creation_time) {
      subtract_counts(io.reads, found->second.io.reads);
      subtract_counts(io.writes, found->second.io.writes);
    }
  }
  co_return sample;
}

// The decay keeps a volume's series from disappearing in a short pause.
std::vector<const VolumeIo*> IoMonitor::rank_volumes() {
  std::vector<const VolumeEntry*> entries;
  for (auto& [name, entry] : volumes_) {
    const std::uint64_t request_count = count_requests(entry.io);
    entry.activity = entry.activity * kActivityDecay +
                     static_cast<double>(request_count - std::exchange(entry.ranked_count, request_count));
    entries.push_back(&entry);
  }
  std::ranges::sort(entries, std::greater(), &VolumeEntry::activity);
  std::vector<const VolumeIo*> busiest;
  for (const VolumeEntry* entry : entries) {
    if (busiest.size() < kMaxExportedVolumeCount) busiest.push_back(&entry->io);
  }
  return busiest;
}

void IoMonitor::append_metrics(std::string& text) {
  remove_idle_entries();
  constexpr std::string_view kTenantName = "fhv_io_duration_seconds";
  append_family_header(text, kTenantName, "histogram", "Time in which this node executed a request as owner.");
  for (const auto& [tenant, entry] : tenants_) {
    const std::string label = format_metric_label("tenant", tenant);
    append_histogram_series(text, kTenantName, label + R"(,operation="read")", entry.reads);
    append_histogram_series(text, kTenantName, label + R"(,operation="write")", entry.writes);
  }
  const std::vector<const VolumeIo*> busiest = rank_volumes();
  constexpr std::string_view kVolumeName = "fhv_volume_io_duration_seconds";
  append_family_header(text, kVolumeName, "histogram", "The same for each of this node's busiest volumes.");
  for (const VolumeIo* io : busiest) {
    append_histogram_series(text, kVolumeName, format_volume_labels(*io, "read"), io->reads.latency);
    append_histogram_series(text, kVolumeName, format_volume_labels(*io, "write"), io->writes.latency);
  }
  constexpr std::string_view kBytesName = "fhv_volume_io_bytes_total";
  append_family_header(text, kBytesName, "counter", "Bytes that those requests read and wrote.");
  for (const VolumeIo* io : busiest) {
    text += fmt::format("{}{{{}}} {}\n", kBytesName, format_volume_labels(*io, "read"), io->reads.byte_count);
    text += fmt::format("{}{{{}}} {}\n", kBytesName, format_volume_labels(*io, "write"), io->writes.byte_count);
  }
}

}  // namespace fhv
