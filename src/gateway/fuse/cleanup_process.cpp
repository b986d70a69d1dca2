#include "gateway/fuse/cleanup_process.h"

#include <linux/fuse.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "gateway/fuse/request.h"

namespace fhv::file {
namespace {

constexpr int kResendNotification = 7;  // FUSE_NOTIFY_RESEND, of Linux 6.9.
// The child's only descriptors.
constexpr int kDevice = 0;
constexpr int kSocket = 1;

void write_header(int error, std::uint64_t request_id) {
  const fuse_out_header header{.len = sizeof header, .error = error, .unique = request_id};
  std::ignore = ::write(kDevice, &header, sizeof header);
}

// The parent has threads, so this makes only system calls.
[[noreturn]] void run_child(int device, int socket) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  ::dup2(device, kDevice);
  ::dup2(socket, kSocket);
  ::closefrom(kSocket + 1);
  ::prctl(PR_SET_NAME, "fuse-cleanup");
  ::prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  ::shutdown(kSocket, SHUT_WR);
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  while (::sigwaitinfo(&signals, nullptr) < 0) {
  }

  write_header(kResendNotification, 0);  // For the requests that the mount has read and not answered.
  static struct {
    fuse_in_header header;
    std::array<char, kMessageBufferSize> body;
  } request;
  std::array<pollfd, 2> events{{{.fd = kDevice, .events = POLLIN}, {.fd = kSocket, .events = POLLIN}}};
  while (events[1].revents == 0 && (events[0].revents & POLLERR) == 0) {
    if (::read(kDevice, &request, sizeof request) > 0) write_header(-ENOTCONN, request.header.unique);
    ::poll(events.data(), events.size(), -1);
  }
  ::_exit(0);
}

}  // namespace

void CleanupProcess::ensure_started(int device) {
  std::array<int, 2> sockets{};
  if (is_started_ || ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) return;
  const pid_t child = ::fork();
  if (child == 0) run_child(device, sockets[1]);
  ::close(sockets[1]);
  // Waits until the child has requested its signal.
  for (char byte = 0; ::read(sockets[0], &byte, 1) < 0 && errno == EINTR;) {
  }
  is_started_ = child > 0;
  // Otherwise the end of this process's last thread closes it, on which the child exits.
  if (!is_started_) ::close(sockets[0]);
}

}  // namespace fhv::file
