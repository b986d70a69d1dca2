#pragma once

// The throttled network of a local cluster. Each node has a network namespace, joined by a veth pair to a router
// namespace, and both ends of the pair have a token bucket. The router's queues are FIFO, and a node's gives
// transfers a low priority. The host's own link to the router is not
// throttled. Every neighbour entry is static, because the kernel's limit on dynamic ones spans all namespaces.

#include <string>
#include <vector>

#include "base/error.h"

namespace fhv {

inline constexpr std::size_t kMaxThrottledNodeCount = 1020;

// The link of node `index`, which selects its address.
struct Link {
  std::size_t index = 0;
  std::uint64_t bits_per_second = 0;
};

// Not safe against concurrent changes to the same cluster's network.
class ThrottledNetwork {
 public:
  // `cluster_id` has at most 12 characters. `subnet_index` is the preferred /22 of 198.18.0.0/15 (RFC 2544).
  ThrottledNetwork(std::string cluster_id, std::uint32_t subnet_index)
      : cluster_id_(std::move(cluster_id)), subnet_index_(subnet_index) {}

  static Status check_privileges();
  // Creates the router unless it exists, which may change the subnet, and then those of `links` that do not exist.
  Status create(const std::vector<Link>& links);
  // Has no effect on a link that does not exist.
  Status set_rates(const std::vector<Link>& links) const;
  // Removes whatever exists.
  Status remove() const;

  std::uint32_t get_subnet_index() const { return subnet_index_; }
  std::string get_node_host(std::size_t index) const;
  std::string get_node_namespace(std::size_t index) const;

 private:
  std::string get_namespace_prefix() const { return "fhv-" + cluster_id_ + "-"; }
  std::string get_router_namespace() const { return get_namespace_prefix() + "router"; }
  std::string get_host_device() const { return "fhv" + cluster_id_; }
  std::string get_address(std::uint32_t offset) const;
  Status create_router(std::uint64_t bits_per_second);
  Status claim_subnet();
  Status create_links(const std::vector<Link>& links) const;

  std::string cluster_id_;
  std::uint32_t subnet_index_;
};

}  // namespace fhv
