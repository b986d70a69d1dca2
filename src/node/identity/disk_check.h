#pragma once

#include <map>

#include "node/identity/boot_history.h"
#include "node/identity/keeper_choice.h"
#include "node/registry/drain_table.h"
#include "protocol/keeper_messages.h"
#include "rpc/transport.h"

namespace fhv {

struct DiskRecord {
  BootHistory boots;
  KeeperSet keepers;
  // Those that an earlier image of the disk lists. They get every position until one follows the choice of `keepers`.
  KeeperSet previous_keepers;
  std::vector<std::string> drained_names;  // The keepers and candidates that were draining at their last answer.
  DrainRecord drain_record;
};

// Tells whether this node's disk is old (R28). It stores the log position in the position file at every sync, publishes
// it to the node's keepers, and compares the disk with what those hold from earlier boots.
class DiskCheck {
 public:
  explicit DiskCheck(NodeContext& node) : node_(node), drains_(node, [this] { save_record(); }) {}
  DiskCheck(const DiskCheck&) = delete;
  DiskCheck& operator=(const DiskCheck&) = delete;
  ~DiskCheck();

  // Call it once, while no sync is in progress. `position_file` may be null. This object must outlive `dispatcher`.
  void start(Dispatcher& dispatcher, DiskRecord record, std::shared_ptr<PositionFile> position_file, bool has_new_id);

  // Ready once every keeper has answered or failed, and at the latest a second after the start.
  const Future<Done>& get_initial_check() const { return initial_check_; }
  // The state of what the node has synced from the start of `first_boot` on. A late keeper can change it.
  DiskState get_state(BootId first_boot) const;
  const BootHistory& get_boots() const { return record_.boots; }

  // Resumes once a disk that lacks an earlier modification can no longer be confirmed. Concurrent calls share their
  // requests. A keeper that stays silent is also asked through the node `relay_name`.
  Task<> publish_position(std::string relay_name);
  // Sends the position of the last completed sync to more than a write quorum of keepers, in turn, and does not wait.
  void start_publication();
  // The store's last modification starts no publication. For those that an idle node makes too.
  void exempt_modification() { ++exempt_modification_count_; }

  // Looks for missing keepers soon, and replaces the unfit ones.
  void schedule_review();
  void record_drain_state(const std::string& node_name, bool is_draining);
  // The keepers that have answered their last request, and are not drained.
  std::vector<Member> list_responsive_keepers() const;
  // True if its last answer or the table says so.
  bool is_drained(const std::string& node_name) const;
  DrainTable& get_drains() { return drains_; }
  const DrainTable& get_drains() const { return drains_; }
  // The drained keepers that still count towards a write quorum.
  std::vector<std::string> list_awaited_drained_keepers() const;

 private:
  // This boot's exchange with one keeper.
  struct Link {
    Member keeper;
    std::optional<LogPosition> stored;  // From its last answer, like the next.
    std::uint64_t epoch = 0;
    std::optional<Instant> failure_time;  // Of the first request that has failed since then.
    bool is_erased = false;  // Another id answers under its name, or it is silent and has left the inventory.
    bool is_request_due = false;
    Instant request_time = Instant::min();  // Of the last direct request.
    bool is_request_running = false;
    Instant relay_time = Instant::min();
    Signal request_due;
    Signal retry_due;
    TaskScope scope;

    void schedule_request() {
      is_request_due = true;
      request_due.notify_all();
    }
  };

  void handle_sync(std::uint64_t log_offset);
  void check_position(LogPosition position, std::string_view source_name);
  void save_record();
  Task<Result<EmptyReply>> handle_announcement(NodeId keeper);
  Task<Result<EmptyReply>> await_review();
  void update_links();
  Task<> run_link(Link& link);
  Task<bool> send_position(Link& link, std::string relay_name = {});
  void update_verdict();
  bool has_offset(const Link& link, std::uint64_t offset) const;
  // Such a keeper never confirms a disk again, so it counts as storing every position.
  bool is_lost(const Link& link) const;
  // Nor does one whose drain has ended its epoch. It can still refute a disk, so it is lost only once it fails.
  bool is_released(const Link& link) const;
  bool has_other_epoch(const Link& link) const;
  bool is_responsive(const Link& link) const;
  void publish_to_all_keepers();
  bool needs_replacement(const Link& link) const;
  bool has_write_quorum(const KeeperSet& set, const std::function<bool(const Link&)>& is_counted) const;
  Task<> run_initial_check();
  Task<> run_periodic_publications();
  Task<> run_keeper_reviews();
  bool can_change_keepers() const;
  Task<> review_keepers();

  NodeContext& node_;
  DiskRecord record_;
  DrainTable drains_;
  std::shared_ptr<PositionFile> position_file_;
  std::uint64_t synced_offset_ = 0;
  std::uint64_t published_offset_ = 0;  // What requests carry.
  std::uint64_t exempt_modification_count_ = 0;
  bool is_confirmed_ = false;
  bool is_review_due_ = false;
  Instant start_time_ = get_time();
  Instant next_warning_time_ = Instant::min();
  Future<Done> initial_check_;
  Signal synced_;
  Signal answered_;
  Signal review_due_;
  Signal review_ended_;           // And no further one is due.
  std::map<NodeId, Link> links_;  // For both sets of the record.
  TaskScope scope_;
};

}  // namespace fhv
