// Measures the RPC layer on loopback, with TLS if the argument is --tls, and prints one JSON line. The client and the
// server each have an event loop. CPU figures are the sum of all threads, and apart from that the client's loop.

#include <fstream>
#include <future>
#include <thread>

#include "io/event_loop.h"
#include "rpc/cluster.h"

namespace fhv {
namespace {

constexpr Duration kJobDuration = 2s;
constexpr std::size_t kIdleConnectionCount = 1000;

struct SinkReply {};

struct SinkRequest {
  static constexpr std::uint16_t kMethod = 1;
  using Reply = SinkReply;
  Bytes data;
};

struct PullRequest {
  static constexpr std::uint16_t kMethod = 2;
  using Reply = SinkRequest;
  std::uint64_t size = 0;
};

struct Job {
  std::string_view name;
  std::size_t request_size = 0;
  int depth = 1;
  bool reconnects = false;
  std::size_t pull_size = 0;  // Unless 0, the job pulls replies of this size on Channel::bulk.
};

constexpr Job kJobs[] = {{"connect_and_call", 0, 1, true},
                         {"call_4k_depth_1", 4 * kKiB, 1},
                         {"call_4k_depth_32", 4 * kKiB, 32},
                         {"call_1m_depth_8", kMiB, 8},
                         {.name = "pull_256k_depth_4", .depth = 4, .pull_size = 256 * kKiB},
                         {.name = "pull_1m_depth_4", .depth = 4, .pull_size = kMiB}};

Task<Result<SinkRequest>> serve_pull(PullRequest request) {
  static const Bytes kData = Bytes::allocate_zeroed(kMiB);
  co_return SinkRequest{kData.slice(0, request.size)};
}

double read_cpu_microseconds(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return 1e6 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e3;
}

Task<> call_until(Transport& transport, const Job& job, Instant deadline, std::uint64_t& call_count) {
  const SinkRequest request{Bytes::allocate_zeroed(job.request_size)};
  for (; get_time() < deadline; ++call_count) {
    if (job.pull_size > 0) {
      (co_await transport.call("n0", PullRequest{job.pull_size}, {Channel::bulk})).value();
    } else {
      (co_await transport.call("n0", request)).value();
    }
    if (job.reconnects) transport.disconnect("n0");
  }
}

Task<std::string> run_job(Transport& transport, const Job& job) {
  const double start_cpu_us = read_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID);
  const double start_loop_us = read_cpu_microseconds(CLOCK_THREAD_CPUTIME_ID);
  std::uint64_t call_count = 0;
  TaskScope scope;
  for (int index = 0; index < job.depth; ++index) {
    scope.spawn(call_until(transport, job, get_time() + kJobDuration, call_count));
  }
  co_await scope.join();
  const double cpu_us = read_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us;
  const double loop_us = read_cpu_microseconds(CLOCK_THREAD_CPUTIME_ID) - start_loop_us;
  co_return fmt::format(R"("{}": {{"calls_per_second": {}, "cpu_us_per_call": {:.1f}, "loop_us_per_call": {:.1f}}})",
                        job.name, call_count / (kJobDuration / 1s), cpu_us / static_cast<double>(call_count),
                        loop_us / static_cast<double>(call_count));
}

std::size_t read_resident_size() {
  std::size_t total_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * ::getpagesize();
}

// Yields the memory of both ends. It runs before the jobs, whose freed memory it would reuse.
Task<std::size_t> measure_idle_connection_size(const std::filesystem::path& directory) {
  const std::size_t initial_size = read_resident_size();
  std::vector<std::unique_ptr<Transport>> transports;
  while (transports.size() < kIdleConnectionCount) {
    (co_await transports.emplace_back(open_transport(directory).value())->call("n0", SinkRequest{})).value();
  }
  co_return (read_resident_size() - initial_size) / kIdleConnectionCount;
}

void run_server(const std::filesystem::path& directory, std::promise<std::string>& address, std::stop_token stop) {
  EventLoop loop;
  Dispatcher dispatcher;
  dispatcher.add_handler<SinkRequest>(
      Identity::Role::tenant, [](SinkRequest, const Identity&) -> Task<Result<SinkReply>> { co_return SinkReply{}; });
  dispatcher.add_handler<PullRequest>(Identity::Role::tenant,
                                      [](PullRequest request, const Identity&) { return serve_pull(request); });
  const auto server = start_rpc_server(directory, "127.0.0.1:0", dispatcher).value();
  address.set_value(server->get_address());
  const Future<Done> stopped;
  const std::stop_callback callback(stop, [&] { loop.post([&] { stopped.set_value({}); }); });
  loop.run(stopped.wait_until(Instant::max()));
}

void run_benchmark(const std::filesystem::path& directory, bool is_encrypted) {
  create_credentials(directory).value();
  save_inventory(directory, {}).value();
  std::promise<std::string> address;
  const std::jthread server([&](std::stop_token stop) { run_server(directory, address, std::move(stop)); });
  const NodeEntry node{"n0", address.get_future().get(), "r0"};
  EventLoop loop;
  save_inventory(directory, {.nodes = {node}, .encrypt_loopback = is_encrypted}).value();
  const auto transport = open_transport(directory).value();
  fmt::print(R"({{"tls": {}, "idle_connection_bytes": {})", is_encrypted,
             loop.run(measure_idle_connection_size(directory)));
  for (const Job& job : kJobs) fmt::print(", {}", loop.run(run_job(*transport, job)));
  fmt::print("}}\n");
}

}  // namespace
}  // namespace fhv

int main(int argument_count, char** arguments) {
  const bool is_encrypted = argument_count == 2 && std::string_view(arguments[1]) == "--tls";
  if (argument_count > 1 && !is_encrypted) {
    fmt::print(stderr, "usage: rpc_benchmark [--tls]\n");
    return 2;
  }
  const auto directory = std::filesystem::temp_directory_path() / fmt::format("fhv-rpc-benchmark-{}", ::getpid());
  fhv::run_benchmark(directory, is_encrypted);
  std::filesystem::remove_all(directory);
}
