#pragma once

#include <deque>
#include <map>

#include "protocol/client_messages.h"
#include "volume/footprint.h"

namespace fhv {

// One generation's latest writes, uncommitted ones included. They decide whether a mutation could overwrite a write
// that began after its caller's connection was last seen open (R11).
class RecentWrites {
 public:
  static constexpr std::size_t kMaxRangeCount = 8192;

  enum class Verdict : std::uint8_t {
    admit,
    refuse,  // The gateway must check the connection again.
    wait,    // Until get_reservation_deadline(), or until another mutation is recorded.
  };

  // Nothing is known of the mutations up to `start.sequence`. `history` tells where earlier generations ended.
  explicit RecentWrites(HistoryPosition start, const std::vector<HistoryEntry>& history = {});

  // Judges a mutation that would get `sequence`, and records it if it is admitted. Without `base` it is never refused.
  Verdict admit_mutation(const std::optional<WriteBase>& base, const Footprint& footprint, Sequence sequence,
                         Instant now, const KeyAccess& keys = {});
  // True if a reservation of a connection other than `connection` covers part of `ranges`. That has the meaning of
  // Verdict::wait.
  bool must_await_reservation(const Footprint& ranges, Instant now, ConnectionId connection = {});
  bool has_reservations() const { return !reservations_.empty(); }
  Instant get_reservation_deadline() const { return awaited_deadline_; }
  // Returns `committed` if only the connection of `base` has written since that base, and otherwise 0.
  Sequence advance_base(const WriteBase& base, Sequence committed) const;

 private:
  struct Write {
    WrittenRange range;
    ConnectionId connection;
    Sequence sequence = 0;
    Sequence first_sequence = 0;  // What it would have got at its first arrival, by which time it had begun.
    ClientId gateway;
    std::uint64_t number = 0;
  };
  // Summarizes a series of writes.
  struct LastWriters {
    Sequence sequence = 0;
    ConnectionId connection;
    Sequence other_sequence = 0;  // The last one of any other connection.

    void add_write(ConnectionId writer, Sequence write_sequence);
    Sequence get_last_foreign(ConnectionId own) const { return own == connection ? other_sequence : sequence; }
  };
  // No other connection has written to `footprint` since `sequence`, and until `deadline` none may. Without this, a
  // nearer gateway could overtake each resend of a mutation forever.
  struct Reservation {
    ConnectionId connection;
    Footprint footprint;
    Sequence sequence = 0;
    Instant deadline;
  };

  struct Arrival {
    KeyAccess::Bounds bounds;
    Sequence sequence = 0;
  };

  void add_arrival(const KeyAccess::Bounds& bounds, Sequence sequence);
  bool precedes_arrival(const WriteBase& base, const std::vector<std::string>& keys) const;
  void add_reservation(const WriteBase& base, const Footprint& footprint, Sequence sequence, Instant now);
  std::optional<Sequence> resolve_base(const WriteBase& base) const;
  bool has_conflict(const WriteBase& base, const Footprint& footprint) const;

  HistoryPosition start_;
  std::map<Generation, Sequence> generation_ends_;
  LastWriters forgotten_;         // Of the writes that are not in `writes_`.
  LastWriters all_ = forgotten_;  // Of all writes, refused ones included.
  std::deque<Write> writes_;
  std::vector<Arrival> arrivals_;  // The first can stand for earlier ones, and then has all keys.
  std::vector<Reservation> reservations_;
  Instant awaited_deadline_;
};

}  // namespace fhv
