#include "store/payload_stream.h"

#include "base/try.h"
#include "store/packed_changes.h"

namespace fhv {
namespace {

class MemoryReader final : public PayloadReader {
 public:
  explicit MemoryReader(Bytes bytes) : bytes_(std::move(bytes)) {}
  std::uint64_t get_size() const override { return bytes_.size(); }
  bool read_bytes(std::uint64_t offset, std::span<char> output) const override {
    std::copy_n(bytes_.data() + offset, output.size(), output.data());
    return true;
  }

 private:
  Bytes bytes_;
};

struct MemoryWriter final : PayloadWriter {
  Status write_record(std::uint64_t offset, const Bytes& data, std::uint64_t checksum) override {
    records[offset] = data;
    return verify_payload_checksum(checksum, compute_payload_checksum({&data, 1}));
  }
  std::map<std::uint64_t, Bytes> records;
};

class BufferedPayload final : public IncomingPayload {
 public:
  BufferedPayload(Store& store, VolumeId volume, IoClass io_class)
      : store_(store), volume_(volume), io_class_(io_class) {}

  std::shared_ptr<PayloadWriter> get_writer() override { return writer_; }
  Task<Status> merge_changes(ChangeBatch batch) override {
    PackedChanges changes{std::move(batch)};
    for (auto& [offset, data] : writer_->records) changes.payload.push_back(std::move(data));
    changes.payload_checksum = compute_payload_checksum(changes.payload);
    return store_.merge_packed_changes(volume_, std::move(changes), io_class_);
  }

 private:
  Store& store_;
  VolumeId volume_;
  IoClass io_class_;
  std::shared_ptr<MemoryWriter> writer_ = std::make_shared<MemoryWriter>();
};

}  // namespace

StreamedChanges stream_changes(ChangeBatch batch, const ExtentFilter& filter) {
  ByteChain parts;
  for (Change& change : batch.changes) {
    if (change.operation.type != Operation::Type::write_extent) continue;
    Bytes data = std::exchange(change.operation.data, {});
    change.operation.length = data.size();
    if (!filter || filter(change)) parts.push_back(std::move(data));
  }
  return {std::move(batch), std::make_shared<MemoryReader>(Bytes::concatenate(parts))};
}

std::unique_ptr<IncomingPayload> create_buffered_payload(Store& store, VolumeId volume, IoClass io_class) {
  return std::make_unique<BufferedPayload>(store, volume, io_class);
}

}  // namespace fhv
