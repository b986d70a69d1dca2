#include "volume/snapshot/readers.h"

#include "volume/snapshot/executor.h"

namespace fhv::snapshot {
namespace {

constexpr std::size_t kMaxRemovalCount = 16'384;

std::string make_reader_prefix(CutNumber cut) { return make_key(KeyType::reader, fmt::format("{:016x}", cut)); }

std::string make_reader_key(const Reader& reader) {
  return fmt::format("{}{:016x}", make_reader_prefix(reader.cut), reader.lease.value);
}

}  // namespace

Result<EmptyReply> run_command(Transaction& transaction, const RecordReaders& command) {
  for (const auto& [reader, is_open] : command.changes) {
    if (!is_open) {
      transaction.delete_key(make_reader_key(reader));
    } else if (reader.cut == 0 || transaction.get_value(make_cut_key(reader.cut))) {
      transaction.put_value(make_reader_key(reader), encode(reader));
    }
  }
  return EmptyReply{};
}

void remove_readers(Transaction& transaction, CutNumber cut) {
  const std::string prefix = make_reader_prefix(cut);
  for (const KeyValue& row : transaction.scan_keys(prefix, prefix + '\xff', kMaxRemovalCount))
    transaction.delete_key(row.key);
}

Result<bool> is_reader_change_needed(Store& store, VolumeId volume, const ReaderChange& change) {
  FHV_TRY_VALUE(return, record, store.get_value(volume, make_reader_key(change.reader)));
  if (record.has_value() == change.is_open) return false;
  if (!change.is_open || change.reader.cut == 0) return true;
  FHV_TRY_VALUE(return, sequence, find_cut_sequence(store, volume, change.reader.cut));
  return sequence.has_value();
}

Result<std::vector<Reader>> list_readers(Store& store, VolumeId volume, CutNumber cut, std::size_t max_count) {
  const std::string prefix = make_reader_prefix(cut);
  FHV_TRY_VALUE(return, rows, store.scan_keys(volume, prefix, prefix + '\xff', max_count));
  std::vector<Reader> readers;
  for (const KeyValue& row : rows) {
    FHV_TRY_VALUE(return, reader, decode<Reader>(row.value));
    readers.push_back(std::move(reader));
  }
  return readers;
}

}  // namespace fhv::snapshot
