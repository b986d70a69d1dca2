#pragma once

#include <filesystem>
#include <memory>

#include "rpc/transport.h"

namespace fhv {

inline constexpr std::string_view kInventoryFileName = "cluster.toml";
inline constexpr unsigned kInventoryMode = 0644;
inline constexpr std::string_view kCredentialFileName = "credential.toml";
inline constexpr std::string_view kClusterSecretFileName = "cluster.secret";

// The contents of cluster.toml.
struct Inventory {
  std::vector<NodeEntry> nodes;
  std::string orchestrator_address;     // HOST:PORT of the HTTP API; empty if there is none.
  bool encrypt = true;                  // False opts out of TLS between machines. Connections are still authenticated.
  bool encrypt_loopback = false;        // Extends TLS to loopback connections, as a tunnel needs.
  std::uint64_t published_version = 0;  // From which `nodes` stem; 0 if the inventory is not published.
  bool is_pinned = false;               // No published version replaces `nodes`.
};

// A cluster directory holds cluster.toml and credentials.
Result<Inventory> load_inventory(const std::filesystem::path& cluster_directory);
// Validates `inventory`, and returns the text of its file.
Result<std::string> format_inventory(const Inventory& inventory);
Status save_inventory(const std::filesystem::path& cluster_directory, const Inventory& inventory);
// Creates the administrator credential and the cluster secret, unless they exist.
Status create_credentials(const std::filesystem::path& cluster_directory);
// Fails with `permission_denied` if the administrator role is required and the directory's credential is a tenant's.
Status check_role(const std::filesystem::path& cluster_directory, Identity::Role required_role);

// Opens a transport on the current EventLoop. It connects on demand, and rereads cluster.toml and the credential
// when they change. A call to a node that does not accept the credential fails with `permission_denied`, unsent.
Result<std::unique_ptr<Transport>> open_transport(const std::filesystem::path& cluster_directory);

// Serves authenticated connections on the current EventLoop until it is destroyed, which cancels running handlers.
class RpcServer {
 public:
  virtual ~RpcServer() = default;
  // With the port that the kernel chose, if the requested port was 0.
  virtual std::string get_address() const = 0;
};
Result<std::unique_ptr<RpcServer>> start_rpc_server(const std::filesystem::path& cluster_directory,
                                                    const std::string& address, const Dispatcher& dispatcher);

}  // namespace fhv
