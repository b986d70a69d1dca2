#pragma once

#include <deque>

#include "gateway/nbd/resend_journal.h"
#include "gateway/nbd/session.h"

namespace fhv::nbd {

// One connection's use of its client's ResendJournal. It derives from the cookies which replies QEMU has read, and when
// QEMU has sent all its resends (journal/decisions/nbd-resends.md).
class ResendTracker {
 public:
  // `negotiation` and the socket `descriptor` must outlive this.
  ResendTracker(const Negotiation& negotiation, int descriptor, bool is_proxied);
  ResendTracker(const ResendTracker&) = delete;
  ~ResendTracker() { journal_->end_connection(connection_); }

  // For every request, in the order of the stream.
  void observe_cookie(std::uint64_t cookie);
  // Records and executes a modification. It sets `slot` if that has a record.
  Task<Status> execute_request(Request& request, std::optional<ResendJournal::Slot>& slot);
  // Must follow the reply.
  void record_reply(ResendJournal::Slot slot, std::uint64_t cookie);
  // For a client that has read every reply.
  void end_answered_records();

 private:
  struct AnsweredRecord {
    ResendJournal::Slot slot = 0;
    std::uint64_t cookie = 0;
  };

  Task<Status> execute_with_doubts(Modification modification, ResendJournal::Entry entry);

  const std::shared_ptr<ResendJournal> journal_;
  block::DiskClient& disk_;
  const ConnectionId connection_;
  const bool is_proxied_;
  bool may_resend_;  // Whether the next request can be a resend.
  const bool has_records_;
  std::vector<std::uint64_t> cookies_;  // The distinct ones, while `may_resend_`.
  std::size_t request_count_ = 0;       // The same.
  std::deque<AnsweredRecord> answered_records_;
};

}  // namespace fhv::nbd
