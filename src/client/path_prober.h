#pragma once

#include <map>

#include "rpc/transport.h"

namespace fhv {

// Finds the nodes whose path carries polls but drops large packets, as behind a wrong MTU.
class PathProber {
 public:
  enum class Verdict : std::uint8_t { unknown, passes_large_packets, drops_large_packets };

  explicit PathProber(Transport& transport) : transport_(transport) {}

  // Has no effect if the node's verdict is recent, or several probes are in progress.
  void start_probe(const std::string& node_name);
  Verdict get_verdict(const std::string& node_name) const;

 private:
  struct Path {
    Verdict verdict = Verdict::unknown;
    Instant expiry_time;
    Instant next_probe_time;
  };

  Task<> run_probe(std::string node_name, Path& path);

  Transport& transport_;
  std::map<std::string, Path> paths_;
  std::size_t running_count_ = 0;
  TaskScope scope_;
};

}  // namespace fhv
