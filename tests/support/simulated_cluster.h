#pragma once

#include "node/node.h"
#include "ownership/configuration.h"
#include "support/memory_store.h"
#include "support/simulated_network.h"

namespace fhv {

// A process that only sends requests, such as a gateway or an orchestrator. Destroying it is a crash.
class SimulatedCaller {
 public:
  SimulatedCaller(Simulator& simulator, SimulatedNetwork& network, std::string name)
      : simulator_(simulator), process_(simulator, std::move(name)), transport_(network, process_) {}
  ~SimulatedCaller() { cancel_tasks(); }

  SimulatedProcess& get_process() { return process_; }
  SimulatedTransport& get_transport() { return transport_; }
  void spawn(Task<> task);
  void cancel_tasks();

  // Runs the simulation until `task` finishes. Aborts after an hour of virtual time.
  template <typename T>
  T run_task(Task<T> task) {
    const Future<T> result;
    spawn([](Task<T> started, Future<T> future) -> Task<> { future.set_value(co_await started); }(std::move(task),
                                                                                                  result));
    wait_for_completion([&] { return result.is_ready(); });
    return std::move(result.get_value());
  }

  template <typename Request>
  Result<typename Request::Reply> call_node(const std::string& node_name, const Request& request,
                                            CallOptions options = {}) {
    return run_task(call_lazily(node_name, request, options));
  }

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_lazily(std::string node_name, Request request, CallOptions options) {
    co_return co_await transport_.call(node_name, request, options);
  }
  void wait_for_completion(const std::function<bool()>& is_complete);

  Simulator& simulator_;
  SimulatedProcess process_;
  SimulatedTransport transport_;
  TaskScope tasks_;
};

// One machine that runs the production node on a MemoryStore. Its disk outlives its process.
class SimulatedHost {
 public:
  SimulatedHost(Simulator& simulator, SimulatedNetwork& network, NodeOptions node_options,
                MemoryStoreOptions store_options);
  ~SimulatedHost();

  const std::string& get_name() const { return node_options.name; }
  bool is_running() const { return instance_ != nullptr; }
  // Precondition: !is_running().
  void start();
  // Ends the process, and keeps a random prefix of its unsynced modifications. Peers see their connections reset, or,
  // with `loses_power`, no response until the next start. The host's own process must use crash_after_step instead.
  void crash(bool loses_power);
  // Like crash, as of this moment: whatever else the current step sends or stores is discarded.
  void crash_after_step(bool loses_power);
  bool is_crashing() const { return is_crashing_; }
  // Reverts or erases the whole machine, with its position file. Precondition: !is_running().
  void replace_disk(StoreImage image);
  // The same, but keeps the position file.
  void replace_data_disk(StoreImage image);

  // Precondition: is_running().
  SimulatedProcess& get_process();
  MemoryStore& get_store();
  SimulatedTransport& get_transport();

  // The node's id and boot id. Absent until it has booted, and from the moment of a crash.
  std::optional<Member> get_member() const;
  // What the node sees, and what would survive any crash. Both are the disk's content while it is not running.
  const StoreImage& get_image() const;
  const StoreImage& get_durable_image() const;

  // These apply from the next start.
  NodeOptions node_options;
  MemoryStoreOptions store_options;
  StoreObserver* store_observer = nullptr;

 private:
  struct Instance;

  static Task<> boot_node(Instance& instance, NodeOptions options);

  Simulator& simulator_;
  SimulatedNetwork& network_;
  StoreImage disk_;
  std::map<NodeId, std::shared_ptr<PositionFile>> position_files_;
  std::unique_ptr<Instance> instance_;
  bool is_crashing_ = false;
};

// Hosts n0, n1, ... on one network. Node i is on machine m = i mod machine_count, its host in the inventory, in rack
// r<m mod rack_count>.
class SimulatedCluster {
 public:
  struct Options {
    std::uint64_t seed = 1;
    std::size_t node_count = 4;
    std::size_t rack_count = 4;
    NetworkOptions network;
    MemoryStoreOptions store{.sync_latency = 200us, .read_latency = 100us, .merge_latency = 200us};
    NodeOptions node;
    std::size_t machine_count = 0;  // 0 is one per node.
  };

  // The hosts are not running yet.
  explicit SimulatedCluster(const Options& options);
  // Starts every host that is not running, and lets it boot.
  void start_hosts();

  SimulatedHost& get_host(const std::string& name);
  // The caller must be destroyed before the cluster.
  std::unique_ptr<SimulatedCaller> create_caller(std::string name);

  Simulator simulator;
  SimulatedNetwork network;
  std::deque<SimulatedHost> hosts;
};

}  // namespace fhv
