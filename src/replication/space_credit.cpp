#include "replication/space_credit.h"

#include "store/space.h"

namespace fhv {
namespace {

// A new mirror allocates for overwrites too, and may take this part of a full node's room for garbage. The allowances
// of all mirrors together have the same limit, since the node can fill up before their owners hear of it.
constexpr std::uint64_t kLentMarginDivisor = 4;

}  // namespace

CreditRequest OwnerCredit::make_request(std::uint64_t awaited_bytes) {
  consumed_bytes_ += store::subtract_saturating(get_balance(), awaited_bytes);
  return {consumed_bytes_, awaited_bytes};
}

void OwnerCredit::handle_grant(std::optional<CreditGrant> grant) {
  if (!grant) return;
  if (grant_) grant->granted_bytes = std::max(grant->granted_bytes, grant_->granted_bytes);
  grant_ = grant;
}

MirrorCredit::MirrorCredit(Store& store, VolumeId volume, std::size_t& mirror_count)
    : store_(store), volume_(volume), mirror_count_(mirror_count) {
  ++mirror_count_;
}

MirrorCredit::~MirrorCredit() {
  --mirror_count_;
  store_.get_ledger().set_credit(volume_, 0);
}

void MirrorCredit::grant_credit(const std::optional<CreditRequest>& request, bool lacks_old_data,
                                ReplicateReply& reply) {
  StoreUsage usage = store_.get_usage(volume_);
  const std::uint64_t margin_bytes = usage.capacity_bytes / kGrowthMarginDivisor;
  const std::uint64_t lent_bytes = margin_bytes / kLentMarginDivisor;
  if (lacks_old_data) {
    usage.overwrite_bytes =
        store::subtract_saturating(usage.overwrite_bytes, margin_bytes - lent_bytes + usage.tail_bytes);
    if (!request) usage.overwrite_bytes /= mirror_count_;
  }
  reply.free_bytes = usage.free_bytes;
  reply.overwrite_bytes = usage.overwrite_bytes;
  reply.is_reserve_exhausted = usage.is_reserve_exhausted;
  if (!request) return;
  const std::uint64_t available_bytes = lacks_old_data ? usage.get_write_limit() : usage.free_bytes;
  consumed_bytes_ = std::max(consumed_bytes_, request->consumed_bytes);
  granted_bytes_ = std::max(granted_bytes_, consumed_bytes_ + std::min(request->awaited_bytes, available_bytes));
  const std::uint64_t balance = granted_bytes_ - consumed_bytes_;
  store_.get_ledger().set_credit(volume_, balance);
  const std::uint64_t shared_bytes = std::min(store::subtract_saturating(available_bytes, balance) / 2, lent_bytes);
  reply.credit = {granted_bytes_, shared_bytes / mirror_count_, lacks_old_data};
}

}  // namespace fhv
