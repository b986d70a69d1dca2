#pragma once

// Seeding, backfill and resynchronization are one mechanism: the receiver gets live mutations from the owner, and pulls
// the changes in its gaps from any node that holds them (R17).

#include <list>

#include "protocol/peer_messages.h"
#include "replication/rate_limiter.h"
#include "rpc/transport.h"

namespace fhv {

struct TransferSource {
  Member member;
  std::optional<std::uint32_t> share_permille;  // MovePlan::source_share_permille, or its complement.
  bool is_fallback = false;                     // Used only if no other source holds the gap.
  Instant retry_time;                           // After a failure, the source is avoided until then.
};

// One volume's transfer. Its owner may change the limits and read the progress while it runs.
struct TransferJob {
  VolumeId volume;
  Generation generation = 0;
  std::vector<TransferSource> sources;
  bool is_repair = false;
  std::uint64_t weight = 0;
  std::uint64_t total_bytes = 0;
  bool is_paused = false;
  std::uint64_t rate_limit = 0;  // Bytes per second; 0 is unlimited.

  bool is_running = false;
  std::uint64_t copied_bytes = 0;
  Instant last_progress;
};

// Schedules all bulk transfers into and out of one node.
class TransferEngine {
 public:
  TransferEngine(Store& store, Transport& transport) : store_(store), transport_(transport) {}

  // Yields once the copy has no gaps, or with an error if no source could supply one. The cursor in the store lets a
  // later call resume. The caller cancels this before it drops the copy.
  Task<Status> fill_gaps(TransferJob& job);

  // The caller has checked the request's target.
  Result<SplitChangesReply> serve_split(const SplitChangesRequest& request);
  Task<Result<PullChangesReply>> serve_pull(PullChangesRequest request);

  std::uint64_t get_sent_bytes() const { return sent_bytes_; }
  std::uint64_t get_received_bytes() const { return received_bytes_; }

 private:
  class GapFill;
  bool may_run(const TransferJob& job) const;

  Store& store_;
  Transport& transport_;
  std::list<TransferJob*> jobs_;
  Signal jobs_changed_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace fhv
