#pragma once

// An owner reserves space on its mirror before it logs a mutation, since the mirror cannot refuse a logged one.

#include "protocol/peer_messages.h"
#include "store/store.h"

namespace fhv {

// The owner's side, for one generation.
class OwnerCredit {
 public:
  // True if the mirror has room for `in_flight_bytes` of uncommitted mutations, even if they have no credit.
  bool is_within_allowance(std::uint64_t in_flight_bytes) const {
    return !grant_ || in_flight_bytes <= grant_->allowance_bytes;
  }
  bool charges_overwrites() const { return grant_ && grant_->charges_overwrites; }
  std::uint64_t get_balance() const { return grant_ ? grant_->granted_bytes - consumed_bytes_ : 0; }
  // Precondition: `byte_count` is at most the balance.
  void spend_credit(std::uint64_t byte_count) { consumed_bytes_ += byte_count; }

  // For the request that carries the last logged mutation. `awaited_bytes` is what the waiting mutations need, and the
  // rest of the balance is given back.
  CreditRequest make_request(std::uint64_t awaited_bytes);
  // Replies can arrive out of order. A mirror of version 0.4 sends no grant, and needs no credit.
  void handle_grant(std::optional<CreditGrant> grant);

 private:
  std::optional<CreditGrant> grant_;
  std::uint64_t consumed_bytes_ = 0;
};

// The mirror's side, for one generation. Its unspent credit is in the store's SpaceLedger.
class MirrorCredit {
 public:
  // `mirror_count` counts the instances on `store`.
  MirrorCredit(Store& store, VolumeId volume, std::size_t& mirror_count);
  MirrorCredit(const MirrorCredit&) = delete;
  MirrorCredit& operator=(const MirrorCredit&) = delete;
  ~MirrorCredit();

  // Sets the fields of `reply` that concern space. The mutations of `request` must have been appended. An owner of
  // version 0.4 sends no `request`.
  void grant_credit(const std::optional<CreditRequest>& request, bool lacks_old_data, ReplicateReply& reply);

 private:
  Store& store_;
  const VolumeId volume_;
  std::size_t& mirror_count_;
  std::uint64_t granted_bytes_ = 0;
  std::uint64_t consumed_bytes_ = 0;
};

}  // namespace fhv
