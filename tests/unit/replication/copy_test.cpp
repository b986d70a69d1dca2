#include "replication/copy.h"

#include <gtest/gtest.h>

namespace fhv {
namespace {

TEST(GetCoveredSequence, CountsAGapOnlyFromItsCursorOn) {
  const auto make_address = [](std::uint64_t offset) {
    return Address{.space = Address::Space::extents, .offset = offset};
  };
  CopyState copy{.applied = 30};
  copy.gaps = {{0, 10, make_address(4096)}, {20, 25, {}}};
  EXPECT_EQ(get_covered_sequence(copy, {0, 15, {}, make_address(4096)}), 15);
  EXPECT_EQ(get_covered_sequence(copy, {0, 15, {}, make_address(4097)}), 0);
  EXPECT_EQ(get_covered_sequence(copy, {0, 15}), 0);
  EXPECT_EQ(get_covered_sequence(copy, {0, 30, {}, make_address(4096)}), 20);
  EXPECT_EQ(get_covered_sequence(copy, {25, 40}), 30);
}

}  // namespace
}  // namespace fhv
