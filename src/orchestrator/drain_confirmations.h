#pragma once

#include "fleet/erasure.h"
#include "orchestrator/drain_control.h"

namespace fhv {

// An orchestrator's own view cannot prove that nodes can be erased. This checks that in the background, for as long as
// a dashboard asks, and caches the results. `transport` must outlive it.
class DrainConfirmations {
 public:
  explicit DrainConfirmations(Transport& transport) : transport_(transport) {}

  // Returns the last result of check_erasable for `request`, on whose nodes no volume of `view` depends, or `busy`
  // until there is one. A result is discarded after a pause in the calls, or when `view` shows a change of what it
  // depends on.
  Status get_result(const FleetView& view, const ErasureRequest& request);

 private:
  struct Entry {
    Status result = make_error(ErrorCode::busy, "the end of the drain is being checked");
    Instant request_time = get_time();
    Instant due_time = get_time();
  };
  struct Key {
    ErasureRequest request;
    std::vector<std::string> unresponsive_names;
    std::vector<std::string> draining_names;
    std::vector<VolumeId> impaired_volumes;  // Damaged, lacking writes, or in an unknown state.
    auto operator<=>(const Key&) const = default;
  };

  static Key make_key(const FleetView& view, const ErasureRequest& request);
  Task<> run_due_checks();

  Transport& transport_;
  std::map<Key, Entry> entries_;
  TaskScope checks_;
};

}  // namespace fhv
