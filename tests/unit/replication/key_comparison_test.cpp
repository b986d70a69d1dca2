#include "replication/key_comparison.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "replication/index_comparison.h"
#include "support/manual_scheduler.h"
#include "support/memory_store.h"

namespace fhv {
namespace {

constexpr VolumeId kVolume{1};
constexpr int kKeyCount = 100;
const Address kKeysEnd{Address::Space::extents};

// Answers as a node of release 0.4 does, or else as a current one. Each reply covers only a part of the keys.
class KeySource final : public Transport {
 public:
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t, ByteChain body, CallOptions) override {
    return start_task(scope_, serve_request(decode<CompareIndexRequest>(Bytes::concatenate(body)).value()));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }

  MemoryStore store{{.max_examined_entries = 30}};
  bool is_previous_release = false;

 private:
  Task<Result<Bytes>> serve_request(CompareIndexRequest request) {
    if (is_previous_release) co_return encode(serve_index_comparison(store, request).value());
    co_return encode((co_await serve_comparison(store, request, [] { return Status(); })).value());
  }

  TaskScope scope_;
};

Operation make_put(int index, std::string_view value = "value") {
  return {.key = fmt::format("key{:03}", index), .data = Bytes::copy_from(value)};
}

class KeyComparison : public testing::TestWithParam<bool> {
 protected:
  KeyComparison() {
    source_.is_previous_release = GetParam();
    for (int index = 0; index < kKeyCount; ++index) operations_.push_back(make_put(index));
    commit(source_.store, operations_);
  }

  static void commit(Store& store, std::vector<Operation> operations) {
    const Sequence sequence = store.get_copy(kVolume).applied + 1;
    store.append(kVolume, {sequence, std::move(operations)});
    store.apply(kVolume, sequence);
  }
  // Returns the end of the equal prefix, for a local copy that has `operations_`.
  Address match_keys() {
    MemoryStore store;
    commit(store, operations_);
    return scheduler_.run_task(match_key_prefix({&store, &source_, {kVolume}, "n1"}, {{}, {Address::Space::end}}))
        .value_or(Address{});
  }

  ManualScheduler scheduler_;
  KeySource source_;
  std::vector<Operation> operations_;
};

TEST_P(KeyComparison, IgnoresWhatTheSourceHasChangedOrLoggedSince) {
  commit(source_.store, {make_put(10, "later"), {Operation::Type::delete_key, make_put(40).key}});
  source_.store.append(kVolume, {3, {make_put(70, "logged")}});
  operations_.erase(operations_.begin() + 70);
  EXPECT_EQ(match_keys(), kKeysEnd);
}

TEST_P(KeyComparison, StopsBeforeEachWrongMissingOrExtraKey) {
  const std::vector<Operation> original = operations_;
  for (int index = 0; index < kKeyCount; ++index) {
    const Address address{.key = original[index].key};
    operations_ = original;
    operations_[index] = make_put(index, "wrong");
    EXPECT_LE(match_keys(), address);
    operations_.erase(operations_.begin() + index);
    EXPECT_LE(match_keys(), address);
    operations_ = original;
    operations_.push_back({.key = address.key + "-extra"});
    EXPECT_LE(match_keys(), Address{.key = operations_.back().key});
  }
}

INSTANTIATE_TEST_SUITE_P(Releases, KeyComparison, testing::Bool());

}  // namespace
}  // namespace fhv
