// The Transport of a real process.

#include "rpc/client_connection.h"
#include "rpc/echo.h"

namespace fhv {
namespace {

constexpr std::size_t kChannelCount = std::to_underlying(Channel::bulk) + 1;

class SocketTransport final : public Transport {
 public:
  explicit SocketTransport(ClusterFiles files) : files_(std::move(files)) {}

  Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                   CallOptions options) override {
    if (const std::size_t size = get_total_size(body); size > kMaxFrameBodySize) {
      return Future<Result<Bytes>>::make_ready(make_error(
          ErrorCode::invalid_argument, "request of {} bytes exceeds the limit of {}", size, kMaxFrameBodySize));
    }
    const Instant now = get_time();
    if (files_.refresh_files_if_due(now)) close_outdated_connections();
    ClientConnection* connection = open_connection(node_name, options.channel);
    if (connection != nullptr) return connection->start_call(method, std::move(body), now, options);
    return Future<Result<Bytes>>::make_ready(
        make_error(ErrorCode::unreachable, "node '{}' is not listed in {}", node_name, kInventoryFileName));
  }

  Future<Done> open_channel(const std::string& node_name, Channel channel) override {
    ClientConnection* connection = open_connection(node_name, channel);
    return connection != nullptr ? connection->start_use(get_time()) : Future<Done>::make_ready({});
  }

  void send_echo_request(const std::string& node_name, const Future<Done>& answered) override {
    if (const NodeEntry* node = files_.find_node(node_name)) echo_client_.send_request(node->address, answered);
  }

  void disconnect(const std::string& node_name) override {
    const auto entry = connections_.find(node_name);
    if (entry == connections_.end()) return;
    for (const auto& connection : entry->second) {
      if (connection) connection->close_connection("disconnected by the caller");
    }
    connections_.erase(entry);
  }

  Traffic get_foreground_traffic() override { return get_thread_foreground_traffic(); }

  std::vector<NodeEntry> list_nodes() override {
    if (files_.refresh_files()) close_outdated_connections();
    return files_.get_inventory().nodes;
  }

  ClusterFileDigests compute_file_digests() override {
    if (files_.refresh_files()) close_outdated_connections();
    return files_.compute_digests();
  }

 private:
  // Returns nullptr if the inventory has no such node.
  ClientConnection* open_connection(const std::string& node_name, Channel channel) {
    if (const auto entry = connections_.find(node_name); entry != connections_.end()) {
      const auto& connection = entry->second.at(std::to_underlying(channel));
      if (connection && !connection->is_closed()) return connection.get();
    }
    if (files_.refresh_files()) close_outdated_connections();
    const NodeEntry* node = files_.find_node(node_name);
    if (node == nullptr) return nullptr;
    auto& connection = connections_[node_name].at(std::to_underlying(channel));
    connection = std::make_unique<ClientConnection>(*node, files_, connection.get());
    return connection.get();
  }

  void close_outdated_connections() {
    for (const auto& [node_name, channels] : connections_) {
      const NodeEntry* node = files_.find_node(node_name);
      for (const auto& connection : channels) {
        if (connection && (node == nullptr || node->address != connection->get_address())) {
          connection->close_connection("its entry in the inventory changed");
        }
      }
    }
  }

  ClusterFiles files_;
  EchoClient echo_client_{files_};
  std::unordered_map<std::string, std::array<std::unique_ptr<ClientConnection>, kChannelCount>> connections_;
};

}  // namespace

Result<std::unique_ptr<Transport>> open_transport(const std::filesystem::path& cluster_directory) {
  Result<ClusterFiles> files = ClusterFiles::load(cluster_directory, ClusterFiles::Use::client);
  if (!files) return std::unexpected(std::move(files.error()));
  return std::make_unique<SocketTransport>(std::move(*files));
}

}  // namespace fhv
