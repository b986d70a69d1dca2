#pragma once

// The extent data of a batch of changes, which a transfer handles in records, off the event loops. One thread takes a
// record through every pass at its end, while it is in the processor's cache. See
// journal/decisions/transfer-streams.md.

#include <span>

#include "store/store.h"

namespace fhv {

// Thread-safe. It may outlive its store, and keeps no space from being reclaimed.
class PayloadReader {
 public:
  virtual ~PayloadReader() = default;
  virtual std::uint64_t get_size() const = 0;
  // The larger of that size and the memory that the reader holds.
  virtual std::uint64_t get_memory_size() const { return get_size(); }
  // Fills `output` without waiting for a disk. Returns false if the bytes are damaged or have been reclaimed since;
  // Store::read_packed_changes then tells which. Precondition: offset + output.size() <= get_size().
  [[nodiscard]] virtual bool read_bytes(std::uint64_t offset, std::span<char> output) const = 0;
};

struct StreamedChanges {
  ChangeBatch batch;  // Each write_extent has `length` instead of `data`.
  std::shared_ptr<const PayloadReader> payload;
};

// Reads from memory.
StreamedChanges stream_changes(ChangeBatch batch, const ExtentFilter& filter = {});

// For one thread at a time. It may outlive its store.
class PayloadWriter {
 public:
  // Of each record's offset.
  static constexpr std::uint64_t kAlignment = 4064;

  virtual ~PayloadWriter() = default;
  // Records may come in any order, and must not overlap. Fails with `io_error` unless `checksum` is the
  // compute_payload_checksum of the stored bytes, with `no_space`, and with `busy` after its IncomingPayload has ended.
  virtual Status write_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum) = 0;
};

// For the store's event loop. Unless it is merged, its destruction turns what was written into garbage.
class IncomingPayload {
 public:
  virtual ~IncomingPayload() = default;
  virtual std::shared_ptr<PayloadWriter> get_writer() = 0;
  // As Store::merge_packed_changes, but it can also fail with `no_space`. Precondition: it is called once, after the
  // last write_record has returned.
  virtual Task<Status> merge_changes(ChangeBatch batch) = 0;
};

// Collects the records in memory, and passes them to Store::merge_packed_changes.
std::unique_ptr<IncomingPayload> create_buffered_payload(Store& store, VolumeId volume, IoClass io_class);

}  // namespace fhv
