#include "gateway/nfs/memory_budget.h"

#include "base/bytes.h"

namespace fhv::file {
namespace {

constexpr std::size_t kGuaranteedUserBytes = 4 * kMiB;
constexpr std::size_t kMaxUserBytes = 256 * kMiB;
constexpr std::size_t kMaxTotalBytes = 512 * kMiB;
constexpr Duration kRecheckInterval = 1s;  // A release wakes only a waiter of the same user.

}  // namespace

// Keeps an account alive, from before its bytes are granted.
struct MemoryBudget::Charge {
  Charge(MemoryBudget& owner, User user) : budget(owner), entry(owner.accounts_.try_emplace(std::move(user)).first) {
    ++entry->second.charge_count;
  }
  Charge(const Charge&) = delete;
  ~Charge() {
    budget.byte_count_ -= byte_count;
    entry->second.byte_count -= byte_count;
    entry->second.released.notify_one();
    if (--entry->second.charge_count == 0) budget.accounts_.erase(entry);
  }

  MemoryBudget& budget;
  const std::map<User, Account>::iterator entry;
  std::size_t byte_count = 0;
};

Task<MemoryBudget::Reservation> MemoryBudget::reserve_bytes(User user, std::size_t byte_count, Instant deadline) {
  const auto charge = std::make_shared<Charge>(*this, std::move(user));
  Account& account = charge->entry->second;
  while (account.byte_count + byte_count >
         (byte_count_ + byte_count > kMaxTotalBytes ? kGuaranteedUserBytes : kMaxUserBytes)) {
    if (get_time() >= deadline) co_return nullptr;
    co_await account.released.wait_until(std::min(deadline, get_time() + kRecheckInterval));
  }
  charge->byte_count = byte_count;
  account.byte_count += byte_count;
  byte_count_ += byte_count;
  account.released.notify_one();  // The released bytes may suffice for the next waiter too.
  co_return charge;
}

}  // namespace fhv::file
