#pragma once

// State shared by SimulatedNetwork and SimulatedTransport.

#include <array>

#include "support/simulated_network.h"

namespace fhv {

struct SimulatedNetwork::Message {
  enum class Type : std::uint8_t { open, opened, request, reply, reset };
  Type type = Type::open;
  std::uint64_t call_id = 0;
  std::uint16_t method = 0;
  Result<Bytes> body;
  Instant propagation_start;

  bool is_handshake() const { return type == Type::open || type == Type::opened; }
};

struct SimulatedNetwork::Connection {
  std::string client_name;
  std::string server_name;
  Channel channel = Channel::control;
  SimulatedTransport* client = nullptr;  // Null once the client has closed the connection.
  SimulatedTransport* server = nullptr;  // Null before the handshake and after the server's process has ended.
  std::optional<Instant> attempt_time;   // On the client's clock. Absent during the backoff.
  bool is_established = false;
  bool is_reset = false;
  Future<Done> closed_at_server;
  std::array<std::deque<Message>, 2> in_transit;  // By Direction. A delivery is pending while a queue is not empty.
  std::vector<Message> unsent_requests;
  std::map<std::uint64_t, Future<Result<Bytes>>> calls;
};

}  // namespace fhv
