#include "cli/supervisor.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/codec.h"
#include "base/log.h"
#include "base/try.h"
#include "io/descriptor.h"
#include "io/scheduler.h"

namespace fhv {
namespace {

constexpr Duration kRestartDelay = 500ms;
constexpr int kReportDescriptor = 3;
constexpr std::size_t kMaxReportSize = 64 * kKiB;

struct StartReport {
  std::optional<Error> error;
  std::string text;
};

[[noreturn]] void run_service(const Service& service, bool is_restart) {
  bool has_started = is_restart;
  const auto send_report = [](const StartReport& report) {
    const Bytes message = encode(report);
    ::send(kReportDescriptor, message.view().data(), message.size(), MSG_NOSIGNAL);
    ::close(kReportDescriptor);
  };
  const Status status = service(is_restart, [&](const std::string& text) {
    if (!std::exchange(has_started, true)) send_report({.text = text});
  });
  if (!status) {
    log_message(LogLevel::warning, "{}", status.error().message);
    if (!has_started) send_report({.error = status.error()});
  }
  std::_Exit(status || !has_started ? EXIT_SUCCESS : EXIT_FAILURE);
}

[[noreturn]] void run_supervisor(const Service& service) {
  std::signal(SIGCHLD, SIG_DFL);  // If the caller ignores it, waitpid reports no exit status.
  for (bool is_restart = false;; is_restart = true) {
    const pid_t pid = ::fork();
    if (pid == 0) run_service(service, is_restart);
    if (!is_restart) ::close(kReportDescriptor);
    int wait_status = 0;
    if (pid > 0 && ::waitpid(pid, &wait_status, 0) == pid && wait_status == 0) std::_Exit(EXIT_SUCCESS);
    std::this_thread::sleep_for(kRestartDelay);
  }
}

// Leaves the caller's session, directory and descriptors, so that nothing waits for this process.
void detach_process(int log, int report_socket) {
  ::setsid();
  std::ignore = ::chdir("/");
  ::dup2(::open("/dev/null", O_RDONLY), STDIN_FILENO);
  ::dup2(log, STDOUT_FILENO);
  ::dup2(log, STDERR_FILENO);
  ::dup2(report_socket, kReportDescriptor);
  ::closefrom(kReportDescriptor + 1);
}

}  // namespace

Result<std::string> run_supervised(const std::string& log_path, const Service& service) {
  const UniqueDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!log) return make_system_error(errno, "open " + log_path);
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()) != 0)
    return make_system_error(errno, "create a socket pair");
  const UniqueDescriptor own_end(descriptors[0]);
  {
    const UniqueDescriptor service_end(descriptors[1]);
    const pid_t pid = ::fork();
    if (pid < 0) return make_system_error(errno, "start a background process");
    if (pid == 0) {
      detach_process(log.get(), service_end.get());
      run_supervisor(service);
    }
  }
  std::string message(kMaxReportSize, '\0');
  const ssize_t length = ::recv(own_end.get(), message.data(), message.size(), 0);
  if (length <= 0) return make_error(ErrorCode::unknown, "the background process has ended; see {}", log_path);
  FHV_TRY_VALUE(return, report, decode<StartReport>(std::string_view(message).substr(0, length)));
  if (report.error) return std::unexpected(std::move(*report.error));
  return report.text;
}

}  // namespace fhv
