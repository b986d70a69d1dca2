#pragma once

#include <list>
#include <optional>

#include "base/feature_level.h"

namespace fhv {

// Lists `caller` for the current thread while this object exists.
class OutdatedCallerEntry {
 public:
  explicit OutdatedCallerEntry(OutdatedCaller caller);
  OutdatedCallerEntry(const OutdatedCallerEntry&) = delete;
  OutdatedCallerEntry& operator=(const OutdatedCallerEntry&) = delete;
  ~OutdatedCallerEntry();

 private:
  std::list<OutdatedCaller>::iterator position_;
};

// Returns the listed caller with the lowest level.
std::optional<OutdatedCaller> find_thread_outdated_caller();

}  // namespace fhv
