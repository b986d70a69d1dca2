#pragma once

#include <map>
#include <set>

#include "client/locator.h"
#include "client/shared_positions.h"
#include "protocol/client_messages.h"

namespace fhv {

// A request that is unanswered for this long makes the client report the owner to the mirror.
inline constexpr Duration kUnresponsiveTimeout = 400ms;

// Follows one volume's owner through moves and failovers. It sends nothing unless a caller asks it to poll, and it
// keeps at most one long poll per node and generation, however many requests are waiting.
//
// While the owner answers the mirror or the witness but not this process, that member relays the requests.
class OwnerTracker {
 public:
  // `handle_advance` is called whenever the configuration has been replaced by a later one, or the route has changed.
  OwnerTracker(Transport& transport, Locator& locator, Configuration configuration, SharedPositions* shared_positions,
               std::function<void()> handle_advance)
      : transport_(transport),
        locator_(locator),
        configuration_(std::move(configuration)),
        ban_count_(locator.get_ban_count()),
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
  HistoryPosition get_observed_position() {
    if (observed_position_.generation < configuration_.generation) share_position();
    return observed_position_;
  }
  // A position of the current generation up to which every mutation has been executed by now.
  HistoryPosition get_executed_position() {
    share_position();
    const HistoryPosition start{configuration_.generation, configuration_.start_sequence};
    return observed_position_.generation == start.generation ? std::max(start, observed_position_) : start;
  }
  void observe_position(HistoryPosition position) {
    if (position <= observed_position_) return;
    observed_position_ = position;
    share_position();
  }
  // Makes the next polls involve the other members, until the owner answers.
  void suspect_owner() { is_owner_suspected_ = true; }
  // Starts the polls that are due, and returns at once.
  void start_polls();
  // Polls until get_report_count() exceeds `report_count` or the volume is deleted. Yields false at `deadline`.
  Task<bool> wait_for_report(std::uint64_t report_count, Instant deadline);
  // Yields true if the mirror or the witness accepts this process's credential.
  Task<bool> is_credential_accepted();

 private:
  using PollKey = std::pair<std::string, Generation>;

  void share_position() {
    if (shared_position_ != nullptr) observed_position_ = shared_position_->merge_position(observed_position_);
  }
  void start_poll(const std::string& node_name, Generation generation);
  Task<> run_poll(PollKey key);
  LocateRequest make_poll_request(Generation generation);
  void start_relayed_poll(const std::string& relay_name);
  Task<> run_relayed_poll(std::string relay_name);
  void record_owner_answer(LocalState state);
  Task<> report_unresponsive_owner();
  Task<> search_fleet();
  void replace_configuration(Configuration configuration);

  Transport& transport_;
  Locator& locator_;
  Configuration configuration_;
  std::size_t ban_count_;  // The number of bans that were known when configuration_ was last reported.
  std::function<void()> handle_advance_;
  SharedPositions::Entry* shared_position_;
  std::uint64_t report_count_ = 0;
  Instant serving_time_;
  bool is_serving_ = false;
  HistoryPosition observed_position_;

  // These describe the current generation.
  std::string next_owner_name_;  // After the move in progress; empty if there is none.
  std::set<std::string> failed_nodes_;
  bool is_owner_suspected_ = false;
  std::optional<Instant> stalled_since_;  // The first poll since the owner's last report.

  // These describe the path to the current owner.
  std::string relay_name_;
  std::optional<Instant> unanswered_since_;  // The first direct poll since the owner last answered one.
  Instant next_direct_poll_time_;

  std::map<PollKey, Instant> poll_start_times_;
  std::map<std::string, Instant> relayed_poll_start_times_;
  Instant next_unresponsive_report_time_;
  Instant next_search_time_;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace fhv
