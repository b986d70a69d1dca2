#pragma once

#include <unordered_map>

#include "node/registry/entry_service.h"
#include "ownership/configuration.h"
#include "protocol/usage_entry.h"

namespace fhv {

class OwnerPipeline;

// Counts what this node serves to each tenant, and adds it to the node's usage entries: within kFlushInterval, before
// they are read or handed over, and when the node stops. `entries` must outlive it, and `node` must install no
// configuration afterwards.
class UsageMeter {
 public:
  // A crash omits at most this period.
  static constexpr Duration kFlushInterval = 5s;

  UsageMeter(EntryService& entries, NodeContext& node);
  ~UsageMeter();

  void add_usage(const std::string& tenant, const UsageCounters& usage);

  // For a mutation that `pipeline` has just logged. It counts once it is committed, or once a later generation has kept
  // it. A resend of it then gets the stored result, which counts nothing, and otherwise runs and counts as a new one.
  void add_mutation(const Configuration& configuration, const std::shared_ptr<OwnerPipeline>& pipeline,
                    Sequence sequence, const UsageCounters& usage);
  void count_committed_mutations(VolumeId volume);

 private:
  // Those of one generation, in the order of their sequences.
  struct LoggedMutations {
    Generation generation = 0;
    std::string tenant;
    std::weak_ptr<OwnerPipeline> pipeline;
    std::vector<std::pair<Sequence, UsageCounters>> usages;
  };

  // Returns true if none is left.
  bool count_mutations(LoggedMutations& mutations, Sequence through);
  bool count_committed(LoggedMutations& mutations);
  void count_inherited_mutations(const Configuration& successor);
  void flush_usage();
  void schedule_flush();
  Task<> run_delayed_flush();

  EntryService& entries_;
  const NodeId node_;
  std::unordered_map<std::string, UsageCounters> pending_usage_;  // By tenant.
  std::map<VolumeId, LoggedMutations> logged_mutations_;
  TaskScope scope_;
};

}  // namespace fhv
