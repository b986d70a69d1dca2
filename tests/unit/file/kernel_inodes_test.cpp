#include "gateway/fuse/kernel_inodes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include "gateway/fuse/call_inspector.h"
#include "gateway/fuse/read_buffer.h"

namespace fhv::file {
namespace {

TEST(KernelInodesTest, ReferenceCountsUntilTheKernelForgetsEveryLookup) {
  KernelInodes inodes;
  const std::uint64_t generation = inodes.add_lookup(7, /*is_transient=*/true);
  EXPECT_TRUE(inodes.is_reached_only_by_lookup(7));
  EXPECT_EQ(inodes.add_lookup(7, /*is_transient=*/false), generation);
  inodes.remove_lookups(7, 1);  // A late forget of the first lookup.
  EXPECT_EQ(inodes.add_lookup(7, /*is_transient=*/true), generation);
  EXPECT_FALSE(inodes.is_reached_only_by_lookup(7));

  inodes.remove_lookups(7, 2);
  EXPECT_FALSE(inodes.is_reached_only_by_lookup(7));
  EXPECT_NE(inodes.add_lookup(7, /*is_transient=*/true), generation);
  EXPECT_TRUE(inodes.is_reached_only_by_lookup(7));
}

TEST(CallInspectorTest, OnlyABlockedStatOfAUserThreadCounts) {
  const auto is_stat_call = [](std::string_view text) { return parse_system_call(text).is_stat(); };
  const auto format_call = [](long number, std::string_view program_counter) {
    return fmt::format("{} 0x3 0x7f10 0x7f20 0x0 0x0 0x0 0x7ffe00001000 {}\n", number, program_counter);
  };
  EXPECT_TRUE(is_stat_call(format_call(SYS_statx, "0x7f93")));
  EXPECT_TRUE(is_stat_call(format_call(SYS_newfstatat, "0x7f93")));
  EXPECT_FALSE(is_stat_call(format_call(SYS_openat, "0x7f93")));
  EXPECT_FALSE(is_stat_call(format_call(SYS_statx, "0x0")));
  EXPECT_FALSE(is_stat_call("running\n"));
  EXPECT_FALSE(is_stat_call("-1 0x7ffe 0x7f93\n"));
}

TEST(ReadBufferTest, ParsesTheAreaOfAnAddress) {
  constexpr std::string_view kMaps =
      "1000-3000 rw-p 00000000 00:00 0 \n"
      "3000-7f0000005000 rw-s 0000a000 01:1a3 77      /mnt/a file\n";
  EXPECT_EQ(parse_memory_area(kMaps, 0x2fff), (MemoryArea{0x3000, false, 0}));
  EXPECT_EQ(parse_memory_area(kMaps, 0x3000), (MemoryArea{0x7f0000005000, true, makedev(1, 0x1a3)}));
  EXPECT_EQ(parse_memory_area(kMaps, 0x7f0000005000), std::nullopt);
}

#ifdef __x86_64__
TEST(CallInspectorTest, IdentifiesTheCallsOfA32BitProgram) {
  EXPECT_EQ(parse_system_call("40 0x3 0x4 0x0 0x1000 0x0 0x0 0x40001000 0x7f0000001549\n").number, SYS_sendfile);
  EXPECT_EQ(parse_system_call("313 0x3 0x0 0x4 0x0 0x1000 0x0 0xffe01000 0xf7f01549\n").number, SYS_splice);
  EXPECT_EQ(parse_system_call("379 0x1 0x804a000 0x1 0x0 0x0 0x10 0xffe01000 0xf7f01549\n").get_write_flags(), 0x10);
}
#endif

}  // namespace
}  // namespace fhv::file
