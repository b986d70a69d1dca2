// A large commit of the index ingests tables. It must be as atomic and durable as a flush.

#include "crash_fixture.h"
#include "store/table.h"

namespace fhv {
namespace {

constexpr int kCommitCount = 4;

// Checks that both families are of one commit, which includes the last that returned. Then two of three commits are
// large, and each deletes the key of the previous one.
TEST_F(CrashWorker, DISABLED_IngestsTables) {
  const auto database = store::Database::open(options_.directory.parent_path(), /*should_create=*/true).value();
  store::Table extents(*database, store::Family::extents), keys(*database, store::Family::keys);
  std::uint64_t number = std::stoull(std::string(extents.find_value("number").value_or("0")));
  const bool is_consistent = keys.find_value("number").value_or("0") == std::to_string(number) &&
                             keys.find_value(std::to_string(number)).has_value() == (number > 0) &&
                             !keys.find_value(std::to_string(number - 1));
  if (!is_consistent || number < history_->commit_count || !keys.take_status()) std::_Exit(kWrongState);
  for (int count = 0; count < kCommitCount; ++count) {
    keys.delete_key(std::to_string(number++));
    const bool is_large = number % 3 != 0;
    keys.put_value(std::to_string(number), std::string(is_large ? kMiB : 1, 'v'));
    for (store::Table* table : {&extents, &keys}) table->put_value("number", std::to_string(number));
    history_->is_committing = true;
    const store::WriteBuffers buffers{extents.freeze(), keys.freeze()};
    Status status = database->commit(buffers);
    if (!is_large && !status && status.error().code == ErrorCode::no_space) status = database->commit(buffers);
    ASSERT_TRUE(status) << status.error().message;
    history_->commit_count = number;
    history_->is_committing = false;
  }
  std::_Exit(EXIT_SUCCESS);
}

using Ingestion = DiskStoreTest;

TEST_F(Ingestion, DeletedRangeCoversTheEntriesOfEarlierCommitsAndOfItsOwn) {
  const auto database = store::Database::open(root_ / "index", /*should_create=*/true).value();
  store::Table extents(*database, store::Family::extents), keys(*database, store::Family::keys);
  const auto commit_tables = [&] {
    keys.put_value("large", std::string(kMiB, 'v'));
    ASSERT_TRUE(database->commit({extents.freeze(), keys.freeze()}));
  };
  extents.put_value("b", "earlier");
  commit_tables();
  for (const char* key : {"a", "c", "e", "f"}) extents.put_value(key, "own");
  extents.discard_range({"c", "d"});
  extents.discard_range({"b", "f"});
  commit_tables();
  std::string kept_keys, value;
  for (const char* key : {"a", "b", "c", "e", "f"})
    kept_keys += database->read_value(store::Family::extents, key, value).value() ? key : "";
  EXPECT_EQ(kept_keys, "af");
}

// An ingestion reads the tables that it may overlap, and a flush does not.
TEST_F(Ingestion, CommitSucceedsOverADamagedTable) {
  const fs::path path = root_ / "index";
  const auto commit_value = [&](char filler) {
    const auto database = store::Database::open(path, /*should_create=*/true).value();
    store::Table extents(*database, store::Family::extents), keys(*database, store::Family::keys);
    keys.put_value("large", std::string(kMiB, filler));
    const Status status = database->commit({extents.freeze(), keys.freeze()});
    ASSERT_TRUE(status) << status.error().message;
    std::string value;
    EXPECT_TRUE(database->read_value(store::Family::keys, "large", value).value() && value.front() == filler);
  };
  commit_value('a');
  for (const fs::path& file : fs::directory_iterator(path)) {
    if (file.extension() == ".sst") std::fstream(file) << std::string(kMiB / 2, 'x');
  }
  commit_value('b');
  EXPECT_TRUE(store::Database::is_marked_damaged(path));
}

TEST_F(CrashTest, IngestionIsAtomicAtEachSyncAndRename) {
  const auto accept_request = [](const Request&) { return Response(); };
  ASSERT_EQ(run_worker("IngestsTables", accept_request), EXIT_SUCCESS) << read_worker_log();
  for (int round = 0; round < 16; ++round) {
    int remaining_count = round;
    const int status = run_worker("IngestsTables", [&](const Request& request) {
      const bool is_step = request.kind == Request::Kind::sync || request.kind == Request::Kind::rename;
      if (history_.is_committing && is_step && remaining_count-- == 0) kill_worker();
      return Response();
    });
    ASSERT_EQ(status, kKilled) << read_worker_log();
    history_.is_committing = false;
    if (round % 4 != 3) file_system_.lose_power();
  }
  EXPECT_EQ(run_worker("IngestsTables", accept_request), EXIT_SUCCESS) << read_worker_log();
}

class IngestionError : public CrashTest, public testing::WithParamInterface<int> {};

// CURRENT then names the new manifest, although RocksDB takes the ingestion for failed.
TEST_P(IngestionError, TablesRemainIfTheSyncAfterTheManifestChangeFails) {
  bool has_table = false, has_manifest = false, has_failed = false;
  run_worker("IngestsTables", [&](const Request& request) -> Response {
    if (request.kind == Request::Kind::rename) {
      has_table |= request.name.ends_with(".sst");
      has_manifest |= has_table && request.name == "CURRENT";
    }
    const bool should_fail = has_manifest && request.kind == Request::Kind::sync && !std::exchange(has_failed, true);
    return {should_fail ? GetParam() : 0};
  });
  ASSERT_TRUE(has_failed);
  EXPECT_EQ(run_worker("IngestsTables", [](const Request&) { return Response(); }), EXIT_SUCCESS) << read_worker_log();
}

INSTANTIATE_TEST_SUITE_P(Errors, IngestionError, testing::Values(EIO, ENOSPC));

TEST_F(CrashTest, CommitFlushesIfItsTableMeetsAFullDisk) {
  int failure_count = 0;
  const auto fail_table = [&](const Request& request) -> Response {
    const bool should_fail = request.name.starts_with("ingested-1") && request.kind == Request::Kind::write;
    failure_count += should_fail ? 1 : 0;
    return {should_fail ? ENOSPC : 0};
  };
  ASSERT_EQ(run_worker("IngestsTables", fail_table), EXIT_SUCCESS) << read_worker_log();
  EXPECT_GT(failure_count, 0);
  file_system_.lose_power(KeptState::nothing);
  EXPECT_EQ(run_worker("IngestsTables", fail_table), EXIT_SUCCESS) << read_worker_log();
}

// The third commit is small, so it is the first that flushes.
TEST_F(CrashTest, LargeCommitSucceedsAfterAFlushHasMetAFullDisk) {
  bool has_failed = false;
  const auto fail_flush = [&](const Request& request) -> Response {
    const bool is_flush =
        history_.commit_count == 2 && request.name.ends_with(".sst") && request.kind == Request::Kind::write;
    return {is_flush && !std::exchange(has_failed, true) ? ENOSPC : 0};
  };
  ASSERT_EQ(run_worker("IngestsTables", fail_flush), EXIT_SUCCESS) << read_worker_log();
  EXPECT_TRUE(has_failed);
  file_system_.lose_power(KeptState::nothing);
  EXPECT_EQ(run_worker("IngestsTables", fail_flush), EXIT_SUCCESS) << read_worker_log();
}

}  // namespace
}  // namespace fhv
