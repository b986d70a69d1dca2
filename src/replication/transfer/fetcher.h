#pragma once

#include <map>

#include "replication/transfer/link_pacer.h"
#include "replication/transfer/windowed_minimum.h"
#include "rpc/transport.h"

namespace fhv {

// What a fetch needs from, and reports to, the transfer that it belongs to.
class FetchObserver {
 public:
  virtual ~FetchObserver() = default;
  virtual TransferFlow get_flow() = 0;
  // Returns false to abandon the fetch.
  virtual bool handle_fragment(const FetchFragmentReply& reply) = 0;
};

// Fetches staged pulls into one node. Each fragment is requested only when the incoming link has room for it, which
// keeps many senders from filling that link's queue.
class Fetcher {
 public:
  explicit Fetcher(Transport& transport);

  Task<Result<Bytes>> fetch_staged(std::string source_name, std::uint64_t staged_id, std::size_t size,
                                   FetchObserver& observer);
  double get_rate() { return pacer_.get_estimator().get_rate(); }

 private:
  struct Path {
    WindowedMinimum one_way_delay;  // Includes the offset between the two clocks.
    WindowedMinimum round_trip;
    Duration minimum_round_trip{};
    Delivery unreported;
    Instant last_delivery_time;
    std::map<std::uint64_t, int> outstanding_counts;  // By flow id.
    Signal changed;
    std::size_t source_fragment_size = kKiB;
  };
  struct Fetch;
  class WindowSlot;

  Task<> fetch_fragment(Fetch& fetch, FetchFragmentRequest request, WindowSlot slot);
  void hold_sources(Duration duration);
  std::size_t get_fragment_size(const Path& path);
  int get_window(const Path& path, const TransferFlow& flow);

  Transport& transport_;
  LinkPacer pacer_;
  std::map<std::string, Path> paths_;
};

}  // namespace fhv
