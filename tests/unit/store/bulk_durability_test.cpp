// A log record or a checkpoint may refer to the bulk stream only once that is durable.

#include "crash_fixture.h"

namespace fhv {
namespace {

constexpr std::uint64_t kExtentSize = 16 * kKiB;
constexpr std::uint64_t kExtentCount = 256;

// The first worker stores the extents, and the second one reads them.
class BulkWorker : public CrashWorker {
 protected:
  // Calls `store_extents` with the extents' data, or compares that with the store.
  [[noreturn]] void store_or_verify(const std::function<void(const std::vector<Bytes>&)>& store_extents) {
    start_round(0);
    std::vector<Bytes> extents(kExtentCount);
    for (Bytes& data : extents) data = make_random_bytes(kExtentSize);
    open_store();
    if (history_->round_count++ == 0) {
      store_extents(extents);
      std::_Exit(HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
    }
    const Result<Bytes> stored = read_extent({0, 0, kExtentCount * kExtentSize});
    std::_Exit(stored && *stored == Bytes::concatenate(extents) ? EXIT_SUCCESS : kWrongState);
  }
};

TEST_F(BulkWorker, DISABLED_MergesExtents) {
  store_or_verify([&](const std::vector<Bytes>& extents) {
    wait_for_result(store_->merge(kVolume, {{1, make_write(0, Bytes::concatenate(extents))}}));
    sync_store();
  });
}

// Each extent is followed in the log by three times as much garbage, so every full segment is collected.
TEST_F(BulkWorker, DISABLED_RelocatesExtents) {
  store_or_verify([&](const std::vector<Bytes>& extents) {
    for (std::uint64_t index = 0; index < kExtentCount; ++index) {
      commit({make_write(index * kExtentSize, extents[index]),
              make_write(kExtentCount * kExtentSize, make_random_bytes(3 * kExtentSize))});
    }
    EXPECT_TRUE(wait_until([&] { return get_counter("fhv_store_relocated_bytes_total") > std::int64_t{kMiB}; }));
    wait_for_result(store_->take_checkpoint());
  });
}

class BulkCrashTest : public CrashTest, public testing::WithParamInterface<const char*> {};

TEST_P(BulkCrashTest, ExtentsSurviveAPowerLoss) {
  expect_recovery(GetParam());
  file_system_.lose_power(KeptState::nothing);
  expect_recovery(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Writers, BulkCrashTest, testing::Values("MergesExtents", "RelocatesExtents"));

}  // namespace
}  // namespace fhv
