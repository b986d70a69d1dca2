#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/codec.h"
#include "base/feature_level.h"
#include "base/ids.h"
#include "io/future.h"

namespace fhv {

// Each channel to a node is a separate connection, so that votes and probes never queue behind data.
enum class Channel : std::uint8_t {
  control,
  data,
  bulk,        // Its frames are handled by threads of low priority.
  background,  // Small calls for which no tenant waits, such as the descriptors of a transfer.
};
inline bool is_foreground(Channel channel) { return channel < Channel::bulk; }

struct CallOptions {
  Channel channel = Channel::control;
  Duration timeout = 5s;  // Duration::max() waits until the connection fails.
  // A query has no effect on which a later call relies, and its handler does not wait for an event. It may be delayed
  // behind later calls, and is dropped after its timeout (rpc/query_limiter.h). A request's `is_query()` sets this.
  bool is_query = false;
};

// Running totals of the frames on the foreground channels.
struct Traffic {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t bulk_received_bytes = 0;  // On the other channels, by all threads.
};

// How long a datagram and its reply spent in the network, without either process's delays. The offset between the two
// hosts' clocks is added to one time and subtracted from the other.
struct TransitTimes {
  Duration outbound{};
  Duration inbound{};
};

// One entry of the inventory.
struct NodeEntry {
  std::string name;
  std::string address;
  std::string rack;
  std::string host;  // Empty selects the default. Read it with get_host_name.
  bool operator==(const NodeEntry&) const = default;
};

struct PublishedInventory;

// The machine of a node: `entry.host`, or else the host of its address in lower case. A loopback address or a Unix
// socket identifies no machine, so such a node is a host of its own, under the node's name.
std::string get_host_name(const NodeEntry& entry);

// What the caller's credential allows.
struct Identity {
  enum class Role : std::uint8_t { tenant, administrator };  // Nodes and orchestrators are administrators.
  Role role = Role::tenant;
  std::string name;
  std::vector<std::string> volumes;  // What a tenant may locate and use for I/O: names, or results of bind_volume_name.
  FeatureLevel feature_level = kFeatureLevel;  // Of the calling program.
  // Ready once the request's connection has closed, or its credential has been rejected.
  Future<Done> connection_closed;

  // Without `id`, true if the credential may cover some volume with that name.
  bool may_access(std::string_view volume_name, VolumeId id = {}) const;
};

// Returns the element of Identity::volumes that covers only the volume `id`, and no later one with its name.
std::string bind_volume_name(std::string_view name, VolumeId id);

// Identifies the contents of cluster.toml and credential.toml, whatever their formatting.
struct ClusterFileDigests {
  std::string inventory;
  std::string credential;
  std::string reload_error;  // Why a file on the disk is not the one in use. Empty if both are.
  std::vector<std::string> root_key_ids;
  // Version 0.4 omits these.
  std::string active_key_id;
  std::vector<std::string> revoked_names;         // In credential.toml.
  std::vector<std::string> spread_revoked_names;  // Those that a node has stored by itself.
};

// True if a call that failed with `code` has got no answer from its node.
inline bool is_connection_failure(ErrorCode code) { return code == ErrorCode::unreachable || is_outcome_unknown(code); }

// Fails with `permission_denied` if a node's `level` is below `common_level`, which all nodes of its cluster once had.
// Any volume may use a feature of that level, so such a node can serve none.
Status check_node_level(FeatureLevel level, FeatureLevel common_level);

class TransportThread;

// Sends requests to nodes by inventory name. A request type has a `kMethod` number and a `Reply` type.
//
// Calls to one node on one channel, except queries, reach its handlers in the order in which they started, or fail. A
// call is never resent. It fails with `unreachable` only if it was not sent, and otherwise with `unknown` or `timeout`.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual Future<Result<Bytes>> start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                           CallOptions options) = 0;
  // Connects ahead of a call that must not wait for a handshake. Yields once the attempt has succeeded or failed.
  virtual Future<Done> open_channel(const std::string& /*node_name*/, Channel) { return Future<Done>::make_ready({}); }
  // Wakes the node's thread ahead of a request that another node is about to send it. It has no reply, and may be
  // omitted.
  virtual void send_wakeup(const std::string& /*node_name*/) {}
  // Sends one datagram, and completes `answered` if the process at the node's address replies. Either may be lost.
  virtual void send_echo_request(const std::string& /*node_name*/, const Future<Done>& /*answered*/) {}
  // The same, with the datagrams' times. Nodes of version 0.2 do not reply.
  virtual void send_timed_echo_request(const std::string& /*node_name*/, const Future<TransitTimes>& /*answered*/) {}
  // Sends one datagram, for Dispatcher::handle_saturation_notice at the node's address. It may be lost.
  virtual void send_saturation_notice(const std::string& /*node_name*/, NodeId /*sender*/) {}
  // Fails the calls to `node_name`, and closes its connections. One that is being set up, however slowly, may stay.
  virtual void disconnect(const std::string& node_name) = 0;
  // From now on, a connection to a node below `level` fails as in check_node_level.
  virtual void require_node_level(FeatureLevel /*level*/) {}
  // The current inventory, in file order.
  virtual std::vector<NodeEntry> list_nodes() = 0;
  // The published version that it has, or 0.
  virtual std::uint64_t get_inventory_version() { return 0; }
  // Replaces the inventory's nodes if `published` has a higher version.
  virtual void adopt_inventory(const PublishedInventory& /*published*/) {}
  // Yields the entry under which calls reach `node_name`. If the inventory lacks it, those of other nodes are asked.
  virtual Future<std::optional<NodeEntry>> look_up_node(const std::string& /*node_name*/) {
    return Future<std::optional<NodeEntry>>::make_ready(std::nullopt);
  }
  // Starts to compare the inventory with those of a few nodes, unless that was done just now.
  virtual void start_discovery() {}
  // Lets calls reach those of `entries` that the inventory lacks. They are from the inventory of node `informant`.
  virtual void supply_nodes(const std::vector<NodeEntry>& /*entries*/, const std::string& /*informant*/) {}
  // The entries that the inventory lacks and other nodes have recently supplied. Such a node may have been removed.
  virtual std::vector<NodeEntry> list_unlisted_nodes() { return {}; }
  // Describes the files in use, after rereading those that changed.
  virtual ClusterFileDigests compute_file_digests() { return {}; }
  // Counts the calls and the served requests of the current thread, so that bulk transfers can yield to them.
  virtual Traffic get_foreground_traffic() { return {}; }
  // Of those that the current thread serves, returns the one with the lowest level.
  virtual std::optional<OutdatedCaller> find_outdated_caller() { return {}; }
  // Returns nullptr if the process lacks descriptors. The result must not outlive this transport.
  virtual std::unique_ptr<TransportThread> start_thread();

  template <typename Request>
  Future<Result<Bytes>> start_request(const std::string& node_name, const Request& request, CallOptions options = {}) {
    if constexpr (requires { request.is_query(); }) options.is_query = request.is_query();
    return start_call(node_name, static_cast<std::uint16_t>(Request::kMethod), encode_chain(request), options);
  }

  // Sends `request` before returning, whether or not the result is awaited.
  template <typename Request>
  Task<Result<typename Request::Reply>> call(const std::string& node_name, const Request& request,
                                             CallOptions options = {}) {
    return decode_reply<typename Request::Reply>(start_request(node_name, request, options));
  }

  template <typename Reply>
  static Task<Result<Reply>> decode_reply(Future<Result<Bytes>> pending) {
    Result<Bytes> body = co_await pending;
    if (!body) co_return std::unexpected(std::move(body.error()));
    Result<Reply> reply = decode<Reply>(*body);
    if (!reply) reply.error().code = ErrorCode::unknown;
    co_return reply;
  }
};

// Routes received requests to handlers. A server starts each request with TaskScope::spawn in arrival order, so
// handlers run in that order up to their first suspension. It lets them finish if the connection closes.
class Dispatcher {
 public:
  // `handler(Request, const Identity&)` returns Task<Result<Request::Reply>>.
  template <typename Request, typename Handler>
  void add_handler(Identity::Role required_role, Handler handler) {
    auto run = [handler = std::move(handler)](Bytes body, const Identity& identity) {
      return run_handler<Request>(handler, std::move(body), identity);
    };
    routes_[static_cast<std::uint16_t>(Request::kMethod)] = {required_role, std::move(run)};
  }

  // The same for administrators, with a thread-safe `handler(Request)` that returns Result<Request::Reply> without
  // waiting. Once a connection on Channel::bulk has had a request accepted, its own thread calls the handler, out of
  // order and without a further check of the credential. So the request must name a short-lived secret.
  template <typename Request, typename Handler>
  void add_bulk_handler(Handler handler) {
    constexpr auto kCallHandler = [](Handler copy, Request request,
                                     const Identity&) -> Task<Result<typename Request::Reply>> {
      co_return copy(std::move(request));
    };
    add_handler<Request>(Identity::Role::administrator, std::bind_front(kCallHandler, handler));
    bulk_routes_[static_cast<std::uint16_t>(Request::kMethod)] = [handler](const Bytes& body) -> Result<ByteChain> {
      Result<Request> request = decode<Request>(body);
      if (!request) return std::unexpected(std::move(request.error()));
      Result<typename Request::Reply> reply = handler(std::move(*request));
      if (!reply) return std::unexpected(std::move(reply.error()));
      return encode_chain(*reply);
    };
  }
  using BulkRoutes = std::unordered_map<std::uint16_t, std::function<Result<ByteChain>(const Bytes&)>>;
  const BulkRoutes& get_bulk_routes() const { return bulk_routes_; }
  // The server refuses the issued credentials with these names. A change replaces the pointer.
  std::shared_ptr<const std::set<std::string>> revoked_names;
  // Is called on the server's thread when a node reports that its host is saturated.
  std::function<void(NodeId sender)> handle_saturation_notice = [](NodeId) {};

  // `identity` must outlive the task.
  Task<Result<ByteChain>> dispatch(std::uint16_t method, Bytes body, const Identity& identity) const;

 private:
  struct Route {
    Identity::Role required_role = Identity::Role::administrator;
    std::function<Task<Result<ByteChain>>(Bytes, const Identity&)> run;
  };

  template <typename Request, typename Handler>
  static Task<Result<ByteChain>> run_handler(const Handler& handler, Bytes body, const Identity& identity) {
    Result<Request> request = decode<Request>(body);
    if (!request) co_return std::unexpected(std::move(request.error()));
    Result<typename Request::Reply> reply = co_await handler(std::move(*request), identity);
    if (!reply) co_return std::unexpected(std::move(reply.error()));
    co_return encode_chain(*reply);
  }

  std::unordered_map<std::uint16_t, Route> routes_;
  BulkRoutes bulk_routes_;
};

}  // namespace fhv
