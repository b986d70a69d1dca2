#include "replication/index_comparison.h"

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{1};

// Answers comparisons from `store`, and counts the pulls of a repair.
class ComparingTransport final : public Transport {
 public:
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t method, ByteChain body, CallOptions) override {
    if (method != std::to_underlying(CompareIndexRequest::kMethod)) {
      ++pull_count;
      return Future<Result<Bytes>>::make_ready(make_error(ErrorCode::unreachable, "method {} is not served", method));
    }
    const auto request = decode<CompareIndexRequest>(Bytes::concatenate(body)).value();
    return Future<Result<Bytes>>::make_ready(encode(serve_index_comparison(store, request).value()));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }

  MemoryStore store;
  std::size_t pull_count = 0;
};

// Mutation 2 overwrites the key of mutation 1, which the local copy's transfer has therefore omitted.
class OmittedVersion : public testing::Test {
 protected:
  OmittedVersion() {
    remote_.store.append(kVolume, make_put(1, "key"));
    remote_.store.apply(kVolume, 1);
    store_.append(kVolume, {1, {}});
    store_.apply(kVolume, 1);
  }

  static Mutation make_put(Sequence sequence, std::string key) {
    return {sequence, {{.key = std::move(key), .data = Bytes::copy_from("value")}}};
  }
  Result<Address> compare_chunk() {
    std::vector<RepairSource> sources{{&store_, &remote_, {kVolume}, "n1"}};
    return scheduler_.run_task(compare_index_chunk(sources, {}));
  }

  ManualScheduler scheduler_;
  MemoryStore store_;
  ComparingTransport remote_;
};

TEST_F(OmittedVersion, IsNoDifferenceWhileOnlyTheLocalTailReplacesIt) {
  store_.append(kVolume, make_put(2, "key"));
  EXPECT_FALSE(compare_chunk());
  remote_.store.append(kVolume, make_put(2, "key"));
  EXPECT_TRUE(compare_chunk());
  EXPECT_EQ(remote_.pull_count, 0);
}

TEST_F(OmittedVersion, IsADifferenceIfBothTailsReplaceAnotherKey) {
  for (MemoryStore* store : {&store_, &remote_.store}) store->append(kVolume, make_put(2, "other"));
  EXPECT_FALSE(compare_chunk());
  EXPECT_GT(remote_.pull_count, 0);
}

}  // namespace
}  // namespace fhv
