#pragma once

#include "store/index_schema.h"
#include "store/log_record.h"
#include "store/write_buffer.h"

namespace fhv::store {

// The index entries of keys that are new to the copy `copy`.
struct KeyRun {
  CopyId copy = 0;
  std::string start;  // The keys are in [start, end).
  std::string end;
  std::uint64_t key_bytes = 0;
  Sequence highest_stamp{};
  std::unique_ptr<WriteBuffer> entries;
};

// A merge is logged and applied in steps, which bounds the delay of other requests and their syncs.
struct MergeStep {
  LogRecord record;  // A MergeRecord.
  // prepare_merge_step sets these.
  ByteChain encoded_record;
  std::optional<KeyRun> keys;  // Present if the changes only put keys, in ascending order.

  std::span<const Change> get_changes() const { return std::get<MergeRecord>(record).changes; }
};

// The extent data of `changes` is contiguous from `data_position` on.
std::vector<MergeStep> split_merge(VolumeId volume, std::vector<Change> changes, Position data_position);
// True if the work per key is worth the handoff to a worker and back.
bool has_many_keys(std::span<const Change> changes);
// Does the work per key that needs no state of the store, on any thread. `copy` is the head's id.
void prepare_merge_step(MergeStep& step, CopyId copy);

}  // namespace fhv::store
