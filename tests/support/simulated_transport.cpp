#include "base/log.h"
#include "support/simulated_connection.h"

namespace fhv {
namespace {

constexpr Duration kHandshakeTimeout = 4s;

}  // namespace

SimulatedTransport::~SimulatedTransport() {
  stop_serving();
  for (const auto& [key, connection] : connections_) {
    connection->client = nullptr;
    network_.send_message(connection, SimulatedNetwork::kToServer, {.type = Message::Type::reset});
  }
}

void SimulatedTransport::start_serving(const Dispatcher& dispatcher) {
  dispatcher_ = &dispatcher;
  FHV_CHECK(network_.listeners_.emplace(process_.get_name(), this).second);
}

void SimulatedTransport::stop_serving() {
  if (std::exchange(dispatcher_, nullptr) == nullptr) return;
  handlers_.cancel();
  network_.listeners_.erase(process_.get_name());
  for (const auto& connection : std::exchange(accepted_connections_, {})) {
    connection->server = nullptr;
    network_.reset_connection(connection);
  }
}

// A process that froze in the middle of a step sends the rest of that step's messages when it resumes.
void SimulatedTransport::send_message(std::shared_ptr<Connection> connection, SimulatedNetwork::Direction direction,
                                      Message message) {
  network_.charge_cpu(process_.get_name(), message);
  if (!process_.is_frozen() && postponed_send_count_ == 0) {
    network_.send_message(connection, direction, std::move(message));
    return;
  }
  ++postponed_send_count_;
  process_.post([this, connection = std::move(connection), direction, message = std::move(message)]() mutable {
    --postponed_send_count_;
    network_.send_message(connection, direction, std::move(message));
  });
}

std::shared_ptr<SimulatedTransport::Connection> SimulatedTransport::get_connection(const std::string& node_name,
                                                                                   Channel channel) {
  std::shared_ptr<Connection>& connection = connections_[{node_name, channel}];
  if (!connection) {
    connection = std::make_shared<Connection>(Connection{process_.get_name(), node_name, channel, this});
    timers_.spawn(run_handshake(connection));
  }
  return connection;
}

Future<Result<Bytes>> SimulatedTransport::start_call(const std::string& node_name, std::uint16_t method, ByteChain body,
                                                     CallOptions options) {
  if (options.is_query) return query_limiter_.start_query(node_name, method, std::move(body), options);
  return send_call(node_name, method, body, options);
}

Future<Result<Bytes>> SimulatedTransport::send_call(const std::string& node_name, std::uint16_t method,
                                                    const ByteChain& body, CallOptions options) {
  const std::shared_ptr<Connection> connection = get_connection(node_name, options.channel);
  Message request{Message::Type::request, ++last_call_id_, method, Bytes::concatenate(body)};
  const Future<Result<Bytes>> result = connection->calls[last_call_id_];
  if (options.timeout != Duration::max()) timers_.spawn(expire_call(connection, last_call_id_, options));
  if (connection->is_established) {
    send_message(connection, SimulatedNetwork::kToServer, std::move(request));
  } else {
    connection->unsent_requests.push_back(std::move(request));
  }
  return result;
}

void SimulatedTransport::send_echo_request(const std::string& node_name, const Future<Done>& answered) {
  const auto reply = [&network = network_, client_name = process_.get_name(), node_name, answered] {
    network.send_datagram(node_name, client_name, [answered] { answered.set_value({}); });
  };
  network_.send_datagram(process_.get_name(), node_name, [&network = network_, node_name, reply] {
    const auto listener = network.listeners_.find(node_name);
    if (listener != network.listeners_.end()) listener->second->process_.post(reply);
  });
}

void SimulatedTransport::send_saturation_notice(const std::string& node_name, NodeId sender) {
  network_.send_datagram(process_.get_name(), node_name, [&network = network_, node_name, sender] {
    const auto listener = network.listeners_.find(node_name);
    if (listener == network.listeners_.end()) return;
    SimulatedTransport& receiver = *listener->second;
    receiver.process_.post([&receiver, sender] {
      if (receiver.dispatcher_ != nullptr) receiver.dispatcher_->handle_saturation_notice(sender);
    });
  });
}

// The server's clock has an offset, and drifts by up to 100 parts per million.
void SimulatedTransport::send_timed_echo_request(const std::string& node_name, const Future<TransitTimes>& answered) {
  SimulatedNetwork& network = network_;
  const auto read_clock = [&network] { return network.simulator_.get_time(); };
  const auto server_index =
      std::ranges::find(network.inventory_, node_name, &NodeEntry::name) - network.inventory_.begin();
  const Duration offset = (server_index % 3 - 1) * (1h + read_clock().time_since_epoch() / 10'000);
  const auto reply = [=, &network, client_name = process_.get_name()](Duration outbound) {
    network.send_queued_datagram(node_name, client_name, [=, start = read_clock()] {
      answered.set_value({outbound + offset, read_clock() - start - offset});
    });
  };
  network.send_queued_datagram(process_.get_name(), node_name, [=, &network, start = read_clock()] {
    const auto listener = network.listeners_.find(node_name);
    if (listener != network.listeners_.end())
      listener->second->process_.post(std::bind_front(reply, read_clock() - start));
  });
}

void SimulatedTransport::disconnect(const std::string& node_name) {
  for (const Channel channel : {Channel::control, Channel::data, Channel::bulk, Channel::background}) {
    if (const auto entry = connections_.find({node_name, channel}); entry != connections_.end()) {
      close_connection(entry->second, ReconnectBackoff::Failure::timeout);
    }
  }
}

// Requests in transit still arrive, possibly after those of a later connection.
void SimulatedTransport::close_connection(std::shared_ptr<Connection> connection, ReconnectBackoff::Failure failure) {
  if (std::exchange(connection->client, nullptr) == nullptr) return;
  connections_.erase({connection->server_name, connection->channel});
  send_message(connection, SimulatedNetwork::kToServer, {.type = Message::Type::reset});
  if (connection->attempt_time && !connection->is_established)
    backoffs_[{connection->server_name, connection->channel}].record_failure(failure, *connection->attempt_time);
  const ErrorCode code = connection->is_established ? ErrorCode::unknown : ErrorCode::unreachable;
  for (const auto& [call_id, result] : std::exchange(connection->calls, {})) {
    result.set_value(make_error(code, "the connection to node '{}' is closed", connection->server_name));
  }
}

Task<> SimulatedTransport::run_handshake(std::shared_ptr<Connection> connection) {
  const Instant attempt_time = backoffs_[{connection->server_name, connection->channel}].get_next_attempt_time();
  if (get_time() < attempt_time) co_await sleep_until(attempt_time);
  if (connection->client == nullptr) co_return;
  connection->attempt_time = get_time();
  send_message(connection, SimulatedNetwork::kToServer, {.type = Message::Type::open});
  co_await sleep_for(kHandshakeTimeout);
  if (!connection->is_established) close_connection(connection, ReconnectBackoff::Failure::timeout);
}

Task<> SimulatedTransport::expire_call(std::shared_ptr<Connection> connection, std::uint64_t call_id,
                                       CallOptions options) {
  const Future<Result<Bytes>> result = connection->calls.at(call_id);
  const Duration timeout = options.timeout;
  if (co_await result.wait_for(timeout)) co_return;
  if (options.is_query && connection->is_established && co_await result.wait_for(kOverdueQueryTimeout)) co_return;
  connection->calls.erase(call_id);
  std::erase_if(connection->unsent_requests, [&](const Message& request) { return request.call_id == call_id; });
  result.set_value(
      make_error(ErrorCode::timeout, "node '{}' did not reply within {} ms", connection->server_name, timeout / 1ms));
}

void SimulatedTransport::post_message(std::shared_ptr<Connection> connection, SimulatedNetwork::Direction direction,
                                      Message message) {
  const Duration delay = network_.charge_cpu(process_.get_name(), message);
  process_.post_after(delay,
                      [this, connection = std::move(connection), direction, message = std::move(message)]() mutable {
                        direction == SimulatedNetwork::kToServer ? receive_as_server(connection, std::move(message))
                                                                 : receive_as_client(connection, std::move(message));
                      });
}

void SimulatedTransport::receive_as_client(const std::shared_ptr<Connection>& connection, Message message) {
  if (connection->client == nullptr) return;
  if (!is_foreground(connection->channel) && message.body) traffic_.bulk_received_bytes += message.body->size();
  if (message.type == Message::Type::reset) {
    close_connection(connection, ReconnectBackoff::Failure::refusal);
  } else if (message.type == Message::Type::opened) {
    connection->is_established = true;
    backoffs_.erase({connection->server_name, connection->channel});
    for (Message& request : std::exchange(connection->unsent_requests, {})) {
      send_message(connection, SimulatedNetwork::kToServer, std::move(request));
    }
  } else if (const auto call = connection->calls.extract(message.call_id)) {
    call.mapped().set_value(std::move(message.body));
  }
}

void SimulatedTransport::receive_as_server(const std::shared_ptr<Connection>& connection, Message message) {
  if (dispatcher_ == nullptr) return;
  if (message.type == Message::Type::open) {
    send_message(connection, SimulatedNetwork::kToClient, {.type = Message::Type::opened});
  } else if (message.type == Message::Type::reset) {
    connection->closed_at_server.set_value({});
  } else {
    if (is_foreground(connection->channel)) traffic_.received_bytes += message.body->size();
    handlers_.spawn(serve_request(connection, std::move(message)));
  }
}

Task<> SimulatedTransport::serve_request(std::shared_ptr<Connection> connection, Message request) {
  ReceivedCall call{connection->client_name, connection->server_name, request.method, *request.body};
  CallFilter* const filter = network_.call_filter_;
  Result<Bytes> reply = filter != nullptr ? filter->filter_request(call) : call.body;
  if (reply) {
    call.body = *reply;
    const ReplyObserver observe_reply = network_.call_observer_ ? network_.call_observer_(call) : nullptr;
    const auto entry = network_.identities_.find(call.client_name);
    Identity identity = entry != network_.identities_.end() ? entry->second : identity_;
    identity.connection_closed = connection->closed_at_server;
    const Result<ByteChain> chain = co_await dispatcher_->dispatch(call.method, call.body, identity);
    reply = chain ? Result<Bytes>(Bytes::concatenate(*chain)) : std::unexpected(chain.error());
    if (observe_reply) observe_reply(reply);
    if (filter != nullptr) reply = filter->filter_reply(call, std::move(reply));
  }
  if (request.call_id == 0) co_return;
  send_message(connection, SimulatedNetwork::kToClient, {Message::Type::reply, request.call_id, 0, std::move(reply)});
}

}  // namespace fhv
