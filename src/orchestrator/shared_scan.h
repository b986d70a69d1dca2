#pragma once

#include <memory>

#include "fleet/view.h"

namespace fhv {

// Lets any number of concurrent callers use one scan of the fleet. `transport` must outlive it.
class SharedScan {
 public:
  explicit SharedScan(Transport& transport) : transport_(transport) {}

  // Yields the result of a scan that started after this call. Fails if no node answered.
  Task<Result<std::shared_ptr<const FleetView>>> fetch_view();

 private:
  Task<> run_scans();

  Transport& transport_;
  std::optional<Future<std::shared_ptr<const FleetView>>> next_view_;
  TaskScope scope_;
};

}  // namespace fhv
