#pragma once

#include "io/task.h"
#include "protocol/peer_messages.h"

namespace fhv {

class Volume;
struct NodeContext;

// The exchange of configurations and votes between a volume's members.
class VolumeExchange {
 public:
  explicit VolumeExchange(Volume& volume);

  ExchangeRequest make_exchange(const Member& peer, Action action) const;
  // For spawned tasks. Never resumes if the peer knows a later generation that this node follows (R46).
  Task<Result<ExchangeReply>> exchange(Member peer, ExchangeRequest request, Duration timeout);
  Task<Result<ExchangeReply>> notify_peer(const Member& peer);
  // For spawned tasks: asks every other member, and resumes only if none answers with a later generation.
  Task<> find_later_generation();
  Task<Result<ExchangeReply>> handle_exchange(ExchangeRequest request);

  // The next generation to be installed is sent to these members.
  void announce_after_install(std::vector<Member> recipients) { pending_announcements_ = std::move(recipients); }
  void add_announcement(const Member& recipient) { pending_announcements_.push_back(recipient); }
  // Notifies `peer` in the background, with retries. So it does `fallbacks`, unless `peer` answers promptly.
  void start_announcement(const Member& peer, std::vector<Member> fallbacks);
  // For the start of a generation. An owner also informs its witness, until that answers.
  void announce_generation();

 private:
  bool perform_action(const ExchangeRequest& request);
  // Yields true if `peer` has answered.
  Task<bool> announce_to(Member peer, bool is_persistent);
  Task<> run_announcement(Member peer, std::vector<Member> fallbacks, bool is_persistent = false);
  Task<> announce_unless_active();
  Task<> copy_deletion_record();

  Volume& volume_;
  NodeContext& node_;
  std::vector<Member> pending_announcements_;
};

}  // namespace fhv
