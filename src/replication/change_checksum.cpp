#include "replication/change_checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/log.h"
#include "base/metrics.h"

namespace fhv {
namespace {

// Part of the wire format.
class Hasher {
 public:
  Hasher() { XXH3_64bits_reset(&state_); }

  void add_numbers(std::initializer_list<std::uint64_t> numbers) {
    XXH3_64bits_update(&state_, numbers.begin(), numbers.size() * sizeof(std::uint64_t));
  }
  void add_address(const Address& address) {
    add_numbers({std::to_underlying(address.space), address.object, address.offset, address.key.size()});
    add_bytes(address.key);
  }
  void add_operation(Sequence sequence, const Operation& operation) {
    add_numbers({sequence, std::to_underlying(operation.type), operation.object, operation.offset, operation.length,
                 operation.key.size(), operation.data.size()});
    add_bytes(operation.key);
    add_bytes(operation.data.view());
  }
  void add_changes(const std::vector<Change>& changes) {
    for (const Change& change : changes) add_operation(change.sequence, change.operation);
  }
  std::uint64_t get_digest() const { return XXH3_64bits_digest(&state_); }

 private:
  void add_bytes(std::string_view bytes) { XXH3_64bits_update(&state_, bytes.data(), bytes.size()); }

  XXH3_state_t state_;
};

}  // namespace

std::uint64_t compute_checksum(const ChangeRange& range, const ChangeBatch& batch) {
  Hasher hasher;
  hasher.add_numbers({range.after, range.through});
  hasher.add_address(range.start);
  hasher.add_address(batch.next);
  hasher.add_changes(batch.changes);
  if (batch.snapshots) {
    hasher.add_numbers({batch.snapshots->stamp});
    for (const Sequence snapshot : batch.snapshots->sequences) hasher.add_numbers({snapshot});
  }
  return hasher.get_digest();
}

std::uint64_t compute_checksum(const std::vector<Mutation>& mutations) {
  Hasher hasher;
  for (const Mutation& mutation : mutations) {
    for (const Operation& operation : mutation.operations) hasher.add_operation(mutation.sequence, operation);
  }
  return hasher.get_digest();
}

std::uint64_t compute_checksum(const std::vector<Change>& changes) {
  Hasher hasher;
  hasher.add_changes(changes);
  return hasher.get_digest();
}

Status verify_checksum(std::optional<std::uint64_t> expected, std::uint64_t actual, std::string_view sender_name) {
  if (!expected || *expected == actual) return {};
  ++get_metric(MetricType::counter, "fhv_transfer_checksum_failures_total",
               "Batches that changed between the sender's store and this node's.");
  const auto error = make_error(ErrorCode::io_error, "a batch from node {} has checksum {:016x} instead of {:016x}",
                                sender_name, actual, *expected);
  log_message(LogLevel::error, "{}", error.error().message);
  return error;
}

}  // namespace fhv
