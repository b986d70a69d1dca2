#pragma once

#include "client/bucket_client.h"
#include "replication/owner_transaction.h"
#include "support/memory_store.h"

namespace fhv {

// An unreplicated bucket that runs the production executor and transaction on a MemoryStore.
class MemoryBucket final : public VolumeClient {
 public:
  explicit MemoryBucket(std::uint64_t quota = 0)
      : configuration_{.volume = {1}, .generation = 1, .properties = {"bucket", VolumeKind::bucket, quota}} {}

  Task<Result<IoReply>> execute(IoCall call) override {
    const PendingKeys no_pending_keys;
    OwnerTransaction transaction(store_, configuration_, call.is_mutation ? &no_pending_keys : nullptr, free_bytes,
                                 &clock_);
    Result<Bytes> result = execute_bucket_command(transaction, call.command, call.data);
    // The executor must keep every command within the transaction's limits.
    FHV_CHECK(!transaction.get_error());
    if (!result) co_return std::unexpected(std::move(result.error()));
    IoReply reply{std::move(*result)};
    for (const ExtentRange& range : transaction.get_attached_extents()) {
      reply.data.push_back(*co_await store_.read_extent(configuration_.volume, range));
    }
    if (call.is_mutation) {
      const Mutation mutation{transaction.get_sequence(), transaction.take_operations()};
      max_operation_count = std::max(max_operation_count, mutation.operations.size());
      store_.append(configuration_.volume, mutation);
      store_.apply(configuration_.volume, mutation.sequence);
      co_await store_.sync();
    }
    co_return reply;
  }
  Task<Status> wait_until_attached(Duration) override { co_return Status(); }
  const Configuration& get_configuration() const override { return configuration_; }
  Configuration& edit_configuration() { return configuration_; }

  std::uint64_t get_allocated_bytes() { return store_.get_copy(configuration_.volume).allocated_bytes; }

  std::vector<KeyValue> list_rows(const std::string& start, const std::string& end) {
    return store_.scan_keys(configuration_.volume, start, end, SIZE_MAX).value();
  }
  // Bypasses the executor.
  void apply_operation(Operation operation) {
    const Sequence sequence = store_.get_copy(configuration_.volume).applied + 1;
    store_.append(configuration_.volume, {sequence, {std::move(operation)}});
    store_.apply(configuration_.volume, sequence);
  }

  std::size_t max_operation_count = 0;  // Of any one mutation.
  std::uint64_t free_bytes = kTiB;

 private:
  Configuration configuration_;
  MemoryStore store_;
  VolumeClock clock_;
};

}  // namespace fhv
