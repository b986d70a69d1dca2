#pragma once

// One byte of a file tree, with writes, punches, a snapshot, restores, offloads, sweeps, failovers of the root, a
// reader, and a second copy that leaves and returns (R29, R30). The root and the data shard are each one linearizable
// volume, which the other models show. `generations` bounds nothing here; `offload` is the number of mutations.

#include "basic_protocol.h"

namespace fhv::model {

inline constexpr int kMaxBlobCount = 3;

struct ByteVersion {
  std::uint8_t stamp;                // 0 is no version.
  std::uint8_t value;                // 0 in a tombstone and in a remote version.
  std::uint8_t blob, offload_stamp;  // 0 unless it is remote.
  bool operator==(const ByteVersion&) const = default;
};

struct ByteCopy {
  ByteVersion head, layer;
  std::uint8_t snapshot;  // Its sequence, or 0.
};

struct ByteMutation {
  enum class Type : std::uint8_t { none, store, offload, create_snapshot, delete_snapshot };
  Type type;
  ByteVersion version;
  std::uint8_t written_value;  // What a read returns after a `store`.
  std::uint8_t renews_tombstone;
};

struct OffloadState {
  enum class Follower : std::uint8_t { away, has_gap, complete };

  ByteCopy root, follower;
  std::uint8_t sequence;  // The committed one.
  ByteMutation tail;
  std::uint8_t expected_head_value, expected_snapshot_value;
  Follower follower_state;
  std::uint8_t gap_after, gap_through;

  std::array<std::uint8_t, kMaxBlobCount + 1> blob_values;  // 0 once it is freed.
  std::uint8_t blob_count;
  ByteVersion offloaded;  // What the owner has read. It gets a blob with the append.
  // Sets of blobs.
  std::uint8_t sweep_candidates, pending_frees, deposed_owner_marks;
  std::uint8_t has_deposed_owner;
  std::uint8_t reader_blob, reader_expected_value;
  Violation violation;
};

class OffloadProtocol : public BasicProtocol<OffloadState> {
 public:
  using BasicProtocol::BasicProtocol;
  OffloadState make_initial_state() const { return {}; }

 private:
  void add_transitions() override;
  void expand_tenant();
  void expand_commit();
  void expand_offload();
  void expand_sweep();
  void expand_follower();
  void expand_tombstone_expiry();
  void expand_reader();
};

}  // namespace fhv::model
