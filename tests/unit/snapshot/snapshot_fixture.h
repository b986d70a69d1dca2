#pragma once

#include "../fleet/shard_fixture.h"
#include "client/snapshot_client.h"
#include "fleet/snapshots.h"
#include "volume/snapshot/records.h"

namespace fhv::snapshot {

// Snapshots of the disk "disk", which has a counter at the start of each shard.
class SnapshotFixture : public ShardFixture {
 protected:
  using Counters = std::vector<std::uint64_t>;

  static SnapshotPath make_path(std::string name) { return {"disk", std::move(name)}; }
  Result<SnapshotInfo> create(std::string name) {
    return caller->run_task(create_snapshot(get_transport(), make_path(std::move(name))));
  }
  Status remove(std::string name) {
    return caller->run_task(delete_snapshot(get_transport(), make_path(std::move(name))));
  }
  Status restore(std::string name) {
    return caller->run_task(restore_snapshot(get_transport(), make_path(std::move(name))));
  }
  Catalog list() { return caller->run_task(list_snapshots(get_transport(), "disk")).value(); }

  static Task<Status> write_counter(block::DiskClient& disk, std::uint64_t shard_index, std::uint64_t value) {
    return disk.write_range(shard_index * kShardSize,
                            Bytes::copy_from({reinterpret_cast<const char*>(&value), sizeof value}));
  }
  static Task<Result<std::uint64_t>> read_counter(block::DiskClient& disk, std::uint64_t shard_index) {
    std::uint64_t value = 0;
    FHV_TRY_VALUE(co_return, data, co_await disk.read_range(shard_index * kShardSize, sizeof value));
    std::memcpy(&value, data.data(), sizeof value);
    co_return value;
  }

  void write_all_counters(std::uint64_t value) {
    block::DiskClient& disk = open_disk();
    for (std::uint64_t index = 0; index * kShardSize < disk.get_description().size_bytes; ++index)
      ASSERT_TRUE(caller->run_task(write_counter(disk, index, value)));
  }

  // `name` is "disk" or "disk@SNAPSHOT".
  Counters read_counters(std::string name) {
    const Result<Counters> counters = caller->run_task(fetch_counters(get_transport(), std::move(name)));
    EXPECT_TRUE(counters) << counters.error().message;
    return counters.value_or(Counters());
  }

  // Writes n = first, first + 1, ... to shard n modulo the shard count, each after the last was acknowledged.
  Task<> write_dependent_counters(block::DiskClient& disk, std::uint64_t first) {
    const std::uint64_t shard_count = disk.get_description().size_bytes / kShardSize;
    for (std::uint64_t value = first; !stops_writer; co_await sleep_for(write_interval)) {
      if (co_await write_counter(disk, value % shard_count, value)) acknowledged_counter = value++;
    }
  }

  // The counters must be the state after one of those writes, at or after `min_counter`.
  static void expect_consistent(const Counters& counters, std::uint64_t min_counter) {
    ASSERT_FALSE(counters.empty());
    const std::uint64_t last = std::ranges::max(counters);
    EXPECT_GE(last, min_counter);
    for (std::uint64_t value = last; value + counters.size() > last; --value)
      EXPECT_EQ(counters[value % counters.size()], value) << testing::PrintToString(counters);
  }

  // Each shard's owner holds exactly the cuts of the snapshots that it is a part of.
  void expect_no_unused_cuts() {
    const Catalog catalog = list();
    const LocatedVolume root = find_disk();
    for (std::uint32_t index = 0; index < count_shards(root.get_configuration().properties); ++index) {
      const Configuration shard = select_shard(root, index).value().get_configuration();
      const auto expected_count =
          std::ranges::count_if(catalog.snapshots, [&](const auto& snapshot) { return index < snapshot.shard_count; });
      EXPECT_EQ(cluster->get_host(shard.owner.name).get_store().get_copy(shard.volume).snapshots.sequences.size(),
                expected_count)
          << "shard " << index;
    }
  }

  // Returns nullopt for any other request.
  static std::optional<Command> find_snapshot_command(const ReceivedCall& call) {
    if (call.method != std::to_underlying(Method::io)) return std::nullopt;
    const Bytes command = decode<IoRequest>(call.body).value().snapshot_command;
    return command.empty() ? std::nullopt : std::optional(decode_command(command).value());
  }

  template <typename Request>
  Result<typename Request::Reply> send_to_shard(std::uint32_t index, Request command) {
    return caller->run_task(execute_on_volume(get_transport(), get_shard(index).volume, std::move(command)));
  }

  std::uint64_t acknowledged_counter = 0;
  Duration write_interval{};
  bool stops_writer = false;

 private:
  template <typename Request>
  static Task<Result<typename Request::Reply>> execute_on_volume(Transport& transport, VolumeId id, Request command) {
    const std::unique_ptr<Client> client = create_client(transport, {});
    FHV_TRY_VALUE(co_return, volume, co_await client->open_volume_by_id(id));
    co_return co_await execute_command(*volume, std::move(command));
  }

  static Task<Result<Counters>> fetch_counters(Transport& transport, std::string name) {
    const std::unique_ptr<Client> client = create_client(transport, {10s});
    FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, name, {}, 10s));
    Counters counters;
    while (counters.size() * kShardSize < disk->get_description().size_bytes) {
      FHV_TRY_VALUE(co_return, value, co_await read_counter(*disk, counters.size()));
      counters.push_back(value);
    }
    co_return counters;
  }
};

}  // namespace fhv::snapshot
