#include "volume/bucket/deletion_check.h"

#include <fmt/chrono.h>

#include "base/codec.h"
#include "base/try.h"
#include "ownership/shards.h"
#include "volume/bucket/versions.h"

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
  if (has_range_shards(properties) && transaction.get_loss_generation() != 0) {
    return make_error(ErrorCode::busy,
                      "the accepted loss of bucket '{}' can include its object lock; delete it through S3, or with "
                      "--force, which searches its ranges for compliance locks",
                      properties.name);
  }
  FHV_TRY_VALUE(return, has_key, has_unrevoked_key(transaction));
  if (!has_key) return {};
  return make_error(ErrorCode::busy, "a client with an access key may use objects in bucket '{}'; revoke its keys",
                    properties.name);
}

Status check_no_compliance_locks(Transaction& transaction, bool is_searched) {
  const Bytes no_data;
  Bucket bucket(transaction, no_data);
  if (bucket.get_state().is_closed || bucket.get_range().is_deleted) return {};
  FindComplianceLock command{.sender_unix_ms = UINT64_MAX};
  const FindComplianceLock::Reply found = handle_command(bucket, command).value();
  if (bucket.get_error()) return std::unexpected(*bucket.get_error());
  const VolumeProperties& properties = transaction.get_properties();
  // The range shards of a root that is not closed can still take locked versions.
  const bool is_unknown =
      found.has_object_lock &&
      (has_range_shards(properties) ||
       (!is_searched && (has_rows(transaction, Table::objects) || has_rows(transaction, Table::versions))));
  if (found.until_unix_ms == 0 && !is_unknown) return {};
  return make_compliance_error(properties.name, found.until_unix_ms);
}

std::unexpected<Error> make_unchecked_deletion_error(std::string_view bucket_name) {
  return make_error(
      ErrorCode::busy,
      "bucket '{}' may have versions that are locked in compliance mode; delete it with release 0.6, which "
      "searches for them",
      bucket_name);
}

std::unexpected<Error> make_compliance_error(std::string_view bucket_name, std::uint64_t until_unix_ms) {
  constexpr std::uint64_t kMaxFormattedSeconds = 253'402'300'799;  // The end of the year 9999.
  const auto seconds = static_cast<std::time_t>(std::min(until_unix_ms / 1000, kMaxFormattedSeconds));
  const std::string cause =
      until_unix_ms != 0
          ? fmt::format("has a version that is locked in compliance mode until {:%FT%T}Z", fmt::gmtime(seconds))
          : "has object lock, and its versions cannot be searched for compliance locks unless all its shards serve "
            "and release 0.6 runs on their owners and here";
  return make_error(ErrorCode::busy, "bucket '{}' {}; only an operator's --ignore-compliance-locks deletes it now",
                    bucket_name, cause);
}

}  // namespace fhv::bucket
