#pragma once

#include <cstddef>

namespace fhv {

// Chooses the unit of pacing for one direction of a link. Tenants wait behind long fragments, and short ones cost CPU
// and headers. Rates are in bytes per second, and delays in seconds.
class FragmentSizer {
 public:
  // 0.4 to 4 ms at `capacity`, and at least one packet.
  static double compute_base_size(double capacity, double external_delay);

  // The base size, or a larger one that has caused no queue. If the CPU or other nodes on the link keep the capacity
  // low, base fragments would cost more CPU and lower it further.
  std::size_t get_size(double capacity, double external_delay) const;
  // `delay` is the minimum over an interval.
  void add_interval(double delay, double target);

 private:
  double tested_size_ = 0;
};

}  // namespace fhv
