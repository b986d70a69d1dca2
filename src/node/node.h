#pragma once

#include <functional>
#include <memory>

#include "protocol/keeper_limits.h"
#include "rpc/crypto.h"
#include "rpc/transport.h"
#include "store/position_file.h"
#include "store/store.h"

namespace fhv {

struct NodeOptions {
  std::string name;
  // How long a failed copy may take to return before its replacement copies the bulk data: if its rack has failed too,
  // and if only its host has.
  Duration backfill_grace = 60s;
  Duration backfill_delay = 1s;
  // The time for one pass over all stored data; zero disables the scrub.
  Duration scrub_period = 7 * 24h;
  // Deletions are remembered for at least this long. A copy that was away for less is resynchronized by what changed.
  Duration tombstone_retention = 10min;
  // A record without a role, data or a move leaves memory and ordinary scans after one to two times this.
  Duration archive_delay = 10min;
  // A node copies all its administrative entries to their holders this often.
  Duration entry_repair_interval = 24h;
  // Only tests lower it. With 0 the node has no keepers, and relies on R13 alone.
  std::size_t max_keeper_count = kMaxKeeperCount;
  // Called with the step's name after each durable step of a move, and before its result is sent. For fault tests.
  std::function<void(std::string_view step)> step_observer;
  Duration host_uptime = Duration::max();  // At the node's start.
  std::string version;                     // Reported in NodeStatus.
  // Returns the stall of a disk probe, if there is one. Otherwise only the log's syncs reveal a hung disk.
  std::function<Duration()> get_probe_stall;
  // Returns whether the host has been saturated since the previous call. Without it, the node announces no saturation.
  std::function<bool()> measure_saturation;
  bool accepts_new_keys = false;  // Starts on a store without evidence that it belongs to this cluster.
  // Without it, or if its result is null, only the keepers can show that the disk is old.
  std::function<Result<std::shared_ptr<PositionFile>>(NodeId)> open_position_file;
  // Called at the start, and when the credential's root keys change.
  std::function<std::vector<Block256>()> load_root_keys = [] { return std::vector<Block256>(); };
  // Returns the text of credential.toml, for a host that joins.
  std::function<Result<std::string>()> read_credential_file = [] { return std::string(); };
  std::function<Duration()> get_cpu_time;  // Of the calling thread. Without it, the node's work takes no time.
  // Keeps the calling thread busy for that much CPU time. Without it, a marked node is sampled without a CPU load.
  std::function<void(Duration)> consume_cpu_time;
  // The total time for which the calling thread has been blocked in reads of the store's index.
  std::function<Duration()> get_disk_wait_time;
};

// A storage node on the current scheduler. It does all its I/O through `store` and `transport`, which must outlive it.
// Running handlers must be cancelled before it is destroyed.
class Node {
 public:
  virtual ~Node() = default;
  virtual const Dispatcher& get_dispatcher() const = 0;
};

// Loads the records, draws a boot id and starts the catch-up (R13). An empty store becomes a new node.
Task<Result<std::unique_ptr<Node>>> start_node(NodeOptions options, Store& store, Transport& transport);

}  // namespace fhv
