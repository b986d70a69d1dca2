#pragma once

#include <map>
#include <memory>

#include "base/ids.h"
#include "io/task.h"

namespace fhv::file {

// Bounds the memory of a gateway's calls and unsent replies. Each client of each tree has a guaranteed part, so neither
// a stalled client nor a stalled tree stops the others.
class MemoryBudget {
 public:
  struct User {
    VolumeId tree;  // 0 for the calls that name none.
    std::string address;
    auto operator<=>(const User&) const = default;
  };
  // Releases its bytes when it is destroyed, which must precede the destruction of the budget.
  using Reservation = std::shared_ptr<void>;

  // Yields null at `deadline`.
  Task<Reservation> reserve_bytes(User user, std::size_t byte_count, Instant deadline = Instant::max());

 private:
  struct Account {
    std::size_t byte_count = 0;
    std::size_t charge_count = 0;
    Signal released;
  };
  struct Charge;

  std::size_t byte_count_ = 0;
  std::map<User, Account> accounts_;
};

}  // namespace fhv::file
