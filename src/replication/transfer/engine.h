#pragma once

// Seeding, backfill and resynchronization are one mechanism: the receiver gets live mutations from the owner, and pulls
// the changes in its gaps from any node that holds them (R17).

#include <list>

#include "replication/transfer/receiver.h"
#include "replication/transfer/source.h"

namespace fhv {

// A node from which a job can pull.
struct JobSource {
  enum class Kind : std::uint8_t {
    staying,   // A copy that stays.
    leaving,   // The copy that a move replaces.
    fallback,  // A superseded copy, used only if no other source makes progress.
  };
  enum class State : std::uint8_t {
    working,
    failed,       // Its last pull failed.
    backfilling,  // It is receiving the data itself, and the job pulls behind its cursor.
  };
  Member member;
  Kind kind = Kind::staying;
  State state = State::working;
  Instant retry_time;                     // After a failure, the source is avoided until then.
  Duration chunk_time = Duration::max();  // How long its last chunk took.
  // For a clone: the other volume that supplies the data.
  std::optional<Target> origin;
  bool is_snapshot = false;  // Its snapshot at the gap's end does.
};

// The order of all copying on a node, from the least to the most urgent.
enum class TransferClass : std::uint8_t {
  balance,   // A move off a node that stays in service, or the return of a volume that has two complete copies.
  drain,     // Any other planned move, and a clone.
  repair,    // A move or a return that gives a volume its second complete copy.
  backfill,  // The repair of a mirror's own copy.
  merge,     // The same for an owner, which serves nothing until then.
};

// One volume's transfer. Its owner may change the limits and read the progress while it runs.
struct TransferJob {
  VolumeId volume;
  Generation generation = 0;
  std::vector<JobSource> sources;  // In order of preference.
  TransferClass transfer_class = TransferClass::drain;
  bool is_catching_up = false;    // Only what was written during the first pass remains.
  std::uint64_t total_bytes = 0;  // If 0, the first source supplies it.
  bool is_redirectable = false;   // A drain's move, which the planner may give to another node.
  bool is_paused = false;
  std::uint64_t rate_limit = 0;  // Bytes per second; 0 is unlimited.
  // If set, the job starts only once its data and that of the running ones fit, and leave this much free.
  std::optional<std::uint64_t> min_free_bytes;

  bool is_running = false;
  bool is_deferred = false;  // See should_defer_job and min_free_bytes.
  double write_rate = 0;     // The tenants' bytes per second, or 0 if they have written too little to tell.
  Instant start_time;
  Instant run_time;        // When is_running last became true.
  Duration queued_time{};  // For how long it has been paused, deferred or behind other jobs.
  std::uint64_t remaining_bytes = 0;
  Instant last_progress;
  Sequence tombstones_through = 0;  // The gaps up to this sequence have received their tombstones ahead of the cursor.

  bool is_repair() const { return transfer_class >= TransferClass::repair; }
  // The part of the host's pull window that the job keeps beside tenants who fill a link. A merge blocks tenants too,
  // so it gets as much as two of their large requests.
  std::size_t get_reserved_bytes() const {
    return transfer_class == TransferClass::merge ? 512 * kKiB : is_repair() ? 64 * kKiB : 0;
  }
};

// Schedules all bulk transfers into and out of one node.
class TransferEngine {
 public:
  TransferEngine(Store& store, Transport& transport, std::string node_name)
      : store_(store), transport_(transport), node_name_(std::move(node_name)) {}

  // Yields once the copy has no gaps, or with an error if no source could supply one. The cursor in the store lets a
  // later call resume. The caller cancels this before it drops the copy.
  Task<Status> fill_gaps(TransferJob& job);

  // Sets the write rate of a job whose volume has had `byte_count` bytes written since the job began.
  void record_writes(TransferJob& job, std::uint64_t byte_count);

  // True if a repair of this node's copy of `volume` is making progress.
  bool is_backfilling(VolumeId volume) const;
  // True if a running transfer has received data after `time`.
  bool has_progressed_since(Instant time) const;
  // `observer` is called with the ranges that a transfer has stored as lost, before their gap's cursor passes them.
  using LossObserver = std::function<void(VolumeId, const std::vector<AddressRange>&)>;
  void set_loss_observer(LossObserver observer) { loss_observer_ = std::move(observer); }
  TransferSource& get_source() { return source_; }
  std::uint64_t get_received_bytes() const { return received_bytes_; }
  void add_handlers(Dispatcher& dispatcher);

 private:
  friend class GapFill;
  Task<Result<WindowState>> serve_window_state() const;
  WindowState get_window_state() const;
  // Yields true if it has merged the tombstones of a further gap.
  Task<bool> merge_gap_tombstones(TransferJob& job);
  bool lacks_space(const TransferJob& job) const;
  bool should_defer(const TransferJob& job) const;
  void update_remaining_bytes(TransferJob& job) const;
  double compute_weight(const TransferJob& job) const;

  Store& store_;
  Transport& transport_;
  std::string node_name_;
  TransferSource source_{store_};
  Receiver receiver_{transport_};
  std::list<TransferJob*> jobs_;  // In order of arrival.
  Instant idle_start_;
  Signal jobs_changed_;
  LossObserver loss_observer_;
  std::size_t streaming_bytes_ = 0;  // Of the payloads that are written as they arrive.
  std::size_t merging_bytes_ = 0;
  Signal merge_finished_;
  std::uint64_t received_bytes_ = 0;
  Instant next_cursor_sync_;
  TaskScope host_share_;
};

}  // namespace fhv
