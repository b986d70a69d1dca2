#include "support/simulated_network.h"

#include "base/log.h"
#include "protocol/methods.h"
#include "support/simulated_connection.h"

namespace fhv {
namespace {

constexpr Duration kMaxRetransmissionDelay = 500ms;
constexpr std::size_t kMessageOverhead = 100;
constexpr std::size_t kHandshakeSize = 700;  // In each direction, with TLS.

}  // namespace

void SimulatedNetwork::add_node(NodeEntry entry) {
  host_names_[entry.name] = "host " + get_host_name(entry);
  if (options_.link_rate > 0) set_link_rate(entry.name, options_.link_rate);
  inventory_.push_back(std::move(entry));
}

void SimulatedNetwork::set_link_rate(const std::string& node_name, std::uint64_t rate) {
  get_link(node_name).rate = rate;
  has_link_rates_ = true;
}

SimulatedNetwork::Link& SimulatedNetwork::get_link(const std::string& process_name) {
  const auto host = host_names_.find(process_name);
  return links_[host == host_names_.end() ? process_name : host->second];
}

Duration SimulatedNetwork::Link::get_transmission_time(std::size_t byte_count) const {
  return Duration(rate == 0 ? 0 : (byte_count + kMessageOverhead) * (1s / 1ns) / rate);
}

Duration SimulatedNetwork::charge_cpu(const std::string& process_name, const Message& message) {
  if (!has_cpu_costs_) return {};
  Link& host = get_link(process_name);
  const Instant now = simulator_.get_time();
  host.cpu_end =
      std::max(now, host.cpu_end) + (message.is_handshake() ? host.cpu_costs.handshake : host.cpu_costs.message);
  return host.cpu_end - now;
}

// A message enters the receiver's queue as its first byte leaves the sender. A connection's messages keep their order.
void SimulatedNetwork::cross_links(Link& from, Link& to, std::size_t byte_count, bool is_bulk,
                                   Simulator::Callback arrive) {
  const Instant now = simulator_.get_time();
  const Duration sending_time = from.get_transmission_time(byte_count);
  const Instant start = std::max(now, is_bulk ? from.outgoing_bulk_end : from.outgoing_end);
  const Instant end = start + sending_time;
  from.outgoing_bulk_end = std::max(now, from.outgoing_bulk_end) + sending_time;
  if (!is_bulk) from.outgoing_end = end;
  simulator_.schedule(start - now, [this, &to, byte_count, start, end, arrive = std::move(arrive)]() mutable {
    to.incoming_end = std::max(start, to.incoming_end) + to.get_transmission_time(byte_count);
    simulator_.schedule(std::max(end, to.incoming_end) - simulator_.get_time(), std::move(arrive));
  });
}

void SimulatedNetwork::unblock_link(const std::string& from, const std::string& to) {
  FHV_CHECK(blocked_links_.extract({from, to}));
  retry_blocked_deliveries();
}

void SimulatedNetwork::set_powered(const std::string& host, bool is_powered) {
  if (!is_powered) {
    unpowered_hosts_.insert(host);
  } else if (unpowered_hosts_.erase(host) != 0) {
    retry_blocked_deliveries();
  }
}

void SimulatedNetwork::retry_blocked_deliveries() {
  for (const auto& [connection, direction] : std::exchange(blocked_deliveries_, {})) {
    schedule_delivery(connection, direction, simulator_.draw_duration(options_.min_latency, kMaxRetransmissionDelay));
  }
}

bool SimulatedNetwork::is_link_up(const std::string& from, const std::string& to) const {
  return !unpowered_hosts_.contains(from) && !unpowered_hosts_.contains(to) &&
         (blocked_links_.empty() || !blocked_links_.contains({from, to}));
}

void SimulatedNetwork::send_datagram(const std::string& from, const std::string& to, Simulator::Callback deliver) {
  if (!options_.carries_datagrams || !is_link_up(from, to)) return;
  simulator_.schedule(simulator_.draw_duration(options_.min_latency, options_.max_latency), std::move(deliver));
}

void SimulatedNetwork::send_queued_datagram(const std::string& from, const std::string& to,
                                            Simulator::Callback deliver) {
  if (!has_link_rates_ || &get_link(from) == &get_link(to)) return send_datagram(from, to, std::move(deliver));
  cross_links(get_link(from), get_link(to), 0, false, [this, from, to, deliver = std::move(deliver)]() mutable {
    send_datagram(from, to, std::move(deliver));
  });
}

void SimulatedNetwork::send_message(const std::shared_ptr<Connection>& connection, Direction direction,
                                    Message message) {
  if (connection->is_reset && message.type != Message::Type::reset) return;
  // The scrub's comparisons continue on an idle cluster, so they are not counted.
  if (message.type == Message::Type::request && message.method != std::to_underlying(Method::digest)) ++request_count_;
  if (message.type == Message::Type::request && message.method == std::to_underlying(Method::keep_position))
    ++keeper_request_count_;
  if (message.type == Message::Type::request && message.method == std::to_underlying(Method::sync_fleet_state))
    ++comparison_count_;
  const std::size_t size = message.body ? message.body->size() : 0;
  byte_count_ += size;
  if (!has_link_rates_) return propagate_message(connection, direction, std::move(message));
  Link& from = get_link(direction == kToServer ? connection->client_name : connection->server_name);
  Link& to = get_link(direction == kToServer ? connection->server_name : connection->client_name);
  if (&from == &to) return propagate_message(connection, direction, std::move(message));
  const std::size_t wire_size = message.is_handshake() ? kHandshakeSize : size;
  cross_links(from, to, wire_size, direction == kToClient && connection->channel == Channel::bulk,
              [this, connection, direction, message = std::move(message)]() mutable {
                // A reset may have discarded the messages before this one.
                if (connection->is_reset && message.type != Message::Type::reset) return;
                propagate_message(connection, direction, std::move(message));
              });
}

void SimulatedNetwork::propagate_message(const std::shared_ptr<Connection>& connection, Direction direction,
                                         Message message) {
  std::deque<Message>& queue = connection->in_transit[direction];
  message.propagation_start = simulator_.get_time();
  queue.push_back(std::move(message));
  if (queue.size() > 1) return;
  const bool is_delayed = simulator_.draw_chance(options_.delay_probability);
  schedule_delivery(
      connection, direction,
      simulator_.draw_duration(options_.min_latency, is_delayed ? options_.max_delay : options_.max_latency));
}

void SimulatedNetwork::schedule_delivery(const std::shared_ptr<Connection>& connection, Direction direction,
                                         Duration delay) {
  simulator_.schedule(delay, [this, connection, direction] { deliver_message(connection, direction); });
}

void SimulatedNetwork::reset_connection(const std::shared_ptr<Connection>& connection) {
  if (std::exchange(connection->is_reset, true)) return;
  send_message(connection, kToClient, {.type = Message::Type::reset});
}

void SimulatedNetwork::deliver_message(const std::shared_ptr<Connection>& connection, Direction direction) {
  const std::string& from = direction == kToServer ? connection->client_name : connection->server_name;
  const std::string& to = direction == kToServer ? connection->server_name : connection->client_name;
  if (!is_link_up(from, to)) {
    blocked_deliveries_.emplace_back(connection, direction);
    return;
  }
  std::deque<Message>& queue = connection->in_transit[direction];
  if (!max_message_sizes_.empty() && queue.front().body) {
    const auto limit = max_message_sizes_.find({from, to});
    if (limit != max_message_sizes_.end() && queue.front().body->size() > limit->second) return;
  }
  if (!connection->is_reset && simulator_.draw_chance(options_.reset_probability)) {
    log_message(LogLevel::debug, "network resets a connection from {} to {}", connection->client_name,
                connection->server_name);
    if (direction == kToServer && simulator_.draw_chance(0.5)) {
      schedule_delivery(connection, direction, simulator_.draw_duration(1ms, options_.max_delay));
    } else {
      queue.clear();
    }
    reset_connection(connection);
    return;
  }
  Message message = std::move(queue.front());
  queue.pop_front();
  if (!queue.empty()) {
    // Where links space the messages out, each takes the whole latency.
    const Duration remaining_time = queue.front().propagation_start + options_.min_latency - simulator_.get_time();
    schedule_delivery(connection, direction,
                      has_link_rates_ ? std::max(remaining_time, Duration())
                                      : Duration(simulator_.draw_below(options_.min_latency.count())));
  }
  if (direction == kToServer) {
    deliver_to_server(connection, std::move(message));
  } else if (SimulatedTransport* client = connection->client) {
    client->post_message(connection, kToClient, std::move(message));
  }
}

void SimulatedNetwork::deliver_to_server(const std::shared_ptr<Connection>& connection, Message message) {
  if (const auto listener = listeners_.find(connection->server_name);
      message.type == Message::Type::open && listener != listeners_.end()) {
    connection->server = listener->second;
    std::erase_if(connection->server->accepted_connections_, [](const auto& other) { return other.use_count() == 1; });
    connection->server->accepted_connections_.push_back(connection);
  }
  SimulatedTransport* server = connection->server;
  if (server == nullptr) {
    reset_connection(connection);
    return;
  }
  if (message.type == Message::Type::request && connection->channel == Channel::control &&
      simulator_.draw_chance(options_.duplicate_probability)) {
    Message duplicate = message;
    duplicate.call_id = 0;
    simulator_.schedule(simulator_.draw_duration(options_.min_latency, options_.max_delay),
                        [this, connection, duplicate] { deliver_to_server(connection, duplicate); });
  }
  server->post_message(connection, kToServer, std::move(message));
}

}  // namespace fhv
