#pragma once

// The messages of the vhost-user protocol (docs/interop/vhost-user.rst of QEMU), in the machine's byte order.

#include <cstring>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "io/event_loop.h"

namespace fhv::vhost {

enum class MessageType : std::uint32_t {
  get_features = 1,
  set_features = 2,
  set_owner = 3,
  set_memory_table = 5,
  set_log_base = 6,
  set_log_descriptor = 7,
  set_queue_size = 8,
  set_queue_addresses = 9,
  set_queue_base = 10,
  get_queue_base = 11,
  set_queue_kick = 12,
  set_queue_call = 13,
  set_queue_error = 14,
  get_protocol_features = 15,
  set_protocol_features = 16,
  get_queue_count = 17,
  set_queue_enabled = 18,
  set_back_end_channel = 21,
  get_configuration = 24,
  set_configuration = 25,
};

struct MessageHeader {
  static constexpr std::uint32_t kVersion = 1, kVersionMask = 3, kIsReply = 4, kNeedsReply = 8;

  MessageType type{};
  std::uint32_t flags = 0;
  std::uint32_t size = 0;
};

struct ControlMessage {
  MessageType type{};
  bool needs_acknowledgement = false;
  std::string payload;
  std::vector<UniqueDescriptor> descriptors;

  // Fails if the payload ends before `offset` + sizeof(T).
  template <typename T>
  Result<T> parse_payload(std::size_t offset = 0) const {
    T value{};
    if (offset > payload.size() || payload.size() - offset < sizeof value) {
      return make_error(ErrorCode::invalid_argument, "message {} has {} bytes; expected {}", std::to_underlying(type),
                        payload.size(), offset + sizeof value);
    }
    std::memcpy(&value, &payload[offset], sizeof value);
    return value;
  }
  // Fails unless the message has exactly one.
  Result<UniqueDescriptor> take_descriptor();
};

struct ControlReply {
  std::string payload;
  UniqueDescriptor descriptor{-1};
};

template <typename T>
ControlReply make_reply(const T& value) {
  return {std::string(reinterpret_cast<const char*>(&value), sizeof value)};
}

class ControlChannel {
 public:
  // `socket` is a non-blocking Unix socket.
  static Result<std::unique_ptr<ControlChannel>> create_channel(UniqueDescriptor socket);

  int get_descriptor() const { return socket_.get(); }
  // Of the last message, until the next call of receive_message, and otherwise zeros. A child process sees the current
  // one, wherever this process was killed.
  MessageHeader get_unfinished_header() const { return *header_; }

  // Yields none if the front end has closed the socket between two messages.
  Task<Result<std::optional<ControlMessage>>> receive_message();
  // A front end awaits each reply, so this fails if the socket is full.
  Status send_reply(MessageType type, const ControlReply& reply);

 private:
  ControlChannel(UniqueDescriptor socket, std::shared_ptr<MessageHeader> header)
      : socket_(std::move(socket)), header_(std::move(header)) {}

  // Yields the number of bytes received, which is less than the size of `output` only at the end of the stream.
  Task<Result<std::size_t>> receive_bytes(std::span<char> output, std::vector<UniqueDescriptor>& descriptors);

  WatchedDescriptor socket_;
  const std::shared_ptr<MessageHeader> header_;
};

// Fails instead of waiting if the socket is full.
Status send_message(int socket, std::uint32_t type, bool is_reply, const ControlReply& body);
// Tells the front end, on its back-end channel, to read the device's configuration again.
Status send_configuration_change(int socket);

}  // namespace fhv::vhost
