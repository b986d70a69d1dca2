#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/client_messages.h"

namespace fhv::file {

// Tells which calls of one connection the client may have sent on another connection too.
//
// A client resends its unanswered calls after it reconnects. They may have run already, on this gateway or another.
// Any delay can precede a resend, so only a mount or a distant transaction id proves that a call is new. Such a call
// runs even if an earlier connection carried the same bytes, as after a restart of the client. It can still be
// overtaken by its own resend on a later connection.
class ResendDetector {
 public:
  struct Arrival {
    std::uint64_t number = 0;  // As in RequestId.
    std::uint32_t xid = 0;
    std::uint64_t index = 0;
  };

  Arrival record_arrival(std::uint64_t number, std::uint32_t xid);
  // As in RequestId. It is empty unless the mutation `call` is proven to be new.
  HistoryPosition find_first_use_bound(const Arrival& call, VolumeId tree);
  // Keeps a retransmission of the mutation `number` from counting as new. Returns false if too many are recorded.
  [[nodiscard]] bool record_possible_resend(std::uint64_t number);
  // True if the client sent `call` after it had mounted `tree` on this connection.
  bool follows_mount(const Arrival& call, VolumeId tree) const;

  bool has_position(VolumeId tree) const { return trees_.contains(tree); }
  // Only the first position of a tree counts. It must precede every mutation of this connection.
  void record_position(VolumeId tree, HistoryPosition position);
  // The call `xid` mounts `tree`, so the calls that follow its reply are new. Precondition: has_position(tree).
  void record_mount(VolumeId tree, std::uint32_t xid);

  // For an error that the tree has not stored, such as ENOSPC: a retransmission that is on its way must get it too.
  // Returns false if too many refusals may still have one, and the call must stay unanswered.
  [[nodiscard]] bool record_refusal(std::uint64_t number, int error_number);
  std::optional<int> find_refusal(std::uint64_t number) const;

  // A position, a mount or a refusal says nothing about the calls that were waiting in the socket at that time.
  bool needs_empty_input() const { return needs_empty_input_; }
  void record_empty_input();

 private:
  static constexpr std::uint64_t kNoIndex = ~std::uint64_t{0};
  struct TreeEvidence {
    HistoryPosition position;
    std::optional<std::uint32_t> mount_xid;
    // Of the first call that reached the socket after each.
    std::uint64_t position_index = kNoIndex;
    std::uint64_t mount_index = kNoIndex;
  };

  std::uint64_t call_count_ = 0;
  std::uint32_t first_xid_ = 0;
  bool needs_empty_input_ = false;
  std::map<VolumeId, TreeEvidence> trees_;
  std::set<std::uint64_t> possible_resends_;
  std::map<std::uint64_t, int> refusals_;
  std::deque<std::uint64_t> refusal_order_;
  std::size_t evictable_refusal_count_ = 0;
};

}  // namespace fhv::file
