#include "gateway/nbd/resend_journal.h"

#define XXH_INLINE_ALL
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <filesystem>
#include <list>
#include <ranges>

#include "base/log.h"
#include "gateway/nbd/journal_file.h"
#include "io/timeouts.h"

namespace fhv::nbd {
namespace {

constexpr ResendJournal::Slot kSegmentSlotCount = 1024;
static_assert(kSegmentSlotCount <= kMaxSlotCount);
// Of ended connections: 16 for each of the default --max-connections. Beyond it, the oldest are dropped.
constexpr std::ptrdiff_t kMaxEndedRecordCount = 65536;
constexpr Duration kProofTimeout = 10s;
constexpr Duration kProofPollInterval = 10ms;
constexpr Duration kMaxKernelTick = 10ms;

// A later release must still read this, Record and Segment.
struct Fingerprint {
  std::uint64_t offset = 0;
  std::uint64_t data_hash = 0;
  std::uint32_t length = 0;
  CommandType type{};

  bool operator==(const Fingerprint&) const = default;
  bool has_same_range(const Fingerprint& other) const { return offset == other.offset && length == other.length; }
  bool overlaps_range(const Fingerprint& other) const {
    return offset < other.offset + other.length && other.offset < offset + length;
  }
};

// Returns a time at which the peer's TCP still had the connection. One that has dropped it sends only resets.
Instant read_acknowledgement_time(int descriptor) {
  const Instant now = get_time();
  tcp_info info{};
  socklen_t size = sizeof info;
  if (::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_state != TCP_ESTABLISHED)
    return {};
  return now - std::chrono::milliseconds(info.tcpi_last_ack_recv) - kMaxKernelTick;
}

// Returns the option's previous value.
int exchange_tcp_option(int descriptor, int option, int value) {
  int previous_value = 0;
  socklen_t size = sizeof previous_value;
  ::getsockopt(descriptor, IPPROTO_TCP, option, &previous_value, &size);
  ::setsockopt(descriptor, IPPROTO_TCP, option, &value, sizeof value);
  return previous_value;
}

}  // namespace

struct ResendJournal::Record {
  std::uint64_t first_number = 0;  // As in ModificationId. It is 0 in a free slot.
  std::uint64_t last_number = 0;
  Fingerprint fingerprint;
  std::chrono::system_clock::time_point start_time;
  bool is_overlapped = false;  // By another modification of this client, while both had records.

  // The volume may have dropped its result.
  bool is_expired() const { return Scheduler::get_current().get_wall_time() - start_time > kMutationOutcomeTimeout; }
};

// The file is an array of these.
struct ResendJournal::Segment {
  ClientId client;
  std::uint64_t last_first_number = 0;
  std::array<Record, kSegmentSlotCount> records{};
};

// Makes the peer of an idle connection acknowledge or reset it within a second. Every connection has SO_KEEPALIVE.
class ResendJournal::KeepaliveProbe {
 public:
  KeepaliveProbe(ResendJournal& journal, ConnectionId connection) : journal_(journal), connection_(connection) {
    set_active(true);
  }
  KeepaliveProbe(const KeepaliveProbe&) = delete;
  ~KeepaliveProbe() { set_active(false); }

 private:
  void set_active(bool is_active) {
    const std::lock_guard lock(journal_.mutex_);
    const auto entry = journal_.connections_.find(connection_);
    if (entry == journal_.connections_.end()) return;
    Connection& state = entry->second;
    if (is_active ? state.probe_count++ != 0 : --state.probe_count != 0) return;
    state.other_interval_seconds = exchange_tcp_option(state.descriptor, TCP_KEEPINTVL, state.other_interval_seconds);
    state.other_idle_seconds = exchange_tcp_option(state.descriptor, TCP_KEEPIDLE, state.other_idle_seconds);
  }

  ResendJournal& journal_;
  const ConnectionId connection_;
};

template <typename Predicate>
void ResendJournal::free_slots(const Predicate& is_obsolete) {
  std::erase_if(used_slots_, [&](const UsedSlot& used) {
    if (!is_obsolete(used)) return false;
    used.record->first_number = 0;
    free_slots_.push_back(used.slot);
    return true;
  });
  order_stores();
}

bool ResendJournal::add_segment() {
  if (has_failed_) return false;
  const std::size_t index = segments_.size();
  const Result<std::shared_ptr<void>> mapping =
      map_journal_file(path_, (index + 1) * sizeof(Segment), /*takes_lock=*/index == 0);
  if (!mapping) {
    log_message(LogLevel::warning, "{}; a resend can repeat a write", mapping.error().message);
    has_failed_ = true;
    return false;
  }
  Segment& segment = *segments_.emplace_back(*mapping, static_cast<Segment*>(mapping->get()) + index);
  if (!segment.client) segment.client = {draw_random() | 1};
  for (Slot position = kSegmentSlotCount; position-- > 0;) {
    const auto slot = static_cast<Slot>(index * kSegmentSlotCount + position);
    if (segment.records[position].first_number == 0) {
      free_slots_.push_back(slot);
    } else {
      used_slots_.push_back({&segment.records[position], slot});
    }
  }
  return true;
}

void ResendJournal::open_file() {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path_, error);
  while (!error && segments_.size() < size / sizeof(Segment) && add_segment()) {
  }
  std::ranges::sort(used_slots_, {}, [](const UsedSlot& used) { return used.record->start_time; });
}

void ResendJournal::close_file() {
  if (!segments_.empty() && used_slots_.empty()) ::unlink(path_.c_str());
  segments_.clear();
  used_slots_.clear();
  free_slots_.clear();
  has_failed_ = false;
}

void ResendJournal::remove_expired_file(std::string path) {
  ResendJournal journal(std::move(path), /*is_for_address=*/true);
  journal.open_file();
  journal.free_slots([](const UsedSlot& used) { return used.record->is_expired(); });
  journal.close_file();
}

void ResendJournal::discard_records() {
  const std::lock_guard lock(mutex_);
  if (!path_.empty() && connections_.empty()) ::unlink(path_.c_str());
}

void ResendJournal::start_connection(ConnectionId connection, int descriptor) {
  const std::lock_guard lock(mutex_);
  if (connections_.empty() && !path_.empty()) open_file();
  const Instant now = get_time();
  connections_[connection] = {descriptor, now, now};
  std::ptrdiff_t ended_count = std::ranges::count(used_slots_, ConnectionId(), &UsedSlot::connection);
  free_slots([&](const UsedSlot& used) {
    return !used.connection && (ended_count-- > kMaxEndedRecordCount || (is_for_address_ && used.record->is_expired()));
  });
}

void ResendJournal::end_connection(ConnectionId connection) {
  const std::lock_guard lock(mutex_);
  for (UsedSlot& used : used_slots_)
    if (used.connection == connection) used.connection = {};
  connections_.erase(connection);
  if (connections_.empty()) close_file();
}

block::AttemptRange ResendJournal::get_attempts(const UsedSlot& used) const {
  return {segments_[used.slot / kSegmentSlotCount]->client, used.slot % kSegmentSlotCount, used.record->first_number};
}

// A Unix socket ends on both sides at once. Over TCP, the gateway can miss the end of an earlier connection.
void ResendJournal::find_precedents(ConnectionId connection, Entry& entry) const {
  const UsedSlot& own = *std::ranges::find(used_slots_, entry.slot, &UsedSlot::slot);
  const Record& record = *own.record;
  // An address can also have overwritten its record's range through another gateway.
  if (!record.is_overlapped && !(is_for_address_ && entry.repetition != Repetition::none)) return;
  const Instant start_time = connections_.at(connection).start_time;
  block::Precedents precedents;
  if (entry.repetition != Repetition::none) precedents.attempts.push_back(get_attempts(own));
  entry.doubtful_connections.clear();
  for (const UsedSlot& used : std::views::reverse(used_slots_)) {
    if (&used == &own || used.time >= start_time || !used.record->fingerprint.has_same_range(record.fingerprint))
      continue;
    if (used.connection && used.connection != connection) {
      if (!is_for_address_ || connections_.at(used.connection).proof_time > start_time) continue;
      entry.doubtful_connections.push_back(used.connection);
    }
    precedents.attempts.push_back(get_attempts(used));
    if (precedents.attempts.size() == block::Precedents::kMaxCount) break;
  }
  entry.precedents = precedents.attempts.empty() ? std::nullopt : std::optional(std::move(precedents));
}

std::optional<ResendJournal::Entry> ResendJournal::record_request(ConnectionId connection, const Request& request,
                                                                  bool may_be_resend) {
  if (path_.empty()) return std::nullopt;
  const Fingerprint fingerprint{request.offset, XXH3_64bits(request.payload.view().data(), request.payload.size()),
                                request.length, request.type};
  const std::lock_guard lock(mutex_);
  const auto find_match = [&] {
    return std::ranges::find_if(used_slots_, [&](const UsedSlot& used) {
      const Record& record = *used.record;
      return !used.connection && record.fingerprint == fingerprint && (may_be_resend || !record.is_overlapped) &&
             !(is_for_address_ && record.is_expired());
    });
  };
  Entry entry;
  auto own = find_match();
  if (own != used_slots_.end()) {
    own->connection = connection;
    entry.repetition = own->record->is_expired() ? Repetition::without_id : Repetition::possible;
  } else {
    // A client that has no more resends has finished with the earlier connections' writes of the range.
    if (!may_be_resend) {
      free_slots([&](const UsedSlot& used) {
        return !used.connection && used.record->fingerprint.overlaps_range(fingerprint);
      });
    }
    while (free_slots_.empty())
      if (!add_segment()) return std::nullopt;
    const Slot slot = free_slots_.back();
    free_slots_.pop_back();
    Segment& segment = *segments_[slot / kSegmentSlotCount];
    Record& record = segment.records[slot % kSegmentSlotCount];
    const std::uint64_t number = segment.last_first_number += block::ModificationId::kNumberCount;
    record = {
        .last_number = number, .fingerprint = fingerprint, .start_time = Scheduler::get_current().get_wall_time()};
    order_stores();
    record.first_number = number;
    own = used_slots_.insert(used_slots_.end(), {&record, slot, connection, get_time()});
  }
  for (const UsedSlot& used : used_slots_) {
    if (used.slot != own->slot && used.record->fingerprint.overlaps_range(fingerprint))
      used.record->is_overlapped = own->record->is_overlapped = true;
  }
  const block::AttemptRange attempts = get_attempts(*own);
  entry.slot = own->slot;
  entry.id = {{attempts.client, attempts.slot, attempts.first_number}, &own->record->last_number};
  if (may_be_resend) find_precedents(connection, entry);
  return entry;
}

bool ResendJournal::has_doubts(ConnectionId connection, const Entry& entry) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entry.doubtful_connections, [&](ConnectionId doubtful_connection) {
    const auto other = connections_.find(doubtful_connection);
    if (other == connections_.end()) return false;
    Instant& proof_time = other->second.proof_time;
    proof_time = std::max(proof_time, read_acknowledgement_time(other->second.descriptor));
    return proof_time <= connections_.at(connection).start_time;
  });
}

Task<> ResendJournal::resolve_doubts(ConnectionId connection, Entry& entry) {
  std::list<KeepaliveProbe> probes;
  for (const ConnectionId other : entry.doubtful_connections) probes.emplace_back(*this, other);
  const Instant deadline = get_time() + kProofTimeout;
  while (has_doubts(connection, entry) && get_time() < deadline) co_await sleep_for(kProofPollInterval);
  const std::lock_guard lock(mutex_);
  find_precedents(connection, entry);
}

void ResendJournal::end_record(Slot slot) {
  const std::lock_guard lock(mutex_);
  free_slots([&](const UsedSlot& used) { return used.slot == slot; });
}

}  // namespace fhv::nbd
