#pragma once

#include <unordered_map>

#include "node/registry/entry_service.h"
#include "protocol/usage_entry.h"

namespace fhv {

// Counts what this node serves to each tenant, and adds it to the node's usage entries: within kFlushInterval, before
// they are read or handed over, and when the node stops. `entries` must outlive it.
class UsageMeter {
 public:
  // A crash omits at most this period.
  static constexpr Duration kFlushInterval = 5s;

  UsageMeter(EntryService& entries, NodeId node);
  ~UsageMeter();

  void add_usage(const std::string& tenant, const UsageCounters& usage);

 private:
  void flush_usage();
  Task<> run_delayed_flush();

  EntryService& entries_;
  const NodeId node_;
  std::unordered_map<std::string, UsageCounters> pending_usage_;  // By tenant.
  TaskScope scope_;
};

}  // namespace fhv
