#include "volume/block/writers.h"

#include <algorithm>

#include "base/codec.h"
#include "base/try.h"

namespace fhv::block {
namespace {

constexpr std::string_view kWritersKey = "attachment_writers";

Result<std::vector<Writer>> decode_writers(const std::optional<Bytes>& value) {
  return value ? decode<std::vector<Writer>>(*value) : std::vector<Writer>();
}

Status store_writers(Transaction& transaction, const std::vector<Writer>& writers) {
  transaction.put_value(std::string(kWritersKey), encode(writers));
  return {};
}

// A fenced record is only a fence. A client that connects after it has a record of its own.
auto find_record(std::vector<Writer>& writers, const Writer& writer) {
  return std::ranges::find_if(writers, [&](const Writer& record) {
    return !record.is_fenced && record.id == writer.id && record.holder == writer.holder;
  });
}

}  // namespace

bool is_writers_key(std::string_view key) { return key == kWritersKey; }

Result<std::vector<Writer>> load_writers(Transaction& transaction) {
  return decode_writers(transaction.get_value(kWritersKey));
}

Result<std::vector<Writer>> load_writers(Store& store, VolumeId volume) {
  FHV_TRY_VALUE(return, value, store.get_value(volume, kWritersKey));
  return decode_writers(value);
}

Status record_writer(Transaction& transaction, Writer writer) {
  FHV_TRY_VALUE(return, writers, load_writers(transaction));
  const std::string& name = transaction.get_properties().name;
  for (const Writer& other : writers) {
    if (!writer.has_attached || !other.is_fenced || other.peer != writer.peer || other.holder != writer.holder)
      continue;
    if (other.is_process)
      return make_error(ErrorCode::fenced, "volume '{}' has fenced this client's process; restart the client", name);
    return make_error(
        ErrorCode::fenced,
        "volume '{0}' has fenced this client's address; once every client of the disk has stopped, run `fhv "
        "attachment reset {0}`",
        name);
  }
  auto record = find_record(writers, writer);
  const std::size_t reader_count = std::ranges::count_if(writers, &Writer::is_reader);
  // A further reader renews the record of another, which no close then removes.
  if (record == writers.end() && writer.is_reader && reader_count >= kMaxReaderCount)
    record = std::ranges::find_if(writers, &Writer::is_reader);
  if (record == writers.end()) {
    writer.first_sequence = transaction.get_sequence();
    record = writers.insert(record, std::move(writer));
  } else {
    record->states_export_id = writer.states_export_id;
    if (record->group != writer.group) record->group = is_bound(*record) ? writer.group : ConnectionGroupId{};
    record->has_attached |= writer.has_attached;
    record->is_holder_fenced = false;
  }
  if (!record->is_reader && writers.size() - reader_count > kMaxWriterCount) {
    return make_error(
        ErrorCode::fenced,
        "volume '{0}' has {1} writers that have not closed it, which is the limit; stop them, and run `fhv "
        "attachment reset {0}`",
        name, kMaxWriterCount);
  }
  record->sequence = transaction.get_sequence();
  return store_writers(transaction, writers);
}

Status remove_writer(Transaction& transaction, const Writer& writer) {
  FHV_TRY_VALUE(return, writers, load_writers(transaction));
  const auto record = find_record(writers, writer);
  if (record == writers.end() || record->sequence != writer.sequence) return {};
  writers.erase(record);
  return store_writers(transaction, writers);
}

Status exclude_writers(Transaction& transaction, const Attachment& previous, const Attachment& current) {
  FHV_TRY_VALUE(return, writers, load_writers(transaction));
  if (writers.empty()) return {};
  const auto is_fenced_holder = [&](const std::string& holder) {
    return std::ranges::count(current.fenced_holders, holder) != 0;
  };
  for (Writer& writer : writers) {
    // The fence of an address excludes all its clients, so one that has only read keeps an unfenced record.
    writer.is_fenced |= previous.holder.empty() && writer.holder.empty() && (writer.is_process || writer.has_attached);
    const bool was_holder = writer.holder == previous.holder || writer.holder == previous.second_holder;
    writer.is_holder_fenced |= was_holder && !writer.is_fenced && is_fenced_holder(writer.holder);
  }
  std::erase_if(writers, [&](const Writer& writer) {
    return writer.is_holder_fenced && (writer.is_process || !is_fenced_holder(writer.holder));
  });
  return store_writers(transaction, writers);
}

Status reset_writers(Transaction& transaction) {
  FHV_TRY_VALUE(return, writers, load_writers(transaction));
  std::erase_if(writers, [](const Writer& writer) { return !writer.is_process; });
  if (writers.size() > kMaxResetProcessCount) writers.erase(writers.begin(), writers.end() - kMaxResetProcessCount);
  for (Writer& writer : writers) writer.is_fenced = true;
  return store_writers(transaction, writers);
}

Status check_writers_closed(const Attachment& attachment, const std::vector<Writer>& writers,
                            const std::string& volume_name) {
  if (!attachment.are_writers_recorded) {
    return make_error(ErrorCode::busy,
                      "an NBD client used volume '{0}' under a release before 0.4, which recorded no close, and may "
                      "reconnect; once every client has stopped, run `fhv attachment reset {0}`",
                      volume_name);
  }
  const auto writer = std::ranges::find_if(writers, prevents_restore);
  if (writer == writers.end()) return {};
  return make_error(ErrorCode::busy,
                    "an NBD client{1} has not closed volume '{0}', and can reconnect; once it has stopped, run `fhv "
                    "attachment reset {0}`",
                    volume_name, writer->holder.empty() ? "" : fmt::format(" of holder '{}'", writer->holder));
}

}  // namespace fhv::block
