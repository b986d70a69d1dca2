#include "gateway/fuse/kernel_sizes.h"

#include <gtest/gtest.h>

#include <algorithm>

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
  sizes.record_exact_size(make_file(10, 3), 1, /*previous_size=*/100);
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

std::vector<OffsetRange> list_zeroing_offsets(const KernelSizes& sizes) {
  std::vector<OffsetRange> offsets;
  std::ranges::transform(sizes.list_zeroings(kInode), std::back_inserter(offsets), &PendingZeroing::offsets);
  return offsets;
}

TEST(KernelSizesTest, ReplyCanZeroPagesUntilARaiseHasConfirmedTheExtensionOfAWrite) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(100, 1));
  sizes.add_handle(kInode);
  sizes.record_extension(kInode, 106);
  sizes.discard_earlier_sizes(make_file(106, 2));
  EXPECT_EQ(sizes.find_exact_size(kInode), std::nullopt);
  sizes.record_possible_zeroing(make_file(106, 2), 1);
  EXPECT_EQ(list_zeroing_offsets(sizes), (std::vector<OffsetRange>{{106, 106}}));

  sizes.record_request(kInode, 1);
  ASSERT_EQ(sizes.begin_raise(make_file(106, 2), /*trusts_extensions=*/false), 106);
  sizes.end_raise(kInode, 106);
  EXPECT_EQ(sizes.find_exact_size(kInode), 106);
  sizes.record_possible_zeroing(make_file(106, 2), 2);
  EXPECT_TRUE(sizes.list_zeroings(kInode).empty());
}

TEST(KernelSizesTest, ForgetsNoZeroingOfUnidentifiedThreads) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(0, 0));
  for (Timestamp size = 1; size <= 1000; ++size) sizes.record_possible_zeroing(make_file(size, size), 0);
  sizes.record_request(kInode, 0);
  const std::vector<OffsetRange> offsets = list_zeroing_offsets(sizes);
  EXPECT_LT(offsets.size(), 100);
  for (std::uint64_t size = 1; size <= 1000; ++size) {
    EXPECT_TRUE(std::ranges::any_of(offsets, [size](OffsetRange range) {
      return range.first <= size && size <= range.last;
    })) << size;
  }
}

TEST(KernelSizesTest, GrowingTruncationCanZeroFromTheOldSizeOnlyAfterAnotherClientsAppend) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(100, 1));
  sizes.add_handle(kInode);
  sizes.record_exact_size(make_file(200, 2), 1, /*previous_size=*/100);
  EXPECT_EQ(list_zeroing_offsets(sizes), (std::vector<OffsetRange>{{200, 200}}));
  sizes.record_exact_size(make_file(300, 4), 1, /*previous_size=*/206);
  EXPECT_EQ(list_zeroing_offsets(sizes), (std::vector<OffsetRange>{{300, 300}, {200, 200}}));
}

TEST(KernelSizesTest, RaiseCountsOnlyIfAnEarlierSetattrHadFinishedAtItsStart) {
  KernelSizes sizes;
  sizes.add_lookup(make_file(100, 1));
  sizes.add_handle(kInode);
  sizes.record_exact_size(make_file(100, 2), 1, /*previous_size=*/100);
  ASSERT_EQ(sizes.begin_raise(make_file(106, 3)), 106);
  sizes.record_request(kInode, 1);
  sizes.end_raise(kInode, 106);
  EXPECT_FALSE(sizes.is_at_least(kInode, 106));
  ASSERT_EQ(sizes.begin_raise(make_file(106, 3)), 106);
  sizes.end_raise(kInode, 106);
  EXPECT_TRUE(sizes.is_at_least(kInode, 106));
}

}  // namespace
}  // namespace fhv::file
