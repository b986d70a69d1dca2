// The Transport of a real process.

#include <list>

#include "rpc/client_connection.h"
#include "rpc/echo.h"
#include "rpc/outdated_callers.h"
#include "rpc/query_limiter.h"
#include "rpc/transport_thread.h"

namespace fhv {
namespace {

constexpr std::size_t kChannelCount = std::to_underlying(Channel::background) + 1;
// The nodes that are asked for an unlisted one, besides those to which a connection is open.
constexpr std::size_t kRandomInformantCount = 16;
// Longer than the resolver's default of two attempts of 5 s.
constexpr Duration kInitialLookupTimeout = 12s;
// Requests that follow each other more closely overlap, so the CPU time of this thread limits them, not their latency.
constexpr Duration kMinWakeupInterval = 100us;
// A process asks for a later inventory along with its calls, so an idle one sends nothing.
constexpr Duration kInventoryPollInterval = 15s;

class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(ClusterFiles files) : files_(std::move(files)) {
    // Otherwise the first calls would take a slow name server for unresponsive nodes.
    prefetch_hosts(kInitialLookupTimeout);
  }

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    if (const std::size_t size = get_total_size(body); size > kMaxFrameBodySize) {
      return Future<Result<Bytes>>::make_ready(make_error(
          ErrorCode::invalid_argument, "request of {} bytes exceeds the limit of {}", size, kMaxFrameBodySize));
    }
    if (options.is_query) return query_limiter_.start_query(node_name, method, std::move(body), options);
    return send_call(node_name, method, std::move(body), options);
  }

  Future<Done> open_channel(const std::string& node_name, Channel channel) override {
    return open_connection(node_name, channel).start_use(get_time());
  }

  void send_wakeup(const std::string& node_name) override {
    const Instant now = get_time();
    if (now - std::exchange(last_wakeup_time_, now) >= kMinWakeupInterval)
      open_connection(node_name, Channel::data).send_wakeup(now);
  }

  void send_echo_request(const std::string& node_name, const Future<Done>& answered) override {
    start_echo(node_name, answered);
  }
  void send_timed_echo_request(const std::string& node_name, const Future<TransitTimes>& answered) override {
    start_echo(node_name, answered);
  }

  void send_saturation_notice(const std::string& node_name, NodeId sender) override {
    const NodeDirectory::Lookup lookup = look_up_node(node_name);
    if (lookup.is_ready() && lookup.get_value())
      echo_client_.send_saturation_notice(lookup.get_value()->address, sender);
  }

  NodeDirectory::Lookup look_up_node(const std::string& node_name) override {
    const NodeEntry* node = files_.find_node(node_name);
    return node != nullptr ? NodeDirectory::Lookup::make_ready(*node) : directory_.look_up_node(node_name);
  }

  void start_discovery() override { directory_.start_discovery(); }

  void supply_nodes(const std::vector<NodeEntry>& entries, const std::string& informant) override {
    for (const NodeEntry& entry : entries) {
      if (files_.find_node(entry.name) == nullptr) directory_.supply_node(entry, informant);
    }
  }

  std::vector<NodeEntry> list_unlisted_nodes() override {
    std::vector<NodeEntry> nodes = directory_.list_supplied_nodes();
    std::erase_if(nodes, [this](const NodeEntry& node) { return files_.find_node(node.name) != nullptr; });
    return nodes;
  }

  std::unique_ptr<TransportThread> start_thread() override {
    const auto entry = threads_.emplace(threads_.end());
    auto thread = start_transport_thread(
        [files = files_]() mutable { return std::make_unique<SocketTransport>(std::move(files)); },
        [this, entry] { threads_.erase(entry); });
    *entry = thread.get();
    if (!thread) threads_.erase(entry);
    return thread;
  }

  void disconnect(const std::string& node_name) override {
    for (TransportThread* thread : threads_)
      thread->post([node_name](Transport& transport) { transport.disconnect(node_name); });
    const auto entry = connections_.find(node_name);
    if (entry == connections_.end()) return;
    for (const auto& connection : entry->second) {
      if (connection) connection->disconnect();
    }
  }

  Traffic get_foreground_traffic() override { return get_thread_foreground_traffic(); }

  std::optional<OutdatedCaller> find_outdated_caller() override { return find_thread_outdated_caller(); }

  std::vector<NodeEntry> list_nodes() override {
    if (files_.refresh_files()) handle_changed_files();
    return files_.get_inventory().nodes;
  }

  void require_node_level(FeatureLevel level) override { files_.set_min_node_level(level); }

  std::uint64_t get_inventory_version() override { return files_.get_inventory().published_version; }

  void adopt_inventory(const PublishedInventory& published) override {
    const bool has_new_file = files_.refresh_files();
    if (files_.adopt_inventory(published) || has_new_file) handle_changed_files();
  }

  ClusterFileDigests compute_file_digests() override {
    if (files_.refresh_files()) handle_changed_files();
    return files_.compute_digests();
  }

 private:
  Future<Result<Bytes>> send_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                  CallOptions options) {
    const Instant now = get_time();
    if (files_.refresh_files_if_due(now)) handle_changed_files();
    if (now >= next_poll_time_) {
      next_poll_time_ = now + draw_jitter(kInventoryPollInterval);
      poll_.spawn(poll_inventory(node_name));
    }
    return open_connection(node_name, options.channel).start_call(method, std::move(body), now, options);
  }

  // The node may have another address by now, so others are asked if it does not answer.
  Task<> poll_inventory(std::string node_name) {
    co_await defer_until_idle();
    if (files_.get_inventory().is_pinned || co_await fetch_inventory(*this, std::move(node_name))) co_return;
    co_await refresh_inventory(*this);
  }

  void start_echo(const std::string& node_name, const EchoClient::Answer& answer) {
    const NodeDirectory::Lookup lookup = look_up_node(node_name);
    if (lookup.is_ready() && lookup.get_value()) echo_client_.send_request(lookup.get_value()->address, answer);
  }

  ClientConnection& open_connection(const std::string& node_name, Channel channel) {
    if (const auto entry = connections_.find(node_name); entry != connections_.end()) {
      const auto& connection = entry->second.at(std::to_underlying(channel));
      if (connection && !connection->is_closed()) return *connection;
    }
    if (files_.refresh_files()) handle_changed_files();
    NodeDirectory::Lookup lookup = look_up_node(node_name);
    auto& connection = connections_[node_name].at(std::to_underlying(channel));
    connection = std::make_unique<ClientConnection>(node_name, channel, std::move(lookup), files_, congestion_gate_,
                                                    connection.get());
    return *connection;
  }

  std::vector<std::string> list_informants() const {
    const std::vector<NodeEntry>& nodes = files_.get_inventory().nodes;
    const auto is_open = [](const auto& connection) { return connection && !connection->is_closed(); };
    const std::size_t first_index = draw_random();
    std::vector<std::string> names;
    for (std::size_t offset = 0; offset < nodes.size(); ++offset) {
      const std::string& name = nodes[(first_index + offset) % nodes.size()].name;
      const auto entry = connections_.find(name);
      const bool is_connected = entry != connections_.end() && std::ranges::any_of(entry->second, is_open);
      if (is_connected || offset < kRandomInformantCount) names.push_back(name);
    }
    return names;
  }

  void prefetch_hosts(Duration timeout) const {
    std::vector<std::string> addresses;
    for (const NodeEntry& node : files_.get_inventory().nodes) addresses.push_back(node.address);
    prefetch_addresses(std::move(addresses), timeout);
  }

  // A node that is no longer listed keeps its connections, since other inventories may still have it.
  void handle_changed_files() {
    prefetch_hosts(0s);
    for (const auto& [node_name, channels] : connections_) {
      const NodeEntry* node = files_.find_node(node_name);
      for (const auto& connection : channels) {
        if (connection && node != nullptr && node->address != connection->get_address()) {
          connection->close_connection("its entry in the inventory changed");
        }
      }
    }
  }

  ClusterFiles files_;
  Instant last_wakeup_time_;
  std::list<TransportThread*> threads_;
  CongestionGate congestion_gate_{
      [this](const std::string& address) { echo_client_.send_request(address, Future<TransitTimes>()); }};
  EchoClient echo_client_{files_, std::bind_front(&CongestionGate::record_round_trip, &congestion_gate_),
                          CongestionGate::kMaxRoundTrip};
  std::unordered_map<std::string, std::array<std::unique_ptr<ClientConnection>, kChannelCount>> connections_;
  QueryLimiter query_limiter_{std::bind_front(&SocketTransport::send_call, this)};
  NodeDirectory directory_{*this, [this] { return list_informants(); }};
  Instant next_poll_time_ = get_time() + kInventoryPollInterval / 3;
  TaskScope poll_;
};

}  // namespace

Result<std::unique_ptr<Transport>> open_transport(const std::filesystem::path& cluster_directory) {
  Result<ClusterFiles> files = ClusterFiles::load(cluster_directory, ClusterFiles::Use::client);
  if (!files) return std::unexpected(std::move(files.error()));
  return std::make_unique<SocketTransport>(std::move(*files));
}

}  // namespace fhv
