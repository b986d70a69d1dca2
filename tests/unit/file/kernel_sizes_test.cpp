#include "gateway/fuse/kernel_sizes.h"

#include <gtest/gtest.h>

namespace fhv::file {
namespace {

TEST(KernelSizesTest, LowerBoundStartsAtTheSmallestSizeThatTheKernelMayHold) {
  KernelSizes sizes;
  sizes.add_lookup(7, 300);
  sizes.record_size(7, 100);
  sizes.add_lookup(7, 200);
  sizes.add_handle(7, 200);
  EXPECT_EQ(sizes.get_bounds(7).lower, 100);
  sizes.record_extension(7, 400);
  EXPECT_EQ(sizes.get_bounds(7).lower, 400);
  sizes.remove_handle(7);

  sizes.remove_lookups(7, 1);
  sizes.add_handle(7, 400);
  EXPECT_EQ(sizes.get_bounds(7).lower, 100);
  sizes.remove_handle(7);

  sizes.remove_lookups(7, 1);
  sizes.add_lookup(7, 400);
  sizes.add_handle(7, 400);
  EXPECT_EQ(sizes.get_bounds(7).lower, 400);
}

}  // namespace
}  // namespace fhv::file
