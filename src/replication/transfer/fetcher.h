#pragma once

#include <list>
#include <map>

#include "replication/transfer/pull_window.h"
#include "rpc/transport.h"

namespace fhv {

// One volume's transfer from one source.
struct Flow {
  double weight = 1;    // Its claim on the window, relative to the node's other flows.
  int fetch_count = 0;  // Those with bytes left to request.
};

// Fetches staged pulls into one node, in fragments that it requests only while the window has space.
class Fetcher {
 public:
  // Gets the size of each fragment that arrives, and returns false to abandon the fetch.
  using FragmentObserver = std::function<bool(std::size_t byte_count)>;

  Fetcher(Transport& transport, PullWindow& window) : transport_(transport), window_(window) {}

  // Yields the fragments in order.
  Task<Result<ByteChain>> fetch_staged(std::string source_name, std::uint64_t staged_id, std::size_t size, Flow& flow,
                                       FragmentObserver observer);

 private:
  struct Path {
    Duration base_latency{};  // Without any queue; zero until it is measured.
    Duration latency{};       // Of the last fragment.
    int overdue_count = 0;    // Requests that no longer count towards the window.
  };
  struct Fetch;

  void request_fragments();
  std::shared_ptr<Fetch> choose_fetch() const;
  void stop_requests(Fetch& fetch);
  Task<> fetch_fragment(std::shared_ptr<Fetch> fetch, std::size_t fragment_size);
  void record_latency(Path& path, const PullWindow::Request& request, Duration latency);

  Transport& transport_;
  PullWindow& window_;
  std::map<std::string, Path> paths_;
  std::list<std::shared_ptr<Fetch>> fetches_;  // With bytes left to request, oldest first.
  Duration least_latency_ = Duration::max();   // Of all sources.
  // Of the last reply that was on time.
  Instant typical_arrival_;
  Duration typical_latency_{};
  Duration typical_delay_{};
  bool is_requesting_ = false;
  TaskScope scope_;
};

}  // namespace fhv
