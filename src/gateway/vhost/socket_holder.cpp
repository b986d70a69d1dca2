#include "gateway/vhost/socket_holder.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

#include "gateway/vhost/block_request.h"

// The gateway has threads, so the child makes only system calls.

namespace fhv::vhost {
namespace {

// The child's only descriptors.
constexpr int kSocket = 0, kLink = 1;
constexpr int kLogPollMilliseconds = 10;

// QEMU sends each message with one system call, so this never needs to wait.
bool receive_bytes(void* output, std::size_t size) {
  return ::recv(kSocket, output, size, MSG_DONTWAIT) == static_cast<ssize_t>(size);
}

// Returns false unless the device can do without a gateway: for the end of the logging, for example, or of the stream.
bool handle_message(MessageHeader& header) {
  std::uint64_t payload = 0;
  if (!receive_bytes(&header, sizeof header)) return false;
  if (header.type == MessageType::get_queue_base) return true;
  if (header.type != MessageType::set_queue_enabled && header.type != MessageType::set_queue_call) return false;
  if (header.size != sizeof payload || !receive_bytes(&payload, sizeof payload)) return false;
  if ((header.flags & MessageHeader::kNeedsReply) == 0) return true;
  const MessageHeader reply{header.type, MessageHeader::kVersion | MessageHeader::kIsReply, sizeof payload};
  std::array<char, sizeof reply + sizeof payload> bytes{};
  std::memcpy(bytes.data(), &reply, sizeof reply);
  return ::send(kSocket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes);
}

// QEMU reads the log at the end of a device's stop, and awaits a reply for each queue before that. After an invalid
// header, it takes the queue's position from the used ring, as after a close, but keeps the log. Zeros are such a
// header at any offset, so it does not matter which requests the gateway has answered.
//
// QEMU 7.2 never reconnects if the socket of a stopped device closes. It closes the socket itself once a start fails.
void fail_requests_until_close() {
  std::array<char, 4 * sizeof(MessageHeader) * kMaxQueueCount> bytes{};
  ::send(kSocket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  pollfd event{.fd = kSocket, .events = POLLIN};
  while (::poll(&event, 1, -1) <= 0 || ::recv(kSocket, bytes.data(), bytes.size(), MSG_DONTWAIT) > 0) {
  }
}

// `header` is that of the message that the gateway has not finished.
void wait_until_log_is_read(MessageHeader header, std::span<char> log) {
  if (header.type != MessageType{} && header.type != MessageType::get_queue_base) return;
  while (header.type != MessageType::get_queue_base) {
    if (pollfd event{.fd = kSocket, .events = POLLIN}; ::poll(&event, 1, kLogPollMilliseconds) > 0) {
      if (!handle_message(header)) return;
      continue;
    }
    // QEMU clears what it reads. Other devices share the log, so it may never be empty as a whole.
    while (!log.empty() && std::atomic_ref(log.front()).load() == 0) log = log.subspan(1);
    if (log.empty()) return;
  }
  fail_requests_until_close();
}

[[noreturn]] void run_holder(const ControlChannel& channel, int link, std::span<char> log) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::prctl(PR_SET_NAME, "vhost-holder");
  // The gateway does not wait for an orphan, which can outlast its device.
  if (const pid_t pid = ::fork(); pid != 0) ::_exit(pid < 0 ? errno : 0);
  ::dup2(channel.get_descriptor(), kSocket);
  ::dup2(link, kLink);
  ::closefrom(kLink + 1);
  if (char byte = 0; ::read(kLink, &byte, 1) == 0) wait_until_log_is_read(channel.get_unfinished_header(), log);
  ::_exit(0);
}

}  // namespace

Result<SocketHolder> SocketHolder::start_process(const ControlChannel& channel, std::span<char> log) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return make_system_error(errno, "create a socket pair");
  SocketHolder holder;
  holder.link_ = UniqueDescriptor(descriptors[0]);
  const UniqueDescriptor child_link(descriptors[1]);
  const pid_t pid = ::fork();
  if (pid == 0) run_holder(channel, child_link.get(), log);
  int wait_status = 0;  // It stays 0 if SIGCHLD is ignored.
  if (pid > 0) TEMP_FAILURE_RETRY(::waitpid(pid, &wait_status, 0));
  if (pid > 0 && wait_status == 0) return holder;
  return make_system_error(pid < 0 ? errno : WEXITSTATUS(wait_status), "start a process that holds the socket");
}

void SocketHolder::release_socket() {
  if (link_) ::send(link_.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
  link_ = UniqueDescriptor();
}

}  // namespace fhv::vhost
