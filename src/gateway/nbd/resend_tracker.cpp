#include "gateway/nbd/resend_tracker.h"

namespace fhv::nbd {
namespace {

constexpr std::size_t kMaxCookieCount = 16;  // QEMU's MAX_NBD_REQUESTS.
// While all its cookies are in use, a resend can wait in QEMU behind this many of the guest's requests.
constexpr std::size_t kMaxQueuedRequestCount = 16384;

// QEMU selects a metadata context whenever it has structured replies, and Linux's driver has neither. libnbd, which
// resends nothing, by default has only the latter.
bool is_resending_client(const Negotiation& negotiation) {
  return !negotiation.uses_structured_replies || !negotiation.meta_contexts.empty();
}

}  // namespace

ResendTracker::ResendTracker(const Negotiation& negotiation, int descriptor, bool is_proxied)
    : journal_(negotiation.writer_connection->get_resend_journal()),
      disk_(*negotiation.disk),
      connection_(negotiation.connection->id),
      is_proxied_(is_proxied),
      may_resend_(is_resending_client(negotiation)),
      has_records_(may_resend_ || negotiation.writer_connection->is_local_process()) {
  journal_->start_connection(connection_, descriptor);
}

// QEMU uses its first free cookie, and frees one only with its reply. Its resends are all waiting for a cookie at the
// reconnection, so they precede the first reuse unless every cookie was taken.
void ResendTracker::observe_cookie(std::uint64_t cookie) {
  if (const auto answered = std::ranges::find(answered_records_, cookie, &AnsweredRecord::cookie);
      answered != answered_records_.end()) {
    journal_->end_record(answered->slot);
    answered_records_.erase(answered);
  }
  if (!may_resend_) return;
  const bool is_reused = std::ranges::count(cookies_, cookie) != 0;
  if (!is_reused) cookies_.push_back(cookie);
  may_resend_ = (is_reused ? cookies_.size() == kMaxCookieCount : cookies_.size() <= kMaxCookieCount) &&
                ++request_count_ <= kMaxQueuedRequestCount;
}

Task<Status> ResendTracker::execute_request(Request& request, std::optional<ResendJournal::Slot>& slot) {
  std::optional<ResendJournal::Entry> entry;
  if (has_records_) entry = journal_->record_request(connection_, request, may_resend_);
  Modification modification{request.offset, request.length};
  if (request.type == CommandType::write) modification.data = std::move(request.payload);
  if (!entry) return execute_modification(disk_, std::move(modification));
  slot = entry->slot;
  modification.id = entry->id;
  modification.repetition = entry->repetition;
  modification.precedents = std::move(entry->precedents);
  if (is_proxied_) entry->doubtful_connections.clear();  // A proxy acknowledges for a client that it has lost.
  if (entry->doubtful_connections.empty() && entry->repetition == Repetition::none)
    return execute_modification(disk_, std::move(modification));
  return execute_with_doubts(std::move(modification), std::move(*entry));
}

// A proof can take a second, so only a modification that would otherwise fail waits for it. Its failure can also
// come from a later write of its own client.
Task<Status> ResendTracker::execute_with_doubts(Modification modification, ResendJournal::Entry entry) {
  const Status status = co_await execute_modification(disk_, modification);
  if (status || status.error().code != ErrorCode::exists) co_return status;
  co_await journal_->resolve_doubts(connection_, entry);
  modification.precedents = std::move(entry.precedents);
  co_return co_await execute_modification(disk_, std::move(modification));
}

// QEMU reads the replies in order, and each unread one has a cookie.
void ResendTracker::record_reply(ResendJournal::Slot slot, std::uint64_t cookie) {
  answered_records_.push_back({slot, cookie});
  if (answered_records_.size() <= kMaxCookieCount) return;
  journal_->end_record(answered_records_.front().slot);
  answered_records_.pop_front();
}

void ResendTracker::end_answered_records() {
  for (const AnsweredRecord& answered : answered_records_) journal_->end_record(answered.slot);
  answered_records_.clear();
}

}  // namespace fhv::nbd
