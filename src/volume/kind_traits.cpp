#include "volume/kind_traits.h"

#include "base/try.h"
#include "volume/block/commands.h"
#include "volume/bucket/records.h"
#include "volume/file/client_records.h"
#include "volume/file/data_shard.h"
#include "volume/file/export_rules.h"

namespace fhv {
namespace {

// A tree on a full node must be mountable, and must count as exported afterwards.
Result<SpaceClass> classify_tree_space(Store& store, VolumeId volume, const std::vector<Operation>& operations) {
  const std::string key = file::make_export_rules_key();
  if (std::ranges::count(operations, key, &Operation::key) == 0) return SpaceClass::checked;
  FHV_TRY_VALUE(return, rules, store.get_value(volume, key));
  return rules ? SpaceClass::checked : SpaceClass::exempt;
}

// Only an operator issues access keys, so they are few. They use what tenants' deletions leave of the reserve.
// So do the changes of a range, which can then leave a full node. One that receives keys checks the space itself.
Result<SpaceClass> classify_bucket_space(Store&, VolumeId, const std::vector<Operation>& operations) {
  const bool changes_access_key_or_range = std::ranges::any_of(operations, [](const Operation& operation) {
    return operation.key.starts_with(std::to_underlying(bucket::Table::keys)) ||
           operation.key.starts_with(std::to_underlying(bucket::Table::range));
  });
  return changes_access_key_or_range ? SpaceClass::exempt : SpaceClass::checked;
}

constexpr KindTraits kDiskTraits{
    .execute_command = execute_block_command,
    // A writer attaches before it can overwrite or trim, which stores the attachment, and again as the request's
    // result.
    .extra_key_allowance = 2 * block::kMaxAttachmentSize,
};

constexpr KindTraits kTreeTraits{
    .execute_command = execute_file_command,
    // A client that may not write must not use the tree's space for stored results either.
    .is_result_stored = [](const Bytes& result) { return !file::is_export_refusal(result); },
    .classify_space = classify_tree_space,
    .get_record_charge = file::get_record_charge,
    .has_remote_extents = file::has_data_shards,
    .has_deadlines = true,
    .charges_stored_results = true,
};

constexpr KindTraits kBucketTraits{
    .execute_command = execute_bucket_command,
    .classify_space = classify_bucket_space,
    .has_deadlines = true,
    .has_dated_deadlines = true,
};

}  // namespace

const KindTraits& get_kind_traits(VolumeKind kind) {
  if (kind == VolumeKind::block) return kDiskTraits;
  return kind == VolumeKind::file ? kTreeTraits : kBucketTraits;
}

}  // namespace fhv
