#pragma once

// Imports need an EventLoop, and must not be cancelled. One that fails, or whose process ends, takes no effect.

#include "backup/input.h"
#include "fleet/volumes.h"
#include "volume/snapshot/commands.h"

namespace fhv::backup {

// Applies a tenant's rules to one import. A failure refuses it.
class ImportAdmission {
 public:
  virtual ~ImportAdmission() = default;

  // Precedes the other calls. The import applies what this leaves in `header`.
  virtual Task<Status> admit_header(StreamHeader& header, VolumeSpec spec) = 0;
  // Precedes any change. `properties` are those that the volume will have, and a new one gets what this sets in them.
  // `current_size` is absent for a new volume.
  virtual Task<Status> admit_volume(VolumeProperties& properties, std::optional<std::uint64_t> current_size) = 0;
  // Follows the claim of a disk or a tree, or a disk's growth, from which on a scan finds the admitted size.
  virtual Task<> confirm_size() = 0;
  // Precedes the commit. `added_bytes` is the data that a disk or a tree gets, or the growth of a bucket's used bytes.
  virtual Task<Status> admit_content(std::uint64_t added_bytes) = 0;
};

struct ImportOptions {
  std::string initiator;
  // Lets an increment remove a bucket's versions that have a legal hold, or a retention in governance mode.
  bool bypasses_governance = false;
  ImportAdmission* admission = nullptr;  // Null admits everything.
  // Unless empty, it runs once no other import can change or create the volume, and before this one writes. A failure
  // ends the import.
  std::function<Task<Status>()> lock_observer;

  Task<Status> confirm_lock() const {
    if (!lock_observer) co_return Status();
    co_return co_await lock_observer();
  }
  Task<Status> admit_content(std::uint64_t added_bytes) const {
    if (admission == nullptr) co_return Status();
    co_return co_await admission->admit_content(added_bytes);
  }
};

// Creates the volume `spec` from a full stream, together with the stream's snapshot. The size and the limits come from
// `header`, as do the tenant and the shard size unless `spec` has them.
Task<Status> import_new_volume(Transport& transport, StreamInput& input, const StreamHeader& header, VolumeSpec spec,
                               ImportOptions options);

// Applies an incremental stream to volume `name`, and adds the stream's snapshot. Fails with `wrong_state` unless the
// volume has the base snapshot and the same content as that, and with `busy` if a client has it open.
Task<Status> import_increment(Transport& transport, StreamInput& input, const StreamHeader& header, std::string name,
                              ImportOptions options);

// Reads the header from `input`, calls one of the above, and yields the header.
Task<Result<StreamHeader>> import_stream(Transport& transport, StreamInput& input, VolumeSpec spec,
                                         ImportOptions options);

// import_stream, or a function that calls it.
using StreamImporter = Task<Result<StreamHeader>> (*)(Transport&, StreamInput&, VolumeSpec, ImportOptions);

// Without `cut` and `shard_count`.
inline snapshot::SnapshotInfo make_snapshot_info(const StreamHeader& header) {
  return {.name = header.snapshot.name,
          .id = {header.snapshot.id},
          .size_bytes = header.size_bytes,
          .created_unix_ms = header.created_unix_ms};
}

}  // namespace fhv::backup
