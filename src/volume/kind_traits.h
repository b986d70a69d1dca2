#pragma once

// What the replication of a volume must know about its kind, besides footprint.h and request_class.h.

#include "volume/transaction.h"

namespace fhv {

// Whether a mutation is subject to the free space of the volume's copies.
enum class SpaceClass : std::uint8_t {
  checked,
  exempt,  // It may use what remains of the reserve. Such mutations are few and small.
};

// What the space check counts of a put.
enum class RecordCharge : std::uint8_t {
  full,
  growth,         // Only what it adds to the head's record.
  creation_only,  // Nothing if the record exists. The kind limits how far it grows.
  none,           // The kind limits the total size of such records.
};

struct KindTraits {
  CommandExecutor execute_command = nullptr;
  // False for the result of an unordered request that a repeat must compute again, instead of finding it stored.
  bool (*is_result_stored)(const Bytes& result) = [](const Bytes&) { return true; };
  // `operations` are those of one mutation to `volume`, which has not been applied to `store`.
  Result<SpaceClass> (*classify_space)(Store& store, VolumeId volume, const std::vector<Operation>& operations) =
      [](Store&, VolumeId, const std::vector<Operation>&) -> Result<SpaceClass> { return SpaceClass::checked; };
  RecordCharge (*get_record_charge)(std::string_view key) = [](std::string_view) { return RecordCharge::full; };
  // How many more bytes of keys than usual a mutation may add on a full node.
  std::uint64_t extra_key_allowance = 0;
  bool (*has_remote_extents)(const VolumeProperties& properties) = [](const VolumeProperties&) { return false; };
  // Its deadlines use the VolumeClock, which must therefore be stored while the volume is idle too.
  bool has_deadlines = false;
  // Stored results count against its quota, so expired ones must be removed while the volume is idle too.
  bool charges_stored_results = false;
  // Users' dates are compared with its VolumeClock. It corrects a fast start of that clock, but not a slow one (R39).
  bool has_dated_deadlines = false;
};

const KindTraits& get_kind_traits(VolumeKind kind);

}  // namespace fhv
