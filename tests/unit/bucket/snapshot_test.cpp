// Snapshots of a bucket against the messages and transfers that overlap them (R44), and against object lock (R39).

#include "client/bucket_snapshot.h"
#include "client/snapshot_client.h"
#include "fleet/reserved_names.h"
#include "fleet/snapshots.h"
#include "gateway_fixture.h"
#include "orchestrator/snapshot_requests.h"
#include "orchestrator/tenant_account.h"
#include "replication/owner_transaction.h"
#include "support/bucket_snapshot_reader.h"
#include "volume/bucket/snapshot_support.h"

namespace fhv::bucket {
namespace {

constexpr std::uint64_t kShardSize = 64 * kKiB;
constexpr std::uint64_t kSmallSize = kShardSize / 4;
constexpr std::uint64_t kLargeSize = kMaxRootOnlySize + 1;

// It bypasses the gateway, so that only the owners do background work.
class BucketSnapshot : public SimulatedFleet {
 protected:
  using Contents = std::map<std::string, std::string>;

  BucketSnapshot() { create_bucket(); }
  ~BucketSnapshot() override { close_bucket(); }

  void create_bucket() {
    close_bucket();
    start_cluster(5, 5, 0);
    const VolumeSpec spec{{.name = "data", .kind = VolumeKind::bucket, .shard_size = kShardSize}};
    EXPECT_TRUE(caller->run_task(create_volume(get_transport(), spec, "test")));
    process.emplace(*cluster, "client");
    root = run_task(process->client->open_volume("data")).value();
  }
  void close_bucket() {
    if (!process) return;
    {
      const ProcessContext context(process->caller->get_process());
      process->caller->cancel_tasks();
      root.reset();
    }
    process.reset();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return process->caller->run_task(std::move(task));
  }
  template <typename Operation>
  auto execute(std::uint32_t index, Operation operation, std::string data = {}) {
    VolumeClient& shard = *run_task(open_bucket_shard(*root, index)).value();
    return run_task(execute_operation(shard, std::move(operation), Bytes::copy_from(data))).value();
  }
  // Sends `operation` to the range that serves its key.
  template <typename Operation>
  auto execute_on_key(Operation operation, std::string data = {}) {
    for (;; cluster->simulator.run_for(10ms)) {
      const auto statuses = run_task(describe_ranges(*root)).value();
      for (const auto& [index, status] : statuses) {
        if (auto result = execute(index, operation, data); result.outcome != Outcome::wrong_range) return result;
      }
    }
  }

  Contents put_small_objects(char value) {
    Contents contents;
    for (const std::string& key : keys) {
      contents[key] = std::string(kSmallSize, value) + key;
      EXPECT_EQ(execute_on_key(PutObject{key}, contents[key]).outcome, Outcome::ok);
    }
    return contents;
  }
  // Shard 1 must be a data shard.
  BlobReply stage_large_object(const std::string& key) {
    const std::optional<ShardBlob> assigned = execute(0, AssignShard{}).reply.shard_blob;
    return execute(0, StageBlob{.key = key, .size = kLargeSize, .is_required = true, .assigned = assigned}).reply;
  }
  void write_large_object(const BlobReply& staged) {
    const ShardBlobId id = staged.shard_blob.value().id;
    ASSERT_EQ(execute(1, OpenShardBlob{id, kLargeSize}).outcome, Outcome::ok);
    ASSERT_EQ(execute(1, WriteShardChunk{id}, std::string(kLargeSize, 'L')).outcome, Outcome::ok);
    ASSERT_EQ(execute(1, SealShardBlob{id}).outcome, Outcome::ok);
  }
  void add_data_shard() {
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", {.min_shard_count = 2}, "test")));
  }

  snapshot::SnapshotInfo create_snapshot(std::string name = "s") {
    return caller->run_task(snapshot::create_snapshot(get_transport(), {"data", std::move(name)})).value();
  }
  Status restore_snapshot(std::string name = "s") {
    return caller->run_task(snapshot::restore_snapshot(get_transport(), {"data", std::move(name)}));
  }

  // Without its cut, shard 1 cannot be restored.
  Task<Status> begin_blocked_restore(snapshot::SnapshotInfo info) {
    const std::unique_ptr<Client> client = create_client(get_transport(), {10s});
    FHV_TRY_VALUE(co_return, volume, co_await client->open_volume("data"));
    FHV_TRY_VALUE(co_return, shard, co_await open_bucket_shard(*volume, 1));
    FHV_TRY(co_return, co_await snapshot::execute_command(*shard, snapshot::Synchronize{info.cut}));
    FHV_TRY(co_return, co_await snapshot::execute_command(*volume, snapshot::Restore{info.name, info.id}));
    co_return Status();
  }

  Contents read_snapshot(const snapshot::SnapshotInfo& info) {
    Contents contents;
    const SnapshotObjects objects = run_task(read_snapshot_objects(*root, info, keys)).value();
    for (const auto& [key, object] : objects) contents[key] = object.data;
    return contents;
  }
  // Also compares the totals.
  void expect_contents(const Contents& expected) {
    Contents contents;
    std::uint64_t used_bytes = 0;
    for (const std::string& key : keys) {
      const auto result = execute_on_key(GetObject{key});
      if (result.outcome == Outcome::ok) used_bytes += (contents[key] = result.data.view()).size();
    }
    EXPECT_TRUE(contents == expected);
    const BucketInfo totals = run_task(add_range_totals(*root, execute(0, GetBucket{}).reply)).value();
    EXPECT_EQ(totals.object_count, expected.size());
    EXPECT_EQ(totals.used_bytes, used_bytes);
  }

  // Returns false if the cluster becomes idle before it has received `count` further requests.
  bool run_until_request(std::size_t count, std::string* receiver_name = nullptr) {
    std::size_t request_count = 0;
    cluster->network.set_call_observer([&](const ReceivedCall& call) -> ReplyObserver {
      if (call.method != std::to_underlying(Method::io) && call.method != std::to_underlying(Method::replicate))
        return nullptr;
      if (++request_count == count && receiver_name != nullptr) *receiver_name = call.server_name;
      return nullptr;
    });
    const bool is_reached = cluster->simulator.run_until([&] { return request_count >= count; }, 500ms);
    cluster->network.set_call_observer(nullptr);
    return is_reached;
  }

  const std::vector<std::string> keys{"d", "b", "c", "e", "a"};
  std::optional<s3::GatewayProcess> process;
  std::shared_ptr<VolumeClient> root;
};

TEST_F(BucketSnapshot, FreeThatWasListedBeforeARestoreIsRefused) {
  add_data_shard();
  const BlobReply staged = stage_large_object("a");
  write_large_object(staged);
  execute(0, PutObject{.key = "a", .blob = staged.blob});
  create_snapshot();
  execute(0, DeleteObjects{{"a"}});
  cluster->simulator.run_for(std::chrono::milliseconds(kRetirementGraceMs) + 1s);
  execute(0, ReclaimSpace{});
  const std::uint64_t last_restore = execute(1, GetBucket{}).reply.last_restore;
  const Releases releases = execute(0, ListReleases{}).reply;
  ASSERT_EQ(releases.ids.size(), 1U);
  ASSERT_TRUE(restore_snapshot());
  EXPECT_EQ(execute(1, FreeShardBlobs{releases.ids, last_restore}).outcome, Outcome::restored);
  EXPECT_EQ(execute(0, ConfirmReleases{releases}).outcome, Outcome::restored);
  const ShardSegment redirect = execute(0, GetObject{"a"}).reply.redirect.value();
  EXPECT_TRUE(execute(1, ReadShardChunk{redirect.blob.id, redirect.segment}).data.view() ==
              std::string(kLargeSize, 'L'));
}

TEST_F(BucketSnapshot, BlobWhoseChunksARestoreHasUndoneCannotBePublished) {
  std::vector<BlobId> blobs(300);  // Several pages of fence_writers.
  for (BlobId& blob : blobs) blob = execute(0, StageBlob{.key = "a", .size = 4, .is_required = true}).reply.blob;
  create_snapshot();
  for (const BlobId blob : blobs) execute(0, WriteChunk{blob, 0, "a"}, "data");
  ASSERT_TRUE(restore_snapshot());
  for (const BlobId blob : blobs) {
    ASSERT_EQ(execute(0, RenewBlob{.blob = blob, .key = "a"}).outcome, Outcome::blob_expired);
    ASSERT_EQ(execute(0, PutObject{.key = "a", .blob = blob}).outcome, Outcome::blob_expired);
  }
  while (execute(0, ReclaimSpace{}).reclaim_delay_ms == 0) {
  }
  expect_contents({});
}

TEST_F(BucketSnapshot, BlobThatWasStagedAfterTheSnapshotCannotBeOpenedAfterTheRestore) {
  add_data_shard();
  create_snapshot();
  const BlobReply staged = stage_large_object("a");
  ASSERT_TRUE(restore_snapshot());
  EXPECT_EQ(execute(1, OpenShardBlob{staged.shard_blob.value().id, kLargeSize}).outcome, Outcome::blob_expired);
  write_large_object(stage_large_object("a"));
}

TEST_F(BucketSnapshot, PartListFromBeforeARestoreIsOutdated) {
  const BlobId upload = execute(0, CreateUpload{"a"}).reply.blob;
  const auto put_part = [&](const std::string& data) {
    const BlobId blob = execute(0, StageBlob{"a", data.size(), upload}).reply.blob;
    execute(0, WriteChunk{blob, 0, "a"}, data);
    execute(0, PutPart{"a", upload, blob, 1});
    return execute(0, ListParts{"a", upload}).reply;
  };
  create_snapshot();
  const PartsReply undone = put_part("undone");
  ASSERT_TRUE(restore_snapshot());
  put_part("others");
  EXPECT_EQ(execute(0, CompleteUpload{"a", upload, undone.revision, {undone.parts.at(0).segment}}).outcome,
            Outcome::upload_changed);
}

TEST_F(BucketSnapshot, RestoreEmptiesTheShardsThatWereAddedLater) {
  create_snapshot();
  add_data_shard();
  write_large_object(stage_large_object("a"));
  put_small_objects('x');
  cluster->simulator.run_for(2s);
  ASSERT_TRUE(has_range_shards(caller->run_task(find_volume(get_transport(), "data"))->get_configuration().properties));
  ASSERT_TRUE(restore_snapshot());
  EXPECT_TRUE(execute(1, ListShardBlobs{}).reply.blobs.empty());
  EXPECT_LT(execute(1, GetBucket{}).reply.used_bytes, kKiB);
  expect_contents({});
  expect_contents(put_small_objects('y'));
}

TEST_F(BucketSnapshot, CutAtAnyStepOfASplitHasEachObjectOnce) {
  std::vector<std::pair<std::size_t, Duration>> cut_starts;  // A count of requests, and a further delay.
  for (std::size_t step = 1; step < 40; ++step) cut_starts.emplace_back(step, 0s);
  // A slice is undecided only briefly, so one draw of the latencies can miss that.
  for (Duration delay = 2us; delay < 200us; delay += 2us) cut_starts.emplace_back(1, delay);
  std::set<bool> verdicts;  // Of the slices in transit.
  for (const auto& [step, delay] : cut_starts) {
    if (HasFailure()) break;
    SCOPED_TRACE(fmt::format("step {}, delay {} us", step, delay / 1us));
    create_bucket();
    const PropertyChange growth{.min_shard_count = 2, .shard_type = ShardType::range};
    ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", growth, "test")));
    create_snapshot("empty");
    // The last of these fills the root.
    Contents contents;
    for (const std::string& key : keys)
      execute(0, PutObject{key},
              contents[key] = std::string(key == keys.back() ? kShardSize : kMaxInlineSize + 1, 'x'));
    run_until_request(step);
    if (delay != 0s) cluster->simulator.run_for(delay);
    run_task(snapshot::execute_command(*root, snapshot::Create{"s", {1}})).value();
    cluster->simulator.run_for(5s);
    const snapshot::SnapshotInfo info = run_task(snapshot::find_snapshot(*root, "s")).value();
    const auto describe_range = [&](std::uint32_t index) {
      const auto view = run_task(open_snapshot_shard(*root, info.cut, index)).value();
      return run_task(run_operation(*view, DescribeRange{})).value().state;
    };
    if (const KeyBounds slice = describe_range(0).outgoing; !slice.is_empty())
      verdicts.insert(describe_range(1).bounds.contains(slice.start));
    put_small_objects('y');
    EXPECT_TRUE(read_snapshot(info) == contents);
    ASSERT_TRUE(restore_snapshot());
    expect_contents(contents);
  }
  EXPECT_EQ(verdicts.size(), 2U);
}

TEST_F(BucketSnapshot, RestoreFinishesAfterACrashAtAnyStep) {
  std::size_t step = 1;
  for (bool has_crashed = true; has_crashed && !HasFailure(); step += 2) {
    SCOPED_TRACE(step);
    create_bucket();
    const Contents contents = put_small_objects('x');
    cluster->simulator.run_for(2s);
    create_snapshot();
    const Contents later_contents = put_small_objects('y');
    const snapshot::SnapshotInfo later = create_snapshot("later");
    execute_on_key(DeleteObjects{{"a"}});
    ASSERT_TRUE(caller->run_task(snapshot::begin_restore(get_transport(), {"data", "s"})));
    std::string victim_name;
    has_crashed = run_until_request(step, &victim_name);
    if (has_crashed) {
      cluster->get_host(victim_name).crash(true);
      cluster->simulator.run_for(step % 4 == 1 ? 10ms : 10s);
      cluster->get_host(victim_name).start();
    }
    cluster->simulator.run_for(1min);
    const snapshot::CatalogState state = run_task(snapshot::fetch_catalog(*root)).value().state;
    ASSERT_FALSE(state.restore);
    EXPECT_EQ(state.unsettled_restore, 0U);
    expect_contents(contents);
    EXPECT_TRUE(read_snapshot(later) == later_contents);
  }
  EXPECT_GT(step, 20U);
}

class LockedBucketSnapshot : public BucketSnapshot {
 protected:
  LockedBucketSnapshot() { enable_lock(); }

  void enable_lock() { execute(0, SetVersioning{VersioningStatus::enabled, LockRules{}}); }
  std::uint64_t get_unix_ms() { return execute(0, GetBucket{}).reply.agreed_unix_ms; }
  ObjectLock make_retention(RetentionMode mode, Duration duration) { return {{mode, get_unix_ms() + duration / 1ms}}; }
  void put_locked_object(const std::string& key, const ObjectLock& lock) {
    ASSERT_EQ(execute_on_key(PutObject{key, {.lock = lock}}, "locked").outcome, Outcome::ok);
  }
  void change_lock(const std::string& key, const ObjectLock& lock) {
    const UpdateObject update{.key = key,
                              .expected_info = execute_on_key(GetObject{key}).reply.info,
                              .retention = lock.retention,
                              .has_legal_hold = lock.has_legal_hold,
                              .authority = {get_unix_ms(), /*bypasses_governance=*/true}};
    ASSERT_EQ(execute_on_key(update).outcome, Outcome::ok);
  }
  Task<> send_restore(snapshot::SnapshotInfo source) {
    const snapshot::Restore command{source.name, source.id};
    EXPECT_TRUE(co_await snapshot::execute_command(*root, command));
  }
  void expect_refusal(const std::string& key) {
    const ObjectInfo info = execute_on_key(GetObject{key}).reply.info;
    const Status status = restore_snapshot();
    ASSERT_FALSE(status);
    EXPECT_TRUE(status.error().message.ends_with(fmt::format("locked version of the object {:?}", key)))
        << status.error().message;
    EXPECT_EQ(execute_on_key(GetObject{key}).reply.info, info);
  }
};

TEST_F(LockedBucketSnapshot, RestoreIsRefusedUntilTheRetentionOfALaterVersionEnds) {
  const Contents contents = put_small_objects('x');
  create_snapshot();
  put_locked_object("a", make_retention(RetentionMode::compliance, 1h));
  expect_refusal("a");
  cluster->simulator.run_for(61min);
  ASSERT_TRUE(restore_snapshot());
  expect_contents(contents);
}

TEST_F(LockedBucketSnapshot, RestoreIsRefusedIfItWouldWeakenALock) {
  const ObjectLock original = make_retention(RetentionMode::governance, 1h);
  put_locked_object("a", original);
  create_snapshot();
  change_lock("a", make_retention(RetentionMode::governance, 2h));
  expect_refusal("a");
  change_lock("a", {original.retention, true});
  expect_refusal("a");
  change_lock("a", {original.retention, false});
  EXPECT_TRUE(restore_snapshot());
  change_lock("a", {{RetentionMode::compliance, original.retention.until_unix_ms}});
  expect_refusal("a");
}

TEST_F(LockedBucketSnapshot, LockedVersionThatASplitHasMovedOrAMarkerHidesIsNoObstacle) {
  put_locked_object("a", make_retention(RetentionMode::compliance, 1h));
  create_snapshot();
  put_small_objects('x');
  cluster->simulator.run_for(2s);
  ASSERT_FALSE(execute(0, DescribeRange{}).reply.serves_key("a"));
  execute_on_key(DeleteObjects{{"a"}});
  ASSERT_TRUE(restore_snapshot());
  EXPECT_EQ(execute_on_key(GetObject{"a"}).data.view(), "locked");
}

TEST_F(LockedBucketSnapshot, PutThatARangeAcknowledgesDuringARestoreKeepsItsLock) {
  std::set<bool> refusals;
  for (std::size_t step = 1; step < 24 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    create_bucket();
    enable_lock();
    put_small_objects('x');
    cluster->simulator.run_for(2s);
    ASSERT_TRUE(execute(1, DescribeRange{}).reply.serves_key("a"));
    const snapshot::SnapshotInfo info = create_snapshot();
    const ObjectLock lock = make_retention(RetentionMode::compliance, 1h);
    process->caller->spawn(send_restore(info));
    run_until_request(step);
    ASSERT_EQ(execute(1, PutObject{"a", {.lock = lock}}, "locked").outcome, Outcome::ok);
    cluster->simulator.run_for(5s);
    refusals.insert(run_task(snapshot::fetch_catalog(*root)).value().state.is_last_restore_refused);
    EXPECT_EQ(execute_on_key(GetObject{"a"}).data.view(), "locked");
  }
  EXPECT_EQ(refusals.size(), 2U);
}

TEST_F(BucketSnapshot, RestoreChecksTheLocksAfterALossThatMayIncludeTheirSetting) {
  Configuration configuration = root->get_configuration();
  Store& store = cluster->get_host(configuration.owner.name).get_store();
  for (const bool has_loss : {false, true}) {
    configuration.reported_loss.accepted_generation = has_loss ? 2 : 0;
    OwnerTransaction transaction(store, configuration, nullptr, 0);
    EXPECT_EQ(may_have_locked_versions(transaction).value(), has_loss);
  }
}

TEST_F(BucketSnapshot, BucketIsDeletedByForceDuringABlockedRestore) {
  put_small_objects('x');
  cluster->simulator.run_for(2s);
  const snapshot::SnapshotInfo info = create_snapshot();
  ASSERT_TRUE(caller->run_task(begin_blocked_restore(info)));
  cluster->simulator.run_for(5s);
  ASSERT_TRUE(run_task(snapshot::fetch_catalog(*root)).value().state.restore.value().failure);
  EXPECT_EQ(execute(0, PutKey{KeyId{1}, "key", KeyState::revoked}).outcome, Outcome::ok);
  const Status deleted = caller->run_task(delete_volume(get_transport(), "data", "test", {}, DeletionMode::forced));
  EXPECT_TRUE(deleted) << deleted.error().message;
}

TEST_F(BucketSnapshot, RestoreThatOutlastsItsRequestKeepsItsPartOfTheTenantsQuota) {
  const std::uint64_t restored_bytes = keys.size() * kSmallSize;
  put_small_objects('x');
  cluster->simulator.run_for(2s);
  const snapshot::SnapshotInfo info = create_snapshot();
  for (const std::string& key : keys) ASSERT_EQ(execute_on_key(DeleteObjects{{key}}).outcome, Outcome::ok);
  ASSERT_TRUE(caller->run_task(update_volume(get_transport(), "data", {.tenant = "acme"}, "test")));
  const auto account = caller->run_task(TenantAccount::create_account(get_transport(), "acme", "test")).value();
  ASSERT_TRUE(caller->run_task(account->set_total_quota(2 * restored_bytes)));
  const std::shared_ptr<VolumeClient> key_volume =
      run_task(process->client->open_volume(get_key_volume_name("acme"))).value();

  ASSERT_TRUE(caller->run_task(run_admitted_restore(get_transport(), {"data", "s"}, begin_blocked_restore(info))));
  cluster->simulator.run_for(3 * kHoldLifetimeMs * 1ms);

  ASSERT_TRUE(run_task(snapshot::fetch_catalog(*root)).value().state.restore);
  ASSERT_TRUE(run_task(execute_operation(*key_volume, UpdateTenantQuota{})));  // Ends the expired holds.
  ASSERT_TRUE(caller->run_task(account->recount_sizes()));
  EXPECT_LE(account->get_quota().bucket_quota, restored_bytes);
}

TEST_F(BucketSnapshot, BucketWithASnapshotCannotBeClosedAndAClosedOneGetsNone) {
  create_snapshot();
  EXPECT_EQ(execute(0, CloseBucket{}).outcome, Outcome::has_snapshots);
  ASSERT_TRUE(caller->run_task(snapshot::delete_snapshot(get_transport(), {"data", "s"})));
  EXPECT_EQ(execute(0, CloseBucket{}).outcome, Outcome::ok);
  const auto refused = caller->run_task(snapshot::create_snapshot(get_transport(), {"data", "s"}));
  EXPECT_EQ(refused.error().message, "bucket 'data' is being deleted");
}

TEST_F(BucketSnapshot, BaseOfABackupDoesNotPreventClosingAndCannotBeRestoredAfterIt) {
  const snapshot::SnapshotPath path{"data", "base"};
  ASSERT_TRUE(caller->run_task(snapshot::create_snapshot(get_transport(), path, {}, /*is_backup_base=*/true)));
  EXPECT_EQ(execute(0, CloseBucket{}).outcome, Outcome::ok);
  EXPECT_EQ(caller->run_task(snapshot::begin_restore(get_transport(), path)).error().message,
            "bucket 'data' is being deleted");
  EXPECT_TRUE(caller->run_task(delete_volume(get_transport(), "data", "test")));
}

}  // namespace
}  // namespace fhv::bucket
