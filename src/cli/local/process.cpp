#include "cli/local/process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <deque>
#include <fstream>
#include <iterator>
#include <sstream>
#include <thread>

#include "io/descriptor.h"
#include "io/file.h"
#include "io/scheduler.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxConcurrentPrograms = 16;
constexpr int kExecFailedStatus = 127;

// Returns an empty string if the file cannot be read.
std::string read_text_file(const std::filesystem::path& path) { return read_small_file(path, kMiB).value_or(""); }

[[noreturn]] void fail_child(const std::string& operation) {
  std::perror(operation.c_str());
  _exit(kExecFailedStatus);
}

// Runs in a child process. `input` and `output` become its standard streams.
[[noreturn]] void execute_program(const ProgramCall& call, int input, int output) {
  dup2(input, STDIN_FILENO);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  if (!call.network_namespace.empty()) {
    const std::string path = "/run/netns/" + call.network_namespace;
    if (setns(open(path.c_str(), O_RDONLY), CLONE_NEWNET) != 0) fail_child("enter network namespace " + path);
  }
  closefrom(STDERR_FILENO + 1);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  for (const int signal_number : {SIGINT, SIGTERM, SIGPIPE}) std::signal(signal_number, SIG_DFL);

  std::vector<char*> pointers;
  pointers.reserve(call.arguments.size() + 1);
  for (const std::string& argument : call.arguments) pointers.push_back(const_cast<char*>(argument.c_str()));
  pointers.push_back(nullptr);
  execvp(pointers.front(), pointers.data());
  if (errno == ENOENT) execv(("/sbin/" + call.arguments.front()).c_str(), pointers.data());
  fail_child("execute " + call.arguments.front());
}

struct RunningProgram {
  const ProgramCall* call;
  pid_t pid;
  UniqueDescriptor output;
};

Result<RunningProgram> start_program(const ProgramCall& call) {
  const UniqueDescriptor input(memfd_create("input", MFD_CLOEXEC));
  UniqueDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const bool is_prepared =
      input && output && pwrite(input.get(), call.input.data(), call.input.size(), 0) == std::ssize(call.input);
  const pid_t pid = is_prepared ? fork() : -1;
  if (pid < 0) return make_system_error(errno, "start " + call.arguments.front());
  if (pid == 0) execute_program(call, input.get(), output.get());
  return RunningProgram{&call, pid, std::move(output)};
}

Status wait_for_program(const RunningProgram& program) {
  int wait_status = -1;
  if (waitpid(program.pid, &wait_status, 0) == program.pid && wait_status == 0) return {};
  std::string output = read_text_file(fmt::format("/proc/self/fd/{}", program.output.get()));
  std::ranges::replace(output, '\n', ' ');
  return make_error(ErrorCode::io_error, "'{}' failed: {}", fmt::join(program.call->arguments, " "), output);
}

// From /proc/<pid>/stat; see proc(5).
struct ProcessStatus {
  std::string identity;      // The pid, the start time and the boot id.
  bool is_exiting = false;   // The main thread has begun to exit, or has SIGKILL pending.
  bool has_threads = false;  // False for a zombie whose threads have all exited.
};

std::optional<ProcessStatus> read_process_status(pid_t pid) {
  static const std::string boot_id = read_text_file("/proc/sys/kernel/random/boot_id");
  constexpr std::uint64_t kExitingFlags = 0x4 | 0x400;  // PF_EXITING and PF_SIGNALED.
  const std::string text = read_text_file(fmt::format("/proc/{}/stat", pid));
  std::istringstream stream(text.substr(text.rfind(')') + 1));  // The command name may contain spaces.
  const std::vector<std::string> fields{std::istream_iterator<std::string>(stream), {}};
  const auto get_field = [&](std::size_t number) { return fields[number - 3]; };
  if (fields.size() < 31) return std::nullopt;
  const bool is_zombie = get_field(3) == "Z" || get_field(3) == "X";
  const bool is_killed = (std::stoull(get_field(31)) & 1ULL << (SIGKILL - 1)) != 0;
  return ProcessStatus{.identity = fmt::format("{} {} {}", pid, get_field(22), boot_id),
                       .is_exiting = is_zombie || is_killed || (std::stoull(get_field(9)) & kExitingFlags) != 0,
                       .has_threads = !is_zombie || std::stoull(get_field(20)) > 1};
}

std::optional<std::pair<pid_t, ProcessStatus>> find_process(const Daemon& daemon) {
  const std::string identity = read_text_file(daemon.pid_file);
  pid_t pid = 0;
  std::istringstream(identity) >> pid;
  const std::optional<ProcessStatus> status = read_process_status(pid);
  if (!status || status->identity != identity || !status->has_threads) return std::nullopt;
  return std::pair(pid, *status);
}

// Removes the daemons that have exited from `remaining`.
void signal_and_wait(std::vector<Daemon>& remaining, int signal_number, Duration timeout) {
  for (const Daemon& daemon : remaining) {
    if (const auto process = find_process(daemon)) {
      kill(process->first, signal_number);
      kill(process->first, SIGCONT);
    }
  }
  const Instant deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    std::erase_if(remaining, [](const Daemon& daemon) { return !find_process(daemon); });
    if (remaining.empty() || std::chrono::steady_clock::now() >= deadline) return;
    std::this_thread::sleep_for(5ms);
  }
}

}  // namespace

Status run_programs(const std::vector<ProgramCall>& calls) {
  Status result;
  std::deque<RunningProgram> running;
  for (auto next = calls.begin(); (result && next != calls.end()) || !running.empty();) {
    if (result && next != calls.end() && running.size() < kMaxConcurrentPrograms) {
      if (Result<RunningProgram> program = start_program(*next++)) {
        running.push_back(std::move(*program));
      } else {
        result = std::unexpected(program.error());
      }
      continue;
    }
    const Status status = wait_for_program(running.front());
    if (result) result = status;
    running.pop_front();
  }
  return result;
}

Status start_daemon(const Daemon& daemon, const ProgramCall& call) {
  const UniqueDescriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
  const UniqueDescriptor log(open(daemon.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!input || !log) return make_system_error(errno, "open " + daemon.log_file.string());
  const pid_t pid = fork();
  if (pid < 0) return make_system_error(errno, "start " + daemon.name);
  if (pid == 0) {
    // Linux shares the CPUs equally between sessions, so with one each, the bulk threads of a node would not yield to
    // the event loops of the others.
    if (setpgid(0, 0) < 0 || chdir(daemon.log_file.parent_path().c_str()) != 0) fail_child("detach " + daemon.name);
    // The caller's exit orphans the process group, and the kernel sends SIGHUP to an orphaned group that is stopped.
    std::signal(SIGHUP, SIG_IGN);
    execute_program(call, input.get(), log.get());
  }
  const std::optional<ProcessStatus> status = read_process_status(pid);
  // Not synced, since the process does not survive a power loss either.
  if (std::ofstream(daemon.pid_file) << (status ? status->identity : "") << std::flush) return {};
  const int error_number = errno;
  kill(pid, SIGKILL);
  return make_system_error(error_number, "write " + daemon.pid_file.string());
}

std::optional<pid_t> find_pid(const Daemon& daemon) {
  const auto process = find_process(daemon);
  return process && !process->second.is_exiting ? std::optional(process->first) : std::nullopt;
}

Status stop_daemons(const std::vector<Daemon>& daemons) {
  std::vector<Daemon> remaining = daemons;
  signal_and_wait(remaining, SIGTERM, 10s);
  signal_and_wait(remaining, SIGKILL, 60s);
  if (remaining.empty()) return {};
  return make_error(ErrorCode::timeout, "{} has not exited 60 s after SIGKILL", remaining.front().name);
}

std::string read_last_log_line(const Daemon& daemon) {
  std::ifstream log(daemon.log_file);
  std::string last_line;
  for (std::string line; std::getline(log, line);) last_line = line;
  return last_line;
}

}  // namespace fhv
