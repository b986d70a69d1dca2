#pragma once

#include "../orchestrator/simulated_fleet.h"
#include "client/block_client.h"
#include "fleet/shards.h"

namespace fhv {

// Eight nodes in eight racks, and the means to create the sharded disk "disk".
class ShardFixture : public SimulatedFleet {
 protected:
  static constexpr std::uint64_t kShardSize = kMiB;

  void SetUp() override { start_cluster(8, 8, 0); }
  void TearDown() override { close_clients(); }

  void close_clients() {
    const ProcessContext context(caller->get_process());
    caller->cancel_tasks();
    disks_.clear();
    clients_.clear();
  }

  // Each has a client of its own, like a connection to a separate gateway.
  Result<block::DiskClient*> try_open_disk(std::string holder = {}, std::string name = "disk") {
    clients_.push_back(create_client(get_transport(), {10s}));
    auto disk = caller->run_task(block::DiskClient::open_disk(*clients_.back(), name, std::move(holder), 10s));
    if (!disk) return std::unexpected(disk.error());
    return disks_.emplace_back(std::move(*disk)).get();
  }
  block::DiskClient& open_disk(std::string holder = {}) { return *try_open_disk(std::move(holder)).value(); }
  Status write_text(block::DiskClient& disk, std::uint64_t offset, std::string_view text) {
    return caller->run_task(disk.write_range(offset, Bytes::copy_from(text)));
  }
  // Returns the error's name if the read fails.
  std::string read_text(block::DiskClient& disk, std::uint64_t offset, std::uint64_t length) {
    const Result<Bytes> data = caller->run_task(disk.read_range(offset, length));
    return std::string(data ? data->view() : get_error_name(data.error().code));
  }

  static VolumeSpec make_sharded_spec(std::uint64_t size_bytes) {
    return {{.name = "disk", .size_bytes = size_bytes, .shard_size = kShardSize}};
  }
  Status create_disk(const VolumeSpec& spec) { return caller->run_task(create_volume(get_transport(), spec, "test")); }
  Result<VolumeStatus> update_disk(PropertyChange change) {
    return caller->run_task(update_volume(get_transport(), "disk", std::move(change), "test"));
  }
  LocatedVolume find_disk() { return caller->run_task(find_volume(get_transport(), "disk")).value(); }
  Configuration get_shard(std::uint32_t index) { return select_shard(find_disk(), index).value().get_configuration(); }

  // Includes the roots.
  std::size_t count_live_shards() {
    const FleetView view = scan();
    return list_live_volumes(view).size();
  }

 private:
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::unique_ptr<block::DiskClient>> disks_;
};

}  // namespace fhv
