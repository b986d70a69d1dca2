#include "store/space_ledger.h"

#include "store/space.h"
#include "store/store.h"

namespace fhv {
namespace {

std::uint64_t count_tail_bytes(const CopyState& copy) {
  std::uint64_t byte_count = 0;
  for (const Mutation& mutation : copy.tail) byte_count += get_payload_size(mutation.operations);
  return byte_count;
}

// A tail takes its space only when it is applied. That of `volume` is left to its owner, which knows what it
// overwrites.
std::uint64_t count_foreign_tail_bytes(const StoreUsage& usage, Store& store, VolumeId volume) {
  // Each write asks, so the tail is walked only where it matters.
  const bool is_decisive = usage.free_bytes > 0 && usage.free_bytes / 4 < usage.tail_bytes + kMaxMutationSize;
  if (!volume || !is_decisive) return usage.tail_bytes;
  return store::subtract_saturating(usage.tail_bytes, count_tail_bytes(store.get_copy(volume)));
}

}  // namespace

void SpaceLedger::set_promise(Promises& promises, VolumeId volume, std::uint64_t byte_count) {
  if (byte_count == 0) {
    promises.erase(volume);
  } else {
    promises[volume] = {byte_count, get_time() + kLifetime};
  }
}

std::uint64_t SpaceLedger::get_reservation(VolumeId volume) const {
  const auto found = reservations_.find(volume);
  return found != reservations_.end() && get_time() < found->second.expiry_time ? found->second.byte_count : 0;
}

StoreUsage SpaceLedger::subtract_promises(StoreUsage usage, Store& store, VolumeId volume) {
  using store::subtract_saturating;
  for (Promises* promises : {&credits_, &reservations_})
    std::erase_if(*promises, [](const auto& entry) { return get_time() >= entry.second.expiry_time; });
  std::uint64_t credited_bytes = 0, reserved_bytes = 0, own_reserved_bytes = 0;
  for (const auto& [id, credit] : credits_) credited_bytes += id == volume ? 0 : credit.byte_count;
  for (const auto& [id, reservation] : reservations_) {
    const CopyState& copy = store.get_copy(id);
    const std::uint64_t used_bytes = copy.allocated_bytes + count_tail_bytes(copy);
    (id == volume ? own_reserved_bytes : reserved_bytes) += subtract_saturating(reservation.byte_count, used_bytes);
  }
  // Reservations that exceed the free bytes must not block each other, nor take the room for garbage.
  const std::uint64_t free_bytes =
      subtract_saturating(usage.free_bytes, credited_bytes + count_foreign_tail_bytes(usage, store, volume));
  reserved_bytes = std::min(reserved_bytes, subtract_saturating(free_bytes, own_reserved_bytes));
  usage.promised_bytes = usage.free_bytes - free_bytes + reserved_bytes;
  usage.free_bytes = free_bytes - reserved_bytes;
  usage.overwrite_bytes = subtract_saturating(usage.overwrite_bytes, credited_bytes + reserved_bytes);
  return usage;
}

}  // namespace fhv
