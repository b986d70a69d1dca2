#pragma once

#include <set>
#include <string>

#include "io/scheduler.h"

namespace fhv::s3 {

// A client library caches no absent name, and asks many nodes for each. So one thread's lookups for anonymous requests
// are limited, except for the names that it has found before.
class AnonymousLookups {
 public:
  bool admit_lookup(const std::string& name) {
    if (found_names_.contains(name)) return true;
    const Instant now = get_time();
    if (debt_end_ > now + kBurstCount * kInterval) return false;
    debt_end_ = std::max(debt_end_, now) + kInterval;
    return true;
  }
  void record_result(const std::string& name, bool is_found) {
    if (!is_found) {
      found_names_.erase(name);
    } else if (found_names_.insert(name).second) {
      debt_end_ -= kInterval;
    }
  }

 private:
  static constexpr Duration kInterval = 50ms;
  static constexpr int kBurstCount = 200;

  std::set<std::string> found_names_;
  Instant debt_end_;
};

}  // namespace fhv::s3
