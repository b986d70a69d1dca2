#pragma once

#include <set>

#include "rpc/published_inventory.h"
#include "rpc/query_limiter.h"
#include "rpc/reconnect_backoff.h"
#include "support/simulator.h"

namespace fhv {

// The probabilities apply to each message.
struct NetworkOptions {
  Duration min_latency = 50us;
  Duration max_latency = 200us;
  double delay_probability = 0;  // Delays the message, and those behind it, by up to max_delay.
  double reset_probability =
      0;  // Resets the connection. Requests in transit are lost, or arrive up to max_delay later.
  double duplicate_probability = 0;  // Delivers a request on Channel::control again, up to max_delay later.
  Duration max_delay = 10s;
  bool carries_datagrams = true;  // If not, a delayed connection looks like a failed node.
  std::uint64_t link_rate =
      0;  // Initially, in bytes per second each way for each host of the inventory; 0 is unlimited.
};

// The time that a host's only CPU spends on each message that one of its processes sends or receives.
struct CpuCosts {
  Duration message{};
  Duration handshake{};
};

// One request, as the server receives it.
struct ReceivedCall {
  std::string client_name;
  std::string server_name;
  std::uint16_t method = 0;
  Bytes body;
};

// Is called in the server's process, before each handler starts. The result, if any, is called as the handler returns.
using ReplyObserver = std::function<void(const Result<Bytes>& reply)>;
using CallObserver = std::function<ReplyObserver(const ReceivedCall& call)>;

// Rewrites each request before the observer and the handler get it, and each reply after they have finished.
class CallFilter {
 public:
  virtual ~CallFilter() = default;
  // An error becomes the reply.
  virtual Result<Bytes> filter_request(const ReceivedCall& call) = 0;
  virtual Result<Bytes> filter_reply(const ReceivedCall& call, Result<Bytes> reply) = 0;
};

class SimulatedTransport;

// Ordered connections between named hosts. As with TCP, a blocked link or a host without power delays messages rather
// than losing them, a host without a listening process refuses connections, and a frozen process does not accept them.
class SimulatedNetwork {
 public:
  SimulatedNetwork(Simulator& simulator, NetworkOptions options) : simulator_(simulator), options_(options) {}

  void set_options(NetworkOptions options) { options_ = options; }
  void set_call_observer(CallObserver observer) { call_observer_ = std::move(observer); }
  void set_call_filter(CallFilter* filter) { call_filter_ = filter; }
  // Every other process is an administrator.
  void set_identity(const std::string& process_name, Identity identity) {
    identities_[process_name] = std::move(identity);
  }
  void add_node(NodeEntry entry);
  // Gives one process another cluster.toml. It can still call every node by name.
  void set_inventory(const std::string& process_name, std::vector<NodeEntry> entries) {
    inventories_by_process_[process_name] = std::move(entries);
  }
  // Limits the link that the node's host has, in bytes per second each way. Its outgoing queue lets other messages
  // overtake replies on Channel::bulk. Its incoming queue is FIFO, like a switch's. Neither drops anything.
  void set_link_rate(const std::string& node_name, std::uint64_t rate);
  // Received messages wait for the CPU of the node's host in FIFO order. Timers and echo requests do not.
  void set_cpu_costs(const std::string& node_name, CpuCosts costs) {
    get_link(node_name).cpu_costs = costs;
    has_cpu_costs_ = true;
  }
  const std::vector<NodeEntry>& get_inventory() const { return inventory_; }

  // Links have a direction. Blocks nest: each needs its own unblock_link.
  void block_link(const std::string& from, const std::string& to) { blocked_links_.emplace(from, to); }
  void unblock_link(const std::string& from, const std::string& to);
  // A larger message from `from` to `to` blocks its connection for good, as does a hop with too small an MTU.
  void limit_message_size(const std::string& from, const std::string& to, std::size_t max_size) {
    max_message_sizes_[{from, to}] = max_size;
  }
  void set_powered(const std::string& host, bool is_powered);
  std::uint64_t get_request_count() const { return request_count_; }
  // The part of those that goes to keepers.
  std::uint64_t get_keeper_request_count() const { return keeper_request_count_; }
  // The part that compares the nodes' inventories and revocations.
  std::uint64_t get_comparison_count() const { return comparison_count_; }
  std::uint64_t get_byte_count() const { return byte_count_; }

 private:
  friend class SimulatedTransport;
  struct Message;
  struct Connection;
  enum Direction : std::uint8_t { kToServer, kToClient };
  struct Link {
    std::uint64_t rate = 0;
    CpuCosts cpu_costs;
    // When each queue is empty.
    Instant cpu_end;
    Instant outgoing_end;
    Instant outgoing_bulk_end;
    Instant incoming_end;
    Duration get_transmission_time(std::size_t byte_count) const;
  };

  void send_message(const std::shared_ptr<Connection>& connection, Direction direction, Message message);
  Link& get_link(const std::string& process_name);
  // Queues the work for `message`, and returns the time until it is done.
  Duration charge_cpu(const std::string& process_name, const Message& message);
  void cross_links(Link& from, Link& to, std::size_t byte_count, bool is_bulk, Simulator::Callback arrive);
  void propagate_message(const std::shared_ptr<Connection>& connection, Direction direction, Message message);
  void schedule_delivery(const std::shared_ptr<Connection>& connection, Direction direction, Duration delay);
  void deliver_message(const std::shared_ptr<Connection>& connection, Direction direction);
  void deliver_to_server(const std::shared_ptr<Connection>& connection, Message message);
  void reset_connection(const std::shared_ptr<Connection>& connection);
  void retry_blocked_deliveries();
  bool is_link_up(const std::string& from, const std::string& to) const;
  // Unlike a message on a connection, a datagram is lost on a blocked link.
  void send_datagram(const std::string& from, const std::string& to, Simulator::Callback deliver);
  // The same, through the links' queues.
  void send_queued_datagram(const std::string& from, const std::string& to, Simulator::Callback deliver);

  Simulator& simulator_;
  NetworkOptions options_;
  CallObserver call_observer_;
  CallFilter* call_filter_ = nullptr;
  std::map<std::string, Identity> identities_;
  std::vector<NodeEntry> inventory_;
  std::map<std::string, std::vector<NodeEntry>> inventories_by_process_;
  std::map<std::string, std::uint64_t> inventory_versions_;  // By process name.
  std::map<std::string, std::string> host_names_;            // By node name.
  std::map<std::string, Link> links_;  // By host name. A process outside the inventory has its own.
  bool has_link_rates_ = false;
  bool has_cpu_costs_ = false;
  std::map<std::string, SimulatedTransport*> listeners_;
  std::multiset<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::pair<std::string, std::string>, std::size_t> max_message_sizes_;
  std::set<std::string> unpowered_hosts_;
  std::vector<std::pair<std::shared_ptr<Connection>, Direction>> blocked_deliveries_;
  std::uint64_t request_count_ = 0;
  std::uint64_t keeper_request_count_ = 0;
  std::uint64_t comparison_count_ = 0;
  std::uint64_t byte_count_ = 0;
};

// The sockets of one process, on the host with the process's name. It must be destroyed with its process.
class SimulatedTransport final : public Transport {
 public:
  SimulatedTransport(SimulatedNetwork& network, SimulatedProcess& process) : network_(network), process_(process) {}
  ~SimulatedTransport() override;

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override;
  void send_echo_request(const std::string& node_name, const Future<Done>& answered) override;
  void send_timed_echo_request(const std::string& node_name, const Future<TransitTimes>& answered) override;
  void send_saturation_notice(const std::string& node_name, NodeId sender) override;
  void disconnect(const std::string& node_name) override;
  std::vector<NodeEntry> list_nodes() override {
    const auto found = network_.inventories_by_process_.find(process_.get_name());
    return found == network_.inventories_by_process_.end() ? network_.inventory_ : found->second;
  }
  // Like the file of a real process, an adopted inventory outlasts a restart.
  std::uint64_t get_inventory_version() override { return network_.inventory_versions_[process_.get_name()]; }
  void adopt_inventory(const PublishedInventory& published) override {
    if (published.version <= get_inventory_version()) return;
    network_.inventory_versions_[process_.get_name()] = published.version;
    network_.set_inventory(process_.get_name(), published.nodes);
  }
  Traffic get_foreground_traffic() override { return traffic_; }

  // Serves every caller as an administrator. Call stop_serving before `dispatcher` is destroyed.
  void start_serving(const Dispatcher& dispatcher);
  // Cancels the running handlers and resets the accepted connections.
  void stop_serving();

 private:
  friend class SimulatedNetwork;
  using Connection = SimulatedNetwork::Connection;
  using Message = SimulatedNetwork::Message;

  Future<Result<Bytes>> send_call(const std::string& node_name, std::uint16_t method, const ByteChain& body,
                                  CallOptions options);
  std::shared_ptr<Connection> get_connection(const std::string& node_name, Channel channel);
  void send_message(std::shared_ptr<Connection> connection, SimulatedNetwork::Direction direction, Message message);
  void post_message(std::shared_ptr<Connection> connection, SimulatedNetwork::Direction direction, Message message);
  void receive_as_client(const std::shared_ptr<Connection>& connection, Message message);
  void receive_as_server(const std::shared_ptr<Connection>& connection, Message message);
  void close_connection(std::shared_ptr<Connection> connection, ReconnectBackoff::Failure failure);
  Task<> run_handshake(std::shared_ptr<Connection> connection);
  Task<> expire_call(std::shared_ptr<Connection> connection, std::uint64_t call_id, CallOptions options);
  Task<> serve_request(std::shared_ptr<Connection> connection, Message request);

  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  const Dispatcher* dispatcher_ = nullptr;
  const Identity identity_{.role = Identity::Role::administrator, .name = "simulation"};
  std::map<std::pair<std::string, Channel>, std::shared_ptr<Connection>> connections_;
  std::map<std::pair<std::string, Channel>, ReconnectBackoff> backoffs_;
  std::vector<std::shared_ptr<Connection>> accepted_connections_;
  Traffic traffic_;
  std::uint64_t last_call_id_ = 0;
  std::size_t postponed_send_count_ = 0;
  QueryLimiter query_limiter_{std::bind_front(&SimulatedTransport::send_call, this)};
  TaskScope timers_;
  TaskScope handlers_;
};

}  // namespace fhv
