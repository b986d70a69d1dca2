#include "simulation/linearizability.h"

#include <gtest/gtest.h>

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;
constexpr std::uint64_t kNever = RegisterOperation::kNever;

RegisterOperation make_read(std::uint64_t start, std::uint64_t end, std::uint64_t result) {
  return {Type::read, 0, 0, result, start, end};
}
RegisterOperation make_write(std::uint64_t start, std::uint64_t end, std::uint64_t value) {
  return {Type::write, value, 0, 0, start, end};
}
RegisterOperation make_unknown_write(std::uint64_t start, std::uint64_t end, std::uint64_t value) {
  return {Type::write, value, 0, std::nullopt, start, end};
}

TEST(Linearizability, ReportsTheFirstUnexplainedOperation) {
  struct TestCase {
    const char* name;
    std::vector<RegisterOperation> history;
    std::optional<std::size_t> expected_index;
  };
  const TestCase test_cases[] = {
      {"concurrent writes in either order", {make_write(1, 4, 7), make_write(2, 3, 8), make_read(5, 6, 8)}, {}},
      {"stale read", {make_write(1, 2, 7), make_write(3, 4, 8), make_read(5, 6, 7)}, 2},
      {"value that nobody wrote", {make_read(1, 2, 7)}, 0},
      {"unknown write takes effect late",
       {make_unknown_write(1, kNever, 7), make_read(2, 3, 0), make_read(4, 5, 7)},
       {}},
      {"unknown write after its end time", {make_unknown_write(1, 2, 7), make_read(3, 4, 0), make_read(5, 6, 7)}, 2},
      {"value flips back", {make_unknown_write(1, kNever, 7), make_read(2, 3, 7), make_read(4, 5, 0)}, 2},
      {"write takes effect twice",
       {make_write(1, 10, 7), make_read(2, 3, 7), make_write(4, 5, 8), make_read(6, 7, 7)},
       3},
      {"increment takes effect twice", {{Type::increment, 0, 0, 1, 1, 2}, make_read(3, 4, 2)}, 1},
      {"compare_and_set reports failure after success", {{Type::compare_and_set, 7, 0, 0, 1, 2}}, 0},
  };
  for (const TestCase& test_case : test_cases) {
    EXPECT_EQ(find_nonlinearizable_operation(test_case.history), test_case.expected_index) << test_case.name;
  }
}

}  // namespace
}  // namespace fhv::simulation
