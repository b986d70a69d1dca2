#pragma once

#include <map>
#include <set>

#include "client/routing_context.h"
#include "client/shared_positions.h"
#include "io/scoped_amount.h"
#include "protocol/client_messages.h"

namespace fhv {

// Follows one volume's owner through moves and failovers. It sends nothing unless a request is late or waits for
// the owner. The polls do not depend on the number of such requests, and become rarer as the stall lasts.
//
// While the owner answers the mirror or the witness but not this process, that member relays the requests.
class OwnerTracker {
 public:
  // `handle_advance` is called whenever the configuration has been replaced by a later one, or the route has changed.
  OwnerTracker(RoutingContext& context, Configuration configuration, SharedPositions* shared_positions,
               std::function<void()> handle_advance)
      : transport_(context.transport),
        locator_(context.locator),
        poller_(context.poller),
        path_prober_(context.path_prober),
        configuration_(std::move(configuration)),
        ban_count_(locator_.get_ban_count()),
        handle_advance_(std::move(handle_advance)),
        shared_position_(shared_positions != nullptr ? &shared_positions->get_entry(configuration_.volume) : nullptr) {}

  const Configuration& get_configuration() const { return configuration_; }
  // The node to which start_io sends: the owner, or the member that relays.
  const std::string& get_route_name() const { return relay_name_.empty() ? configuration_.owner.name : relay_name_; }
  // The call has no timeout.
  Future<Result<Bytes>> start_io(const IoRequest& request, Channel channel);
  // Counts the polls that the owner has answered as attached or detached. An increase is a reason to resend.
  std::uint64_t get_report_count() const { return report_count_; }
  // When the owner last answered a poll as attached.
  Instant get_serving_time() const { return serving_time_; }
  bool is_serving() const { return is_serving_; }
  bool is_owner_banned() const { return locator_.is_banned(configuration_.owner.id); }

  // Adopts the configuration if it is later than the cached one, and notes the destination of a move.
  void observe_status(const VolumeStatus& status);
  // An owner checks only positions of earlier generations, so other threads are consulted only until it has replied.
  SignedPosition get_observed_position() {
    if (observed_.position.generation < configuration_.generation) share_position();
    return observed_;
  }
  // A position of the current generation up to which every mutation has been executed by now.
  HistoryPosition get_executed_position() {
    share_position();
    const HistoryPosition start{configuration_.generation, configuration_.start_sequence};
    return observed_.position.generation == start.generation ? std::max(start, observed_.position) : start;
  }
  void observe_position(SignedPosition observed) {
    // An owner signs a position again after the retirement of a root key.
    const bool is_new_mac = observed.position == observed_.position && observed.mac && observed.mac != observed_.mac;
    if (observed.position <= observed_.position && !is_new_mac) return;
    observed_ = observed;
    share_position(is_new_mac);
  }
  // Makes the next polls involve the other members, until the owner answers.
  void suspect_owner() { is_owner_suspected_ = true; }
  // Polls the owner, and reports it to the mirror, until the result is destroyed.
  [[nodiscard]] std::unique_ptr<ScopedAmount> watch_late_request();
  // Polls until get_report_count() exceeds `report_count` or the volume is deleted. Yields false at `deadline`.
  Task<bool> wait_for_report(std::uint64_t report_count, Instant deadline);
  // For a request other than a poll: the node has answered with a record of the volume, or has not.
  void record_member_outcome(const std::string& node_name, bool has_record);
  // Searches beyond the cached members, which have not led to the owner since `stall_start`.
  void start_search_if_due(Instant stall_start);
  // Yields true if the mirror or the witness accepts this process's credential.
  Task<bool> is_credential_accepted();

 private:
  enum class PollKind : std::uint8_t {
    direct,    // A call of its own, for a handoff. The other kinds go through the NodePoller.
    awaited,   // Of the owner, for a request that is resent after its answer.
    periodic,  // Repeated only after its deadline, like the next.
    report,    // Of the mirror, which then probes the owner.
  };
  struct PollKey {
    std::string node_name;
    Generation generation = 0;
    PollKind kind = PollKind::periodic;
    auto operator<=>(const PollKey&) const = default;
  };

  void share_position(bool is_new_mac = false) {
    if (shared_position_ != nullptr) observed_ = shared_position_->merge_position(observed_, is_new_mac);
  }
  Duration get_stall_duration() const;
  Duration get_congestion_allowance() const;
  Duration get_poll_interval() const;
  Duration get_recheck_interval() const;
  Task<> run_late_request_polls();
  // Starts the polls that are due, and returns at once.
  void start_polls(bool has_waiting_request);
  void start_poll(const std::string& node_name, Generation generation, PollKind kind);
  Task<> run_poll(PollKey key, Instant deadline);
  Task<Result<VolumeStatus>> send_poll(const PollKey& key, Instant deadline);
  LocateRequest make_poll_request(Generation generation);
  bool are_large_packets_dropped() const;
  void start_relayed_polls();
  Task<> run_relayed_poll(std::string relay_name);
  // Yields true if the owner has answered.
  Task<bool> poll_through_relay(const std::string& relay_name);
  void record_owner_answer(LocalState state);
  bool has_answering_member() const;
  bool needs_sweep(Duration stall, const Locator::HintedSuccessor& hinted) const;
  Task<> run_search(Duration stall);
  Task<> search_fleet(Duration stall);
  void replace_configuration(Configuration configuration);

  Transport& transport_;
  Locator& locator_;
  NodePoller& poller_;
  PathProber& path_prober_;
  Configuration configuration_;
  std::size_t ban_count_;  // The number of bans that were known when configuration_ was last reported.
  std::function<void()> handle_advance_;
  SharedPositions::Entry* shared_position_;
  std::uint64_t report_count_ = 0;
  Instant serving_time_;
  bool is_serving_ = false;
  SignedPosition observed_;
  std::size_t late_request_count_ = 0;
  std::optional<Instant> late_since_;  // Set while run_late_request_polls runs.

  // These describe the current generation.
  std::string next_owner_name_;  // After the move in progress; empty if there is none.
  std::set<std::string> failed_nodes_;
  bool is_owner_suspected_ = false;
  bool is_detached_ = false;
  std::optional<Instant> stalled_since_;  // The first poll since the owner's last report.

  // These describe the path to the current owner.
  std::string relay_name_;
  std::optional<Instant> unanswered_since_;  // The first direct poll since the owner last answered one.
  Instant next_direct_poll_time_;

  std::map<PollKey, Instant> poll_deadlines_;
  std::map<std::string, Instant> relayed_poll_start_times_;
  Instant next_search_time_;
  bool is_searching_ = false;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
