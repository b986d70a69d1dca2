#include "replication/command.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "base/try.h"
#include "replication/space_check.h"
#include "support/local_file_tree.h"

namespace fhv {
namespace {

class DerivedRequestIdTest : public testing::Test {
 protected:
  // Returns false if the request was answered with a stored result.
  bool is_executed(Generation generation, HistoryPosition first_use_bound) {
    return run_request(generation, {ClientId{1}, 0, 42, false, first_use_bound}).value();
  }

  Result<bool> run_request(Generation generation, const RequestId& id) {
    IoRequest request{.command = encode(file::FileRequest{{}, file::Create{{file::kRootInode, "file"}, S_IFREG}})};
    request.target.generation = generation;
    request.request_id = id;
    const PendingKeys pending_keys;
    OwnerTransaction transaction(tree.store, configuration, &pending_keys, kGiB);
    FHV_TRY(return, run_command(transaction, configuration, request));
    Mutation mutation{transaction.get_sequence(), transaction.take_operations()};
    if (mutation.operations.empty()) return false;
    last_sequence = mutation.sequence;
    tree.store.append(configuration.volume, std::move(mutation));
    tree.store.apply(configuration.volume, last_sequence);
    return true;
  }

  file::LocalFileTree tree;
  const Configuration configuration{.volume = file::LocalFileTree::kVolume, .properties = {"tree", VolumeKind::file}};
  Sequence last_sequence = 0;
};

TEST_F(DerivedRequestIdTest, IgnoresResultsUpToTheFirstUseBound) {
  ASSERT_TRUE(is_executed(1, {}));
  const HistoryPosition bound{1, last_sequence};
  EXPECT_TRUE(is_executed(1, bound));
  EXPECT_FALSE(is_executed(1, bound));
  EXPECT_FALSE(is_executed(2, {}));

  // A generation that accepted a loss reuses sequences.
  EXPECT_TRUE(is_executed(2, {1, 1000}));
  EXPECT_FALSE(is_executed(2, {1, 1000}));
}

TEST_F(DerivedRequestIdTest, RepeatsAResultOfAnyAge) {
  ASSERT_TRUE(is_executed(1, {}));
  tree.scheduler.advance_time(23h);
  EXPECT_FALSE(is_executed(1, {}));
}

TEST_F(DerivedRequestIdTest, EvictedRequestIsRefusedForADay) {
  const auto run_number = [&](std::uint64_t number, HistoryPosition first_use_bound = {}) {
    return run_request(1, {ClientId{1}, 0, number, false, first_use_bound});
  };
  for (const std::uint64_t number : {10, 20, 30}) ASSERT_TRUE(run_number(number).value());
  const HistoryPosition bound{1, last_sequence};
  tree.scheduler.advance_time(23h);
  const Result<bool> resent = run_number(10);
  EXPECT_TRUE(!resent && resent.error().code == ErrorCode::fenced);
  for (const std::uint64_t number : {10, 20}) EXPECT_TRUE(run_number(number, bound).value());
  EXPECT_FALSE(run_number(10, bound));

  tree.scheduler.advance_time(25h);
  EXPECT_TRUE(run_number(10).value());
  const std::uint64_t allocated_bytes = tree.store.get_copy(configuration.volume).allocated_bytes;
  EXPECT_TRUE(run_number(40).value());
  EXPECT_LT(tree.store.get_copy(configuration.volume).allocated_bytes, allocated_bytes);
}

TEST_F(DerivedRequestIdTest, OnlyTheFirstExportIsStoredOnceTheReserveIsExhausted) {
  const file::RecordExport command;
  IoRequest request{.command = encode(file::FileRequest{{}, command})};
  request.request_id = RequestId{ClientId{1}};
  for (const bool is_first : {true, false}) {
    const PendingKeys pending_keys;
    OwnerTransaction transaction(tree.store, configuration, &pending_keys, 0);
    ASSERT_TRUE(run_command(transaction, configuration, request));
    const Status space =
        check_space(tree.store, configuration, transaction.take_operations(), {.is_reserve_exhausted = true});
    EXPECT_EQ(space.has_value(), is_first);
    ASSERT_TRUE(tree.execute({}, command));
  }
}

TEST(OwnerTransactionTest, SeesUncommittedChangesAndExpiredTombstones) {
  file::LocalFileTree tree;
  const Configuration configuration{.volume = file::LocalFileTree::kVolume, .properties = {"tree", VolumeKind::file}};
  const auto append_operation = [&](Operation operation) {
    const Sequence sequence = tree.store.get_copy(configuration.volume).get_last_sequence() + 1;
    tree.store.append(configuration.volume, {sequence, {std::move(operation)}});
    return sequence;
  };
  const auto list_changed_offsets = [&](Sequence after) {
    const PendingKeys pending_keys;
    OwnerTransaction transaction(tree.store, configuration, &pending_keys, kGiB);
    std::string offsets;
    for (std::uint64_t offset = 0; offset < 3; ++offset)
      if (transaction.may_have_changed({9, offset, 1}, after)) offsets += std::to_string(offset);
    return offsets;
  };
  const Sequence first = append_operation({Operation::Type::write_extent, {}, 9, 0, 0, Bytes::copy_from("abc")});
  append_operation({Operation::Type::write_extent, {}, 9, 0, 0, Bytes::copy_from("d")});
  const Sequence last = append_operation({Operation::Type::punch_extent, {}, 9, 2, 1});
  EXPECT_EQ(list_changed_offsets(first), "02");
  tree.store.apply(configuration.volume, last);
  EXPECT_EQ(list_changed_offsets(first), "02");
  tree.store.raise_tombstone_horizon(configuration.volume, last);
  EXPECT_EQ(list_changed_offsets(first), "02");
  EXPECT_EQ(list_changed_offsets(last), "");
}

}  // namespace
}  // namespace fhv
