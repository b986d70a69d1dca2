#pragma once

#include "base/latency_histogram.h"
#include "protocol/methods.h"

namespace fhv {

inline constexpr std::uint32_t kMaxIoSampleMs = 60'000;

// The completed requests of one direction. A request that can change the volume is a write.
struct IoCounts {
  LatencyHistogram latency;
  std::uint64_t byte_count = 0;
};

// The requests that an owner executed for one volume, with all of its shards on that node.
struct VolumeIo {
  std::string name;
  std::string tenant;
  IoCounts reads;
  IoCounts writes;
  std::uint64_t running_count = 0;
};

struct IoSample {
  std::uint64_t duration_us = 0;
  std::vector<VolumeIo> volumes;  // Those with a request that completed in the period, or is running at its end.
};

// Answered after `duration_ms`, with what happened in between.
struct SampleIoRequest {
  static constexpr Method kMethod = Method::sample_io;
  using Reply = IoSample;
  std::uint32_t duration_ms = 0;
};

}  // namespace fhv
