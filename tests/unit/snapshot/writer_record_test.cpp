// What the handshake of an NBD client stores, and what it awaits.

#include "client/caller_connection.h"
#include "fleet/names.h"
#include "orchestrator/volume_requests.h"
#include "protocol/lease_messages.h"
#include "snapshot_fixture.h"
#include "support/function_filter.h"

namespace fhv::snapshot {
namespace {

class WriterRecordTest : public SnapshotFixture {
 protected:
  void SetUp() override {
    SnapshotFixture::SetUp();
    ASSERT_TRUE(create_disk({{.name = "disk", .size_bytes = kShardSize}}));
    members = get_shard(0);
  }

  // Yields whether the export is writable. The connection then ends without a close.
  static Task<Result<bool>> run_handshake(Transport& transport, std::uint64_t writer_id, std::string holder) {
    const std::unique_ptr<Client> client = create_client(transport, {});
    SocketConnection connection(nullptr, /*is_pipelined=*/true);
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, "disk", holder, 1s, false));
    disk->bind_connection(connection, {.writer = {writer_id}, .peer = {writer_id}});
    co_return co_await disk->record_writer(1s, /*waits_if_detached=*/false);
  }
  std::string_view open_export(std::uint64_t writer_id, const std::string& holder = {}) {
    const Result<bool> is_writable = caller->run_task(run_handshake(get_transport(), writer_id, holder));
    if (!is_writable) return get_error_name(is_writable.error().code);
    return *is_writable ? "writable" : "read-only";
  }

  Result<IoReply> execute_mutation(const block::Command& command) {
    return caller->run_task(open_disk().get_root().execute({.command = encode(command), .is_mutation = true}));
  }
  Status delete_disk() {
    return caller->run_task(delete_user_volume(get_transport(), "disk", DeletionMode::plain, "test"));
  }
  static bool is_refused_for_writer(const Status& status) {
    return !status && status.error().message.contains("attachment reset");
  }

  Configuration members;
  FunctionFilter filter;
};

TEST_F(WriterRecordTest, OnlyARecordedClientGetsAWritableExportFromAFullNode) {
  ASSERT_EQ(open_export(1), "writable");
  MemoryStore& store = cluster->get_host(members.owner.name).get_store();
  store.set_reserve_exhausted(true);
  EXPECT_EQ(open_export(1), "writable");
  EXPECT_EQ(open_export(2), "read-only");
  store.set_reserve_exhausted(false);
  EXPECT_EQ(open_export(2), "writable");
}

TEST_F(WriterRecordTest, RecordOfAFencedHolderGivesNoWritableExportFromAFullNode) {
  ASSERT_TRUE(caller->run_task(open_disk("h1").take_volume()));
  ASSERT_EQ(open_export(1, "h1"), "writable");
  ASSERT_TRUE(caller->run_task(open_disk("h2").take_volume()));
  cluster->get_host(members.owner.name).get_store().set_reserve_exhausted(true);
  EXPECT_EQ(open_export(1, "h1"), "read-only");
}

TEST_F(WriterRecordTest, ClientBeyondTheRecordLimitGetsAReadOnlyExport) {
  for (std::uint64_t id = 1; id <= block::kMaxWriterCount; ++id) ASSERT_EQ(open_export(id), "writable");
  EXPECT_EQ(open_export(block::kMaxWriterCount + 1), "read-only");
}

TEST_F(WriterRecordTest, ReadersDoNotCountTowardsTheWriterLimit) {
  for (std::uint64_t id = 1; id <= block::kMaxWriterCount; ++id) {
    ASSERT_TRUE(execute_mutation(block::RecordWriter{{.id = {id + block::kMaxWriterCount}, .is_reader = true}}));
    ASSERT_EQ(open_export(id), "writable");
  }
  EXPECT_EQ(open_disk().get_description().writers.size(), block::kMaxWriterCount + block::kMaxReaderCount);
}

TEST_F(WriterRecordTest, ReaderBeyondTheLimitReservesTheNameAfterTheOthersHaveClosed) {
  for (std::uint64_t id = 1; id <= block::kMaxReaderCount + 1; ++id)
    ASSERT_TRUE(execute_mutation(block::RecordWriter{{.id = {id}, .group = {id}, .is_reader = true}}));
  const auto close_reader = [](block::DiskClient& disk, std::uint64_t id) -> Task<Status> {
    SocketConnection connection(nullptr, /*is_pipelined=*/true);
    disk.bind_connection(connection, {.writer = {id}, .group = {id}, .is_reader = true});
    disk.unbind_connection();
    disk.release_lease();
    co_return co_await disk.remove_writer([] { return true; });
  };
  for (std::uint64_t id = 1; id <= block::kMaxReaderCount; ++id)
    ASSERT_TRUE(caller->run_task(close_reader(open_disk(), id)));
  EXPECT_EQ(open_disk().get_description().writers.size(), 1);
  ASSERT_TRUE(delete_disk());
  EXPECT_FALSE(create_disk({{.name = "disk", .size_bytes = kShardSize}}));
}

TEST_F(WriterRecordTest, ReaderOfAFullNodeIsServedAndRecordedLater) {
  const auto read_disk = [](block::DiskClient& disk, MemoryStore& store) -> Task<Status> {
    SocketConnection connection(nullptr, /*is_pipelined=*/true);
    disk.bind_connection(connection, {.writer = {1}, .is_reader = true});
    store.set_reserve_exhausted(true);
    const Status status = co_await disk.record_reader();
    store.set_reserve_exhausted(false);
    co_await sleep_for(10s);
    disk.unbind_connection();
    co_return status;
  };
  MemoryStore& store = cluster->get_host(members.owner.name).get_store();
  EXPECT_TRUE(caller->run_task(read_disk(open_disk(), store)));
  EXPECT_EQ(open_disk().get_description().writers.size(), 1);
}

TEST_F(WriterRecordTest, HandshakeFailsIfTheDiskIsDeletedBeforeItsRecord) {
  const auto run_interleaved = [](Transport& transport) -> Task<Result<bool>> {
    const std::unique_ptr<Client> client = create_client(transport, {});
    SocketConnection connection(nullptr, /*is_pipelined=*/true);
    const auto disk = (co_await block::DiskClient::open_disk(*client, "disk", {}, 1s, false)).value();
    const Status deleted = co_await delete_user_volume(transport, "disk", DeletionMode::plain, "test");
    EXPECT_TRUE(deleted);
    disk->bind_connection(connection, {.writer = {1}, .peer = {1}});
    co_return co_await disk->record_writer(1s, /*waits_if_detached=*/false);
  };
  const Result<bool> is_recorded = caller->run_task(run_interleaved(get_transport()));
  ASSERT_FALSE(is_recorded);
  EXPECT_EQ(is_recorded.error().code, ErrorCode::not_found);
}

TEST_F(WriterRecordTest, DeletionOfADiskThatOnlyTheNameIndexListsReservesItsName) {
  const QueryNamesRequest request{.updates = {{.volume = {1}, .name = "lost"}}};
  ASSERT_TRUE(caller->run_task(query_current_index(get_transport(), request)));
  ASSERT_TRUE(caller->run_task(delete_user_volume(get_transport(), "lost", DeletionMode::forced, "test")));
  ASSERT_FALSE(create_disk({{.name = "lost", .size_bytes = kShardSize}}));
  ASSERT_TRUE(caller->run_task(reset_disk_clients(get_transport(), "lost")));
  EXPECT_TRUE(create_disk({{.name = "lost", .size_bytes = kShardSize}}));
}

TEST_F(WriterRecordTest, ReservationSurvivesTheEntryFormatOfVersion03) {
  ASSERT_TRUE(caller->run_task(reserve_name(get_transport(), "reserved")));
  filter.rewrite_reply = [](const ReceivedCall& call, const Bytes& body) {
    if (call.method != std::to_underlying(QueryNamesRequest::kMethod)) return body;
    NameIndexReply reply = decode<NameIndexReply>(body).value();
    for (NameEntry& entry : reply.entries)
      entry = {entry.volume, entry.name, entry.tenant, entry.created_unix_ms, entry.state};
    return encode(reply);
  };
  cluster->network.set_call_filter(&filter);
  const FleetView view = scan();
  EXPECT_TRUE(caller->run_task(list_unreported_volumes(get_transport(), view)).value().empty());
  EXPECT_TRUE(caller->run_task(reset_disk_clients(get_transport(), "reserved")));
  EXPECT_TRUE(create_disk({{.name = "reserved", .size_bytes = kShardSize}}));
}

TEST_F(WriterRecordTest, ResetReleasesAReservedNameThatABucketHas) {
  ASSERT_TRUE(caller->run_task(reserve_name(get_transport(), "reserved")));
  ASSERT_TRUE(caller->run_task(create_volume(get_transport(), {{"reserved", VolumeKind::bucket, 0, "acme"}}, "test")));
  EXPECT_TRUE(caller->run_task(reset_disk_clients(get_transport(), "reserved")));
  EXPECT_FALSE(caller->run_task(release_reserved_name(get_transport(), "reserved")).value());
}

TEST_F(WriterRecordTest, RecordDoesNotWaitForTheRateLimit) {
  ASSERT_TRUE(update_disk({.iops_limit = 1}));
  const Instant start_time = cluster->simulator.get_time();
  for (std::uint64_t id = 1; id <= 10; ++id) ASSERT_EQ(open_export(id), "writable");
  EXPECT_LT(cluster->simulator.get_time() - start_time, 1s);
}

TEST_F(WriterRecordTest, HandshakeSucceedsThroughoutALiveMove) {
  const std::unique_ptr<SimulatedCaller> command = cluster->create_caller("command");
  const Future<Status> drained;
  command->spawn([](Transport& transport, NodeEntry source, Future<Status> result) -> Task<> {
    const std::vector<NodeEntry> sources{std::move(source)};
    result.set_value(co_await drain_nodes(transport, sources, {}, {}));
  }(command->get_transport(), scan().nodes.find_node(members.owner.name)->entry, drained));
  while (!drained.is_ready()) ASSERT_EQ(open_export(1), "writable");
  EXPECT_NE(get_shard(0).owner.name, members.owner.name);
}

}  // namespace
}  // namespace fhv::snapshot
