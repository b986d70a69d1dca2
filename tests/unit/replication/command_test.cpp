#include "replication/command.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/codec.h"
#include "support/local_file_tree.h"

namespace fhv {
namespace {

class DerivedRequestIdTest : public testing::Test {
 protected:
  // Returns false if the request was answered with a stored result.
  bool is_executed(Generation generation, HistoryPosition first_use_bound, std::uint32_t max_age_seconds = 0) {
    IoRequest request{.command = encode(file::FileRequest{{}, file::Create{{file::kRootInode, "file"}, S_IFREG}})};
    request.target.generation = generation;
    request.request_id = RequestId{ClientId{1}, 0, 42, false, first_use_bound, max_age_seconds};
    const PendingKeys pending_keys;
    OwnerTransaction transaction(tree.store, configuration, &pending_keys, kGiB);
    EXPECT_TRUE(run_command(transaction, configuration, request));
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
  EXPECT_FALSE(is_executed(1, {}, /*max_age_seconds=*/120));
}

}  // namespace
}  // namespace fhv
