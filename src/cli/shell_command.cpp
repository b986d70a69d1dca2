#include "cli/shell_command.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstring>
#include <filesystem>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "io/descriptor.h"
#include "io/file.h"

namespace fhv {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr int kSocketDescriptor = 3;  // Of the watchdog process.
constexpr std::size_t kMaxStatSize = 4096;

struct ExitReport {
  int error_number = 0;
  int wait_status = 0;
};

// Returns the parent of each process that has not exited.
std::map<pid_t, pid_t> read_parent_ids() {
  std::map<pid_t, pid_t> parent_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; !error && entry != end; entry.increment(error)) {
    pid_t pid = 0;
    if (!(std::istringstream(entry->path().filename()) >> pid)) continue;
    const std::string stat = read_small_file(entry->path() / "stat", kMaxStatSize).value_or("");
    char state = 0;
    pid_t parent_id = 0;
    if (std::istringstream(stat.substr(stat.rfind(')') + 1)) >> state >> parent_id && state != 'Z')
      parent_ids[pid] = parent_id;
  }
  return parent_ids;
}

// Adds the descendants of `pids`, and sends `signal_number` to all. Each is stopped first, so that it starts no further
// process, and no shell runs its next command when a child ends.
void signal_process_tree(std::set<pid_t>& pids, int signal_number) {
  for (std::size_t stopped_count = 0; stopped_count < pids.size();) {
    stopped_count = pids.size();
    for (const pid_t pid : pids) ::kill(pid, SIGSTOP);
    for (const auto& [pid, parent_id] : read_parent_ids()) {
      if (pids.contains(parent_id)) pids.insert(pid);
    }
  }
  for (const int number : {signal_number, SIGCONT}) {
    for (const pid_t pid : pids) ::kill(pid, number);
  }
}

// SIGTERM comes first, since sudo relays it to a command that this process may not signal.
void kill_process_tree(pid_t root_id) {
  std::set<pid_t> pids{root_id};
  signal_process_tree(pids, SIGTERM);
  for (const auto deadline = Clock::now() + kShellTerminationTimeout; !pids.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPollInterval);
    const std::map<pid_t, pid_t> parent_ids = read_parent_ids();
    std::erase_if(pids, [&](pid_t pid) { return !parent_ids.contains(pid); });
  }
  signal_process_tree(pids, SIGKILL);
}

ExitReport supervise_shell(std::vector<std::string> words) {
  std::vector<char*> pointers;
  pointers.reserve(words.size() + 1);
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclose(&actions, kSocketDescriptor);
  // A signal to the process group must leave the watchdog running. Unlike SIG_IGN, a handler is not inherited.
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGTSTP}) {
    if (std::signal(signal_number, [](int) {}) == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
  std::signal(SIGCHLD, SIG_DFL);  // If the caller ignores it, waitpid reports no exit status.
  pid_t pid = 0;
  ExitReport report{posix_spawn(&pid, "/usr/bin/env", &actions, nullptr, pointers.data(), environ)};
  posix_spawn_file_actions_destroy(&actions);
  if (report.error_number != 0) return report;
  for (auto heartbeat_time = Clock::now(); Clock::now() < heartbeat_time + kShellHeartbeatTimeout;) {
    if (::waitpid(pid, &report.wait_status, WNOHANG) == pid) return report;
    pollfd socket{.fd = kSocketDescriptor, .events = POLLIN};
    if (::poll(&socket, 1, kPollInterval / 1ms) <= 0) continue;
    std::array<char, 256> heartbeats;
    if (::recv(kSocketDescriptor, heartbeats.data(), heartbeats.size(), 0) <= 0) break;
    heartbeat_time = Clock::now();
  }
  kill_process_tree(pid);
  ::waitpid(pid, &report.wait_status, WNOHANG);
  return {ETIMEDOUT};
}

// The process that is the shell's parent. It kills the shell when `socket` closes, also after a SIGKILL of its own
// parent.
struct Watchdog {
  Watchdog() = default;
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog() {
    ::shutdown(socket.get(), SHUT_RDWR);
    if (pid > 0) ::waitpid(pid, nullptr, 0);
  }

  UniqueDescriptor socket;
  pid_t pid = -1;
};

}  // namespace

Task<Result<int>> run_shell_command(std::string command, std::vector<std::string> variables) {
  std::vector<std::string> words = std::move(variables);
  words.insert(words.begin(), "env");
  words.insert(words.end(), {"/bin/sh", "-c", std::move(command)});
  std::array<int, 2> sockets{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0)
    co_return make_system_error(errno, "create a socket pair");
  Watchdog watchdog;
  watchdog.socket = UniqueDescriptor(sockets[0]);
  {
    const UniqueDescriptor child_socket(sockets[1]);
    watchdog.pid = ::fork();
    if (watchdog.pid < 0) co_return make_system_error(errno, "start a process");
    if (watchdog.pid == 0) {
      ::dup2(child_socket.get(), kSocketDescriptor);
      ::closefrom(kSocketDescriptor + 1);
      const ExitReport report = supervise_shell(std::move(words));
      ::send(kSocketDescriptor, &report, sizeof report, MSG_NOSIGNAL);
      std::_Exit(EXIT_SUCCESS);
    }
  }
  for (;; co_await sleep_for(kPollInterval)) {
    ExitReport report;
    const ssize_t size = ::recv(watchdog.socket.get(), &report, sizeof report, MSG_DONTWAIT);
    if (size == 0) co_return make_error(ErrorCode::io_error, "its watchdog process {} was killed", watchdog.pid);
    if (size < 0) {
      ::send(watchdog.socket.get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    } else if (report.error_number == ETIMEDOUT) {
      co_return make_error(ErrorCode::timeout, "it was killed, since this process did not run for {} s",
                           kShellHeartbeatTimeout / 1s);
    } else if (report.error_number != 0) {
      co_return make_system_error(report.error_number, "start /bin/sh");
    } else {
      co_return report.wait_status;
    }
  }
}

}  // namespace fhv
