#include "gateway/fuse/kernel_sizes.h"

#include <gtest/gtest.h>

namespace fhv::file {
namespace {

constexpr InodeNumber kInode = 7;

Attributes make_file(std::uint64_t size, Timestamp change_time) {
  return {.inode = kInode, .size = size, .change_time = change_time};
}

bool has_lower_bound(KernelSizes sizes, std::uint64_t expected) {
  return !sizes.begin_raise(make_file(expected, 100)) && sizes.begin_raise(make_file(expected + 1, 101));
}

TEST(KernelSizesTest, LowerBoundStartsAtTheSmallestSizeThatTheKernelMayHold) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(300, 1));
  sizes.record_size(make_file(100, 2));
  sizes.add_lookup(make_file(200, 3));
  sizes.add_handle(kInode);
  EXPECT_TRUE(has_lower_bound(sizes, 100));
  sizes.record_extension(kInode, 400);
  EXPECT_TRUE(has_lower_bound(sizes, 400));
  sizes.remove_handle(kInode);

  sizes.remove_lookups(kInode, 1);
  sizes.add_handle(kInode);
  EXPECT_TRUE(has_lower_bound(sizes, 100));
  sizes.remove_handle(kInode);

  sizes.remove_lookups(kInode, 1);
  sizes.add_lookup(make_file(400, 4));
  sizes.add_handle(kInode);
  EXPECT_TRUE(has_lower_bound(sizes, 400));
}

TEST(KernelSizesTest, AppendCanHaveTheSizeBeforeARaiseUntilARequestHoldsTheInodeLock) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(100, 1));
  sizes.add_handle(kInode);
  ASSERT_EQ(sizes.begin_raise(make_file(150, 2)), 150);
  sizes.end_raise(kInode, 150);
  EXPECT_TRUE(sizes.may_be_append_offset(kInode, 100));
  EXPECT_FALSE(sizes.may_be_append_offset(kInode, 120));
  sizes.discard_earlier_sizes(make_file(150, 2));
  EXPECT_FALSE(sizes.may_be_append_offset(kInode, 100));
  EXPECT_TRUE(sizes.may_be_append_offset(kInode, 150));
}

TEST(KernelSizesTest, ForgetsNoneOfManySizes) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(0, 0));
  sizes.add_handle(kInode);
  for (Timestamp size = 10; size <= 1000; size += 10) sizes.record_size(make_file(size, size));
  sizes.record_extension(kInode, 55);
  sizes.discard_earlier_sizes(make_file(1000, 1001));
  EXPECT_FALSE(sizes.may_be_append_offset(kInode, 50));
  for (std::uint64_t size = 60; size <= 1000; size += 10) EXPECT_TRUE(sizes.may_be_append_offset(kInode, size)) << size;
}

TEST(KernelSizesTest, DelayedReplyDoesNotUndoATruncation) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(100, 1));
  sizes.add_handle(kInode);
  sizes.record_exact_size(make_file(10, 3));
  EXPECT_EQ(sizes.begin_raise(make_file(150, 2)), std::nullopt);
}

TEST(KernelSizesTest, RaiseIsRepeatedIfASmallerSizeMayHaveFollowedIt) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(0, 1));
  sizes.add_handle(kInode);
  ASSERT_EQ(sizes.begin_raise(make_file(100, 2)), 100);
  sizes.record_size(make_file(0, 3));
  sizes.record_size(make_file(100, 4));
  sizes.end_raise(kInode, 100);
  EXPECT_EQ(sizes.begin_raise(make_file(100, 4)), 100);
  EXPECT_TRUE(sizes.take_pending_shrink(kInode));
  EXPECT_FALSE(sizes.take_pending_shrink(kInode));
  EXPECT_TRUE(sizes.has_grown_since(make_file(0, 3)));
  EXPECT_FALSE(sizes.has_grown_since(make_file(0, 5)));
}

}  // namespace
}  // namespace fhv::file
