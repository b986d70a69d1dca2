#pragma once

#include "store/catalog.h"
#include "store/streams.h"

namespace fhv::store {

// The parts of an open store that its background tasks use.
struct Components {
  Database& database;
  ContentIndex& index;
  Catalog& catalog;
  SegmentFiles& files;
  Streams& streams;
  Worker& worker;
};

// Appends `record` and the extent data of an AppendRecord to the log. Returns the position of that data.
inline Position write_record(StreamWriter& log, const LogRecord& record, std::span<const Bytes> data = {}) {
  const ByteChain encoded = encode_chain(record);
  log.append(view_object(RecordHeader{.encoded_size = static_cast<std::uint32_t>(get_total_size(encoded))}));
  for (const Bytes& part : encoded) log.append(part.view());
  const Position position = log.get_end();
  for (const Bytes& part : data) log.append(part.view());
  return position;
}

}  // namespace fhv::store
