#include "replication/recent_writes.h"

#include <algorithm>

namespace fhv {
namespace {

// Writers of equal speed all pass at their third attempt, so only a further refusal reserves.
constexpr std::uint32_t kRefusalCountToReserve = 2;
constexpr std::size_t kMaxReservationCount = 1024;
// From its deadline. By then its connection has probably closed, and sends no further attempt.
constexpr Duration kReservationRetention = 1min;
// A reservation doubles with each refusal until it outlasts the resend, which takes seconds on a slow link.
constexpr Duration kFirstReservationDuration = 2ms;
constexpr std::uint32_t kMaxDoublingCount = 12;
constexpr std::size_t kMaxArrivalCount = 1024;

bool has_overlap(const Footprint& left, const Footprint& right) {
  return std::ranges::any_of(right, [&](const WrittenRange& range) { return has_overlap(left, range); });
}

}  // namespace

RecentWrites::RecentWrites(HistoryPosition start, const std::vector<HistoryEntry>& history)
    : start_(start),
      generation_ends_{{start.generation - 1, start.sequence}},
      forgotten_{start.sequence, {}, start.sequence} {
  for (const HistoryEntry& entry : history)
    generation_ends_.try_emplace(entry.generation - 1, std::min(entry.start_sequence, start.sequence));
}

void RecentWrites::LastWriters::add_write(ConnectionId writer, Sequence write_sequence) {
  if (std::exchange(connection, writer) != writer) other_sequence = sequence;
  sequence = write_sequence;
}

RecentWrites::Verdict RecentWrites::admit_mutation(const std::optional<WriteBase>& base, const Footprint& footprint,
                                                   Sequence sequence, Instant now, const KeyAccess& keys) {
  if (!keys.arrived.is_empty()) add_arrival(keys.arrived, sequence);
  if (footprint.empty()) return Verdict::admit;
  const WriteBase writer = base.value_or(WriteBase{});
  const ConnectionId connection = writer.connection;
  const auto is_overwritten = [&](const Reservation& reservation) {
    return reservation.connection != connection && has_overlap(reservation.footprint, footprint);
  };
  const auto is_own = [&](const Reservation& reservation) {
    return reservation.connection == connection && reservation.footprint == footprint;
  };
  if (must_await_reservation(footprint, now, connection)) return Verdict::wait;
  bool is_reserved = false;
  for (const Reservation& reservation : reservations_) {
    is_reserved |= base && is_own(reservation) && resolve_base(*base) >= reservation.sequence;
  }
  if (base && ((!is_reserved && has_conflict(*base, footprint)) || precedes_arrival(*base, keys.written))) {
    if (base->refusal_count >= kRefusalCountToReserve) {
      std::erase_if(reservations_, is_own);
      add_reservation(*base, footprint, sequence - 1, now);
    }
    // Its resend counts as begun at `sequence`, so a base must not pass that without a check of the connection.
    all_.add_write(connection, sequence);
    return Verdict::refuse;
  }

  std::erase_if(reservations_, [&](const Reservation& entry) {
    return is_own(entry) || is_overwritten(entry) || entry.deadline + kReservationRetention < now;
  });
  const Sequence first_sequence = writer.first_sequence != 0 ? writer.first_sequence : sequence;
  for (const WrittenRange& range : footprint)
    writes_.push_back({range, connection, sequence, first_sequence, writer.gateway, writer.number});
  all_.add_write(connection, sequence);
  for (; writes_.size() > kMaxRangeCount; writes_.pop_front()) {
    forgotten_.add_write(writes_.front().connection, writes_.front().sequence);
  }
  return Verdict::admit;
}

bool RecentWrites::must_await_reservation(const Footprint& ranges, Instant now, ConnectionId connection) {
  const auto reservation = std::ranges::find_if(reservations_, [&](const Reservation& entry) {
    return entry.deadline > now && entry.connection != connection && has_overlap(entry.footprint, ranges);
  });
  if (reservation == reservations_.end()) return false;
  awaited_deadline_ = reservation->deadline;
  return true;
}

void RecentWrites::add_arrival(const KeyAccess::Bounds& bounds, Sequence sequence) {
  if (arrivals_.size() == kMaxArrivalCount) {
    arrivals_.erase(arrivals_.begin(), arrivals_.begin() + kMaxArrivalCount / 2);
    arrivals_.front().bounds = KeyAccess::make_full_bounds();
  }
  arrivals_.push_back({bounds, sequence});
  all_.add_write({}, sequence);
}

bool RecentWrites::precedes_arrival(const WriteBase& base, const std::vector<std::string>& keys) const {
  const std::optional<Sequence> known = arrivals_.empty() ? std::nullopt : resolve_base(base);
  for (auto arrival = arrivals_.rbegin(); arrival != arrivals_.rend() && arrival->sequence > known; ++arrival) {
    if (std::ranges::any_of(keys, [&](const std::string& key) { return arrival->bounds.contains(key); })) return true;
  }
  return false;
}

// A full list evicts nothing: resends arrive in order, so each reservation would be evicted before its use.
void RecentWrites::add_reservation(const WriteBase& base, const Footprint& footprint, Sequence sequence, Instant now) {
  if (reservations_.size() == kMaxReservationCount) return;
  const std::uint32_t doubling_count = std::min(base.refusal_count - kRefusalCountToReserve, kMaxDoublingCount);
  reservations_.push_back(
      {base.connection, footprint, sequence, now + kFirstReservationDuration * (1U << doubling_count)});
}

Sequence RecentWrites::advance_base(const WriteBase& base, Sequence committed) const {
  return resolve_base(base) >= all_.get_last_foreign(base.connection) ? committed : Sequence{};
}

// Returns the base as a sequence of this generation. Sequences beyond a generation's end are used again by the next.
std::optional<Sequence> RecentWrites::resolve_base(const WriteBase& base) const {
  if (base.position.generation == start_.generation) return base.position.sequence;
  const auto end = generation_ends_.find(base.position.generation);
  if (end == generation_ends_.end()) return std::nullopt;
  return std::min(base.position.sequence, end->second);
}

bool RecentWrites::has_conflict(const WriteBase& base, const Footprint& footprint) const {
  const std::optional<Sequence> known = resolve_base(base);
  if (known < forgotten_.get_last_foreign(base.connection)) return true;
  if (known >= all_.get_last_foreign(base.connection) || footprint.empty()) return false;
  const std::uint64_t first_object = footprint.front().object;
  const std::uint64_t object_span = footprint.back().object - first_object;
  for (auto write = writes_.rbegin(); write != writes_.rend() && write->sequence > known; ++write) {
    // One predictable branch skips nearly every write of a bucket, whose objects are hashes of keys.
    if (write->range.object - first_object > object_span) continue;
    const bool had_begun = write->first_sequence <= known ||
                           (write->number != 0 && write->gateway == base.gateway && write->number <= base.known_number);
    if (write->connection != base.connection && !had_begun && has_overlap(footprint, write->range)) return true;
  }
  return false;
}

}  // namespace fhv
