#include "volume/bucket/deletion_check.h"

#include "base/codec.h"
#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {
namespace {

bool has_rows(Transaction& transaction, Table table) {
  return !transaction.scan_keys(make_key(table), get_prefix_end(make_key(table)), 1).empty();
}

// DeleteBucket has found no object, and every later request fails.
Result<bool> is_bucket_closed(Transaction& transaction) {
  const std::optional<Bytes> value = transaction.get_value(make_key(Table::state));
  if (!value) return false;
  FHV_TRY_VALUE(return, state, decode<StateRecord>(*value));
  return state.is_closed;
}

Result<bool> has_unrevoked_key(Transaction& transaction) {
  for (std::string start = make_key(Table::keys);;) {
    const std::vector<KeyValue> rows =
        transaction.scan_keys(start, get_prefix_end(make_key(Table::keys)), kMaxPageSize);
    if (rows.empty()) return false;
    for (const KeyValue& row : rows) {
      FHV_TRY_VALUE(return, record, decode<KeyRecord>(row.value));
      if (record.entry.state != KeyState::revoked) return true;
    }
    start = rows.back().key + '\0';
  }
}

}  // namespace

Status check_no_accessible_objects(Transaction& transaction) {
  const VolumeProperties& properties = transaction.get_properties();
  FHV_TRY_VALUE(return, is_closed, is_bucket_closed(transaction));
  if (is_closed) return {};
  // The root does not know whether its range shards are empty.
  if (!has_range_shards(properties) && !has_rows(transaction, Table::objects) &&
      !has_rows(transaction, Table::uploads) && !has_rows(transaction, Table::versions))
    return {};
  if (!properties.tenant.empty()) {
    return make_error(ErrorCode::busy, "tenant '{}' may use objects in bucket '{}'; delete the bucket through S3",
                      properties.tenant, properties.name);
  }
  if (has_rows(transaction, Table::settings)) {
    return make_error(ErrorCode::busy,
                      "the settings of bucket '{}' may publish or lock its objects; delete it through S3",
                      properties.name);
  }
  FHV_TRY_VALUE(return, has_key, has_unrevoked_key(transaction));
  if (!has_key) return {};
  return make_error(ErrorCode::busy, "a client with an access key may use objects in bucket '{}'; revoke its keys",
                    properties.name);
}

}  // namespace fhv::bucket
