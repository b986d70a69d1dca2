#include "volume/block/snapshot_names.h"

#include "base/codec.h"
#include "base/try.h"
#include "volume/block/writers.h"
#include "volume/snapshot/path.h"

namespace fhv::block {
namespace {

constexpr std::size_t kMaxExaminedCount = 16;

// The value is the sequence of the latest deletion.
std::string make_reservation_key(std::string_view name) { return fmt::format("attachment_snapshot/{}", name); }

// Returns the sequence from which on a deletion's reservation still holds.
Result<Sequence> find_oldest_reader(Transaction& transaction) {
  FHV_TRY_VALUE(return, records, load_writers(transaction));
  Sequence sequence = kHead;
  for (const Writer& record : records) {
    if (record.is_reader) sequence = std::min(sequence, record.first_sequence);
  }
  return sequence;
}

}  // namespace

Status reserve_snapshot_name(Transaction& transaction, const std::string& name) {
  FHV_TRY_VALUE(return, oldest_reader, find_oldest_reader(transaction));
  for (const KeyValue& row :
       transaction.scan_keys(make_reservation_key(""), make_reservation_key("\x7f"), kMaxExaminedCount)) {
    FHV_TRY_VALUE(return, deletion, decode<Sequence>(row.value));
    if (deletion < oldest_reader) transaction.delete_key(row.key);
  }
  if (oldest_reader != kHead) transaction.put_value(make_reservation_key(name), encode(transaction.get_sequence()));
  return {};
}

Status check_snapshot_name_unreserved(Transaction& transaction, const std::string& name) {
  FHV_TRY(return, snapshot::validate_snapshot_name(name));
  const std::optional<Bytes> value = transaction.get_value(make_reservation_key(name));
  if (!value) return {};
  FHV_TRY_VALUE(return, deletion, decode<Sequence>(*value));
  FHV_TRY_VALUE(return, oldest_reader, find_oldest_reader(transaction));
  if (deletion < oldest_reader) return {};
  return make_error(ErrorCode::fenced, "a client may not have closed an earlier snapshot '{}@{}', and could reconnect",
                    transaction.get_properties().name, name);
}

}  // namespace fhv::block
