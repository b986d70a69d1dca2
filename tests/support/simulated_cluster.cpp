#include "support/simulated_cluster.h"

#include "base/log.h"
#include "protocol/admin_messages.h"

namespace fhv {
namespace {

class MemoryPositionFile final : public PositionFile {
 public:
  LogPosition load_position() const override { return position_; }
  void store_position(LogPosition position) override { position_ = position; }
  std::vector<StoredDeletion> take_deletions() override { return deletions_; }
  void append_deletion(const StoredDeletion& deletion) override { deletions_.push_back(deletion); }

 private:
  std::vector<StoredDeletion> deletions_;
  LogPosition position_;
};

}  // namespace

void SimulatedCaller::spawn(Task<> task) {
  const ProcessContext context(process_);
  tasks_.spawn(std::move(task));
}

void SimulatedCaller::cancel_tasks() {
  const ProcessContext context(process_);
  tasks_.cancel();
}

void SimulatedCaller::wait_for_completion(const std::function<bool()>& is_complete) {
  FHV_CHECK(simulator_.run_until(is_complete, 1h));
}

struct SimulatedHost::Instance {
  Instance(SimulatedHost& host, StoreImage image)
      : process(host.simulator_, host.get_name()),
        store(host.store_options, std::move(image)),
        transport(host.network_, process) {}
  ~Instance() {
    const ProcessContext context(process);
    boot_task.cancel();
    transport.stop_serving();
    node.reset();
  }

  SimulatedProcess process;
  MemoryStore store;
  SimulatedTransport transport;
  std::unique_ptr<Node> node;
  std::optional<Member> member;
  TaskScope boot_task;
};

SimulatedHost::SimulatedHost(Simulator& simulator, SimulatedNetwork& network, NodeOptions node_options,
                             MemoryStoreOptions store_options)
    : node_options(std::move(node_options)), store_options(store_options), simulator_(simulator), network_(network) {}

SimulatedHost::~SimulatedHost() {
  if (is_running()) crash(false);
}

void SimulatedHost::start() {
  FHV_CHECK(!is_running());
  network_.set_powered(get_name(), true);
  instance_ = std::make_unique<Instance>(*this, std::move(disk_));
  instance_->store.set_observer(store_observer);
  const ProcessContext context(instance_->process);
  NodeOptions options = node_options;
  options.load_root_keys = [] { return std::vector{Block256{1}}; };
  options.open_position_file = [this](NodeId id) {
    return position_files_.try_emplace(id, std::make_shared<MemoryPositionFile>()).first->second;
  };
  instance_->boot_task.spawn(boot_node(*instance_, std::move(options)));
}

Task<> SimulatedHost::boot_node(Instance& instance, NodeOptions options) {
  Result<std::unique_ptr<Node>> node = co_await start_node(std::move(options), instance.store, instance.transport);
  FHV_CHECK(node.has_value());
  instance.node = std::move(*node);
  const Identity identity{.role = Identity::Role::administrator};
  const Result<ByteChain> status = co_await instance.node->get_dispatcher().dispatch(
      std::to_underlying(GetNodeRequest::kMethod), encode(GetNodeRequest{}), identity);
  instance.member = decode<NodeStatus>(Bytes::concatenate(status.value())).value().node;
  instance.transport.start_serving(instance.node->get_dispatcher());
}

void SimulatedHost::crash(bool loses_power) {
  if (!is_crashing_) disk_ = instance_->store.get_crash_image(simulator_.draw_random());
  if (loses_power) network_.set_powered(get_name(), false);
  instance_->process.freeze(false);
  instance_.reset();
  is_crashing_ = false;
}

void SimulatedHost::crash_after_step(bool loses_power) {
  if (std::exchange(is_crashing_, true)) return;
  disk_ = instance_->store.get_crash_image(simulator_.draw_random());
  instance_->store.set_stalled(true);
  instance_->store.set_observer(nullptr);
  instance_->process.freeze(false);
  simulator_.schedule({}, [this, loses_power] {
    if (is_crashing_) crash(loses_power);
  });
}

void SimulatedHost::replace_disk(StoreImage image) {
  replace_data_disk(std::move(image));
  position_files_.clear();
}

void SimulatedHost::replace_data_disk(StoreImage image) {
  FHV_CHECK(!is_running());
  disk_ = std::move(image);
}

SimulatedProcess& SimulatedHost::get_process() { return instance_->process; }

SimulatedTransport& SimulatedHost::get_transport() { return instance_->transport; }

MemoryStore& SimulatedHost::get_store() { return instance_->store; }

std::optional<Member> SimulatedHost::get_member() const {
  return is_running() && !is_crashing_ ? instance_->member : std::nullopt;
}

const StoreImage& SimulatedHost::get_image() const {
  return is_running() && !is_crashing_ ? instance_->store.get_image() : disk_;
}

const StoreImage& SimulatedHost::get_durable_image() const {
  return is_running() && !is_crashing_ ? instance_->store.get_durable_image() : disk_;
}

SimulatedCluster::SimulatedCluster(const Options& options)
    : simulator(options.seed), network(simulator, options.network) {
  for (std::size_t index = 0; index < options.node_count; ++index) {
    NodeOptions node_options = options.node;
    node_options.name = fmt::format("n{}", index);
    const std::size_t machine_index = options.machine_count == 0 ? index : index % options.machine_count;
    network.add_node({node_options.name, node_options.name, fmt::format("r{}", machine_index % options.rack_count),
                      fmt::format("h{}", machine_index)});
    hosts.emplace_back(simulator, network, std::move(node_options), options.store);
  }
}

void SimulatedCluster::start_hosts() {
  for (SimulatedHost& host : hosts) {
    if (!host.is_running()) host.start();
  }
  simulator.run_for(100ms);
}

SimulatedHost& SimulatedCluster::get_host(const std::string& name) {
  const auto host = std::ranges::find(hosts, name, &SimulatedHost::get_name);
  FHV_CHECK(host != hosts.end());
  return *host;
}

std::unique_ptr<SimulatedCaller> SimulatedCluster::create_caller(std::string name) {
  return std::make_unique<SimulatedCaller>(simulator, network, std::move(name));
}

}  // namespace fhv
