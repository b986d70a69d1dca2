#pragma once

#include <map>

#include "fleet/view.h"

namespace fhv {

// Finds the destinations of idle moves that answer only small requests, as behind a link with a wrong MTU. Idleness
// alone is no evidence: a move can be paused, rate-limited or on a congested link.
class MtuCheck {
 public:
  explicit MtuCheck(Transport& transport) : transport_(transport) {}

  // Starts a check of the destination in the background if one is due. Returns the start time of a check that has
  // just failed, if `move` has been idle since before then. The caller must rule out an outage of the destination.
  std::optional<Instant> check_move(const MoveStatus& move, const std::string& owner_name);
  // The destinations whose checks have just failed, also if their moves have ended since.
  std::vector<std::string> list_failed_nodes() const;

 private:
  Task<> run_check(std::string destination_name, std::string owner_name);

  Transport& transport_;
  // One entry for each destination with a running or recent check. It has a value if that check failed.
  std::map<std::string, std::optional<Instant>> failure_start_times_;
  TaskScope scope_;
};

}  // namespace fhv
