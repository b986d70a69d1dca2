#include "replication/transfer/payload_table.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"

namespace fhv {
namespace {

constexpr std::uint32_t kPayloadSize = 100, kMemorySize = 5000;

struct SparseReader final : PayloadReader {
  std::uint64_t get_size() const override { return kPayloadSize; }
  std::uint64_t get_memory_size() const override { return kMemorySize; }
  bool read_bytes(std::uint64_t, std::span<char> output) const override {
    std::ranges::fill(output, 'x');
    return true;
  }
};

TEST(PayloadTable, HoldsTheMemorySizeOfAPayloadUntilItIsSentOrExpires) {
  const ManualScheduler scheduler;
  PayloadTable table;
  const std::uint64_t sent_id = table.add_payload(std::make_shared<SparseReader>());
  table.add_payload(std::make_shared<SparseReader>());
  EXPECT_EQ(table.get_held_bytes(), 2 * kMemorySize);
  ASSERT_TRUE(table.serve_fragment({sent_id, 0, kPayloadSize}));
  EXPECT_EQ(table.get_held_bytes(), kMemorySize);
  table.remove_unused_payloads(0);
  EXPECT_EQ(table.get_held_bytes(), 0);
}

}  // namespace
}  // namespace fhv
