#pragma once

// The name index lists the name of every volume on a few nodes, its registrars, so that a majority of those proves the
// absence of a name however many other nodes are unresponsive (R24). A scan can rebuild it.

#include "ownership/configuration.h"
#include "protocol/methods.h"

namespace fhv {

// Orders the rebuilds of the index, as a ballot does. 0 is none.
using NameEpoch = std::uint64_t;

// A state only advances.
enum class NameState : std::uint8_t {
  claimed,  // The volume may or may not exist.
  active,   // Set only for a tenant's bucket, like `deleting`.
  deleting,
  deleted,
};

struct NameEntry {
  static constexpr std::uint64_t kReservationTime = UINT64_MAX;
  VolumeId volume;
  std::string name;
  std::string tenant;  // Empty unless the volume is a bucket.
  std::uint64_t created_unix_ms = 0;
  NameState state = NameState::claimed;
  bool requires_activation = false;  // The bucket is neither acknowledged nor used while its entry is `claimed`.
  // `volume` is then the id of no volume. The entry keeps the name from reuse until it is `deleted`. A program before
  // version 0.4 takes it for a lost volume, and would drop an appended field.
  bool is_reservation() const { return created_unix_ms == kReservationTime; }
  bool operator==(const NameEntry&) const = default;
};

struct NameRoster {
  NameEpoch epoch = 0;
  std::vector<Member> registrars;  // Sorted by name, in the boots in which they received the entries.
};

// What every node stores about the index.
struct NameIndexRecord {
  NameEpoch promise = 0;  // It refuses the claims and the requests of lower epochs.
  NameRoster chosen;
  std::vector<NameRoster> proposals;  // Those above `chosen`. Any of them may be chosen too.
  BootId rebuild_boot;                // The last boot in which this node took part in a rebuild that finished.
};

struct NameIndexReply {
  Member node;
  NameIndexRecord record;
  bool is_granted = false;  // Otherwise the request had no effect on the entries, and `record` shows why.
  std::vector<NameEntry> entries;
  std::uint64_t digest = 0;     // Of the entries that a `read` selects.
  bool includes_pages = false;  // False up to version 0.3.0, which ignores the pages of a QueryNamesRequest.
  bool is_rolled_back = false;  // Its disk has lost synced writes since record.rebuild_boot (R28).
};

// Stores `updates` durably, and returns the entries with one of `names` or with `tenant`, other than the updated ones.
// Granted by a registrar of `roster` that has promised no higher epoch. Any node adopts `roster`, which must be chosen,
// from an administrator. A tenant's credential may only ask for its own names.
struct QueryNamesRequest {
  static constexpr Method kMethod = Method::query_names;
  using Reply = NameIndexReply;
  NameRoster roster;
  std::vector<std::string> names;
  std::string tenant;
  std::vector<NameEntry> updates;
  std::uint32_t first_page = 0;  // Every entry of these pages is returned too.
  std::uint32_t end_page = 0;
  bool includes_reservations = false;  // Otherwise query_names omits them. Registrars ignore it.
};

// The entries are stored in pages, by the high bits of their ids.
inline constexpr int kNamePageBits = 12;
inline constexpr std::uint32_t kNamePageCount = 1U << kNamePageBits;
inline std::uint32_t get_name_page(VolumeId id) { return static_cast<std::uint32_t>(id.value >> (64 - kNamePageBits)); }

enum class RebuildStep : std::uint8_t {
  promise,
  read,     // Returns the entries of the pages, unless they have `known_digest`.
  load,     // Replaces them with `entries`.
  propose,  // Adds `roster` to the proposals.
};

// Each step first promises roster.epoch, and is granted unless a higher one is promised. The reply is durable.
struct RebuildNamesRequest {
  static constexpr Method kMethod = Method::rebuild_names;
  using Reply = NameIndexReply;
  RebuildStep step = RebuildStep::promise;
  NameRoster roster;
  std::uint32_t first_page = 0;
  std::uint32_t end_page = 0;
  std::optional<std::uint64_t> known_digest;
  std::vector<NameEntry> entries;  // Sorted by id.
};

}  // namespace fhv
