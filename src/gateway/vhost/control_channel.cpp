#include "gateway/vhost/control_channel.h"

#include <sys/mman.h>
#include <sys/socket.h>

#include <array>

#include "base/try.h"

namespace fhv::vhost {
namespace {

constexpr std::uint32_t kConfigurationChange = 2;
constexpr std::size_t kMaxPayloadSize = 4 * kKiB;
constexpr std::size_t kMaxDescriptorCount = 8;

struct AncillaryData {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

void adopt_descriptors(msghdr& message, std::vector<UniqueDescriptor>& descriptors) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_RIGHTS) continue;
    for (std::size_t offset = 0; offset < item->cmsg_len - CMSG_LEN(0); offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(item) + offset, sizeof descriptor);
      descriptors.emplace_back(descriptor);
    }
  }
}

}  // namespace

Status send_message(int socket, std::uint32_t type, bool is_reply, const ControlReply& body) {
  const MessageHeader header{static_cast<MessageType>(type),
                             MessageHeader::kVersion | (is_reply ? MessageHeader::kIsReply : 0),
                             static_cast<std::uint32_t>(body.payload.size())};
  std::string bytes = make_reply(header).payload + body.payload;
  iovec vector{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &vector, .msg_iovlen = 1};
  AncillaryData ancillary;
  if (const int descriptor = body.descriptor.get(); descriptor >= 0) {
    message.msg_control = ancillary.bytes.data();
    message.msg_controllen = CMSG_SPACE(sizeof descriptor);
    cmsghdr* const item = CMSG_FIRSTHDR(&message);
    *item = {.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(CMSG_DATA(item), &descriptor, sizeof descriptor);
  }
  if (::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes)) return {};
  return make_system_error(errno, fmt::format("send vhost-user message {}", type));
}

Result<UniqueDescriptor> ControlMessage::take_descriptor() {
  if (descriptors.size() == 1) return std::move(descriptors[0]);
  return make_error(ErrorCode::invalid_argument, "message {} has {} descriptors; expected 1", std::to_underlying(type),
                    descriptors.size());
}

Result<std::unique_ptr<ControlChannel>> ControlChannel::create_channel(UniqueDescriptor socket) {
  void* const page = ::mmap(nullptr, sizeof(MessageHeader), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (page == MAP_FAILED) return make_system_error(errno, "map shared memory");
  const auto unmap_header = [](MessageHeader* header) { ::munmap(header, sizeof *header); };
  return std::unique_ptr<ControlChannel>(
      new ControlChannel(std::move(socket), {static_cast<MessageHeader*>(page), unmap_header}));
}

Task<Result<std::size_t>> ControlChannel::receive_bytes(std::span<char> output,
                                                        std::vector<UniqueDescriptor>& descriptors) {
  std::size_t received_size = 0;
  while (received_size < output.size()) {
    iovec vector{&output[received_size], output.size() - received_size};
    AncillaryData ancillary;
    msghdr message{
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = &ancillary, .msg_controllen = ancillary.bytes.size()};
    const ssize_t size = ::recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size < 0 && errno == EAGAIN) {
      co_await socket_.get_readiness().readable.wait();
      continue;
    }
    if (size < 0) co_return make_system_error(errno, "receive a vhost-user message");
    adopt_descriptors(message, descriptors);
    if ((message.msg_flags & MSG_CTRUNC) != 0 || descriptors.size() > kMaxDescriptorCount) {
      co_return make_error(ErrorCode::invalid_argument,
                           "a message has over {} descriptors, or the gateway has reached its limit of open files",
                           kMaxDescriptorCount);
    }
    if (size == 0) break;
    received_size += size;
  }
  co_return received_size;
}

Task<Result<std::optional<ControlMessage>>> ControlChannel::receive_message() {
  MessageHeader& header = *header_ = {};
  co_await sleep_for(0s);  // A front end that never pauses must not stop the thread's other disks.
  ControlMessage message;
  FHV_TRY_VALUE(co_return, header_size,
                co_await receive_bytes({reinterpret_cast<char*>(&header), sizeof header}, message.descriptors));
  if (header_size == 0) co_return std::nullopt;
  if (header_size < sizeof header || (header.flags & MessageHeader::kVersionMask) != MessageHeader::kVersion ||
      header.size > kMaxPayloadSize) {
    co_return make_error(ErrorCode::invalid_argument, "not a vhost-user header: type {}, flags {:#x}, size {}",
                         std::to_underlying(header.type), header.flags, header.size);
  }
  message.type = header.type;
  message.needs_acknowledgement = (header.flags & MessageHeader::kNeedsReply) != 0;
  message.payload.resize(header.size);
  FHV_TRY_VALUE(co_return, payload_size, co_await receive_bytes(message.payload, message.descriptors));
  if (payload_size < header.size)
    co_return make_error(ErrorCode::io_error, "message {} is truncated", std::to_underlying(header.type));
  co_return message;
}

Status ControlChannel::send_reply(MessageType type, const ControlReply& reply) {
  return send_message(socket_.get(), std::to_underlying(type), /*is_reply=*/true, reply);
}

Status send_configuration_change(int socket) {
  return send_message(socket, kConfigurationChange, /*is_reply=*/false, {});
}

}  // namespace fhv::vhost
