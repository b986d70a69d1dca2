#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

namespace fhv::simulation {

// An operation on a register whose initial value is 0.
struct RegisterOperation {
  enum class Type : std::uint8_t { read, write, compare_and_set, increment };
  static constexpr std::uint64_t kNever = std::numeric_limits<std::uint64_t>::max();

  Type type = Type::read;
  std::uint64_t value = 0;
  std::uint64_t expected_value = 0;
  // The value read, 1 or 0 for a compare_and_set that succeeded or failed, or the value after an increment. Absent if
  // the outcome is unknown: the operation then takes effect at most once, between its two times.
  std::optional<std::uint64_t> result;
  std::uint64_t start_time = 0;  // The times of a history are distinct, except for kNever.
  std::uint64_t end_time = kNever;
};

// Returns the index of the first operation, by end time, whose result no sequential order of `history` explains.
// Refused operations are not part of a history, so a refused write that is visible is reported here too.
std::optional<std::size_t> find_nonlinearizable_operation(std::vector<RegisterOperation> history);

std::string format_operation(const RegisterOperation& operation);

}  // namespace fhv::simulation
