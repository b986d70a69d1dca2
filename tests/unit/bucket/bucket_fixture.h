#pragma once

#include <gtest/gtest.h>

#include "support/manual_scheduler.h"
#include "support/memory_bucket.h"
#include "volume/bucket/records.h"

namespace fhv::bucket {

inline constexpr std::uint64_t kQuota = 16 * kMiB;

inline Bytes make_data(std::size_t size, char value) { return Bytes::copy_from(std::string(size, value)); }

class BucketTest : public testing::Test {
 protected:
  template <typename Operation>
  auto execute(Operation operation, Bytes data = {}, std::optional<KeyId> key = std::nullopt) {
    return scheduler_.run_task(execute_operation(bucket_, std::move(operation), std::move(data), key));
  }
  template <typename Operation>
  Outcome get_outcome(Operation operation, Bytes data = {}, std::optional<KeyId> key = std::nullopt) {
    return execute(std::move(operation), std::move(data), key).value().outcome;
  }
  template <typename Operation>
  auto execute_ok(Operation operation, Bytes data = {}) {
    auto result = execute(std::move(operation), std::move(data)).value();
    EXPECT_EQ(result.outcome, Outcome::ok);
    return result;
  }

  BlobId stage_blob(std::size_t size, char value, BlobId upload = 0) {
    const BlobId blob = execute_ok(StageBlob{"key", size, upload}).reply.blob;
    for (std::size_t offset = 0; offset < size; offset += kChunkSize) {
      execute_ok(WriteChunk{blob, offset}, make_data(std::min(kChunkSize, size - offset), value));
    }
    return blob;
  }
  void put_part(BlobId upload, std::uint32_t number, std::size_t size, char value) {
    execute_ok(PutPart{"key", upload, stage_blob(size, value, upload), number});
  }
  std::string read_object(GetObject command) {
    const auto object = execute_ok(std::move(command));
    std::string content(object.data.view());
    for (const Segment& segment : object.reply.remainder) {
      content += execute_ok(ReadChunk{object.reply.info.blob, segment}).data.view();
    }
    return content;
  }
  void reclaim_after(std::uint64_t delay_ms) {
    scheduler_.advance_time(std::chrono::milliseconds(delay_ms));
    while (execute_ok(ReclaimSpace{}).reclaim_delay_ms == 0) {
    }
  }
  void expect_empty() {
    EXPECT_EQ(execute_ok(GetBucket{}).reply.used_bytes, 0U);
    // Only the StateRecord may remain.
    std::uint64_t state_size = 0;
    for (const KeyValue& row : bucket_.list_rows(make_key(Table::state), get_prefix_end(make_key(Table::state))))
      state_size += row.key.size() + row.value.size();
    EXPECT_EQ(bucket_.get_allocated_bytes(), state_size);
  }

  ManualScheduler scheduler_;
  MemoryBucket bucket_{kQuota};
};

}  // namespace fhv::bucket
