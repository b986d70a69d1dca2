#include "node/identity/disk_check.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/log.h"
#include "base/metrics.h"
#include "node/node_context.h"

namespace fhv {
namespace {

constexpr Duration kInitialCheckTimeout = 1s;
constexpr Duration kPublicationInterval = 1s;
constexpr Duration kRefreshInterval = 30s;  // An idle node finds a dead keeper within this time.
constexpr Duration kReviewInterval = 2min;  // The same for a change of the inventory.
constexpr Duration kMinRetryDelay = 100ms, kMaxRetryDelay = 5s;
constexpr Duration kAwaitedRetryInterval = 250ms;  // While a ballot waits for the keeper.
constexpr std::size_t kMinReceiverCount = 4;       // Of a position. Two can be reverted with one rack.
constexpr Duration kFurtherReceiverDelay = 200ms;  // A ballot then asks the other keepers too.
constexpr Duration kRelayDelay = 1s;
constexpr Duration kSlowPublicationTime = 3s;
constexpr Duration kConfirmationTimeout = 5min;
constexpr Duration kReviewTimeout = 10s;
constexpr Duration kReplacementDelay = 10s;  // From a keeper's first failed request.

}  // namespace

DiskCheck::~DiskCheck() { node_.store.set_sync_observer({}); }

void DiskCheck::start(Dispatcher& dispatcher, DiskRecord record, std::shared_ptr<PositionFile> position_file,
                      bool has_new_id) {
  record_ = std::move(record);
  drains_.start(dispatcher, record_.drain_record, has_new_id);
  position_file_ = std::move(position_file);
  add_boot(record_.boots, node_.self.boot, node_.store.get_recovered_log_offset());
  check_position(position_file_ ? position_file_->load_position() : LogPosition{}, "the position file");
  save_record();
  node_.store.set_sync_observer([this](std::uint64_t log_offset) { handle_sync(log_offset); });
  dispatcher.add_handler<AnnounceKeeperRequest>(
      Identity::Role::administrator, [this](AnnounceKeeperRequest request, const Identity&) {
        return request.awaits_review ? await_review() : handle_announcement(request.keeper);
      });
  update_links();
  scope_.spawn(run_initial_check());
  scope_.spawn(run_periodic_publications());
  scope_.spawn(run_keeper_reviews());
}

DiskState DiskCheck::get_state(BootId first_boot) const {
  const DiskState verdict = record_.keepers.keepers.empty() ? DiskState::unchecked : DiskState::unrefuted;
  return get_disk_state(record_.boots, first_boot, is_confirmed_ ? DiskState::confirmed : verdict);
}

void DiskCheck::handle_sync(std::uint64_t log_offset) {
  synced_offset_ = log_offset;
  if (position_file_) position_file_->store_position({node_.self.boot, log_offset});
  synced_.notify_all();
}

void DiskCheck::check_position(LogPosition position, std::string_view source_name) {
  Metric& rollback_count = get_metric(MetricType::counter, "fhv_disk_rollbacks_total",
                                      "Earlier boots whose synced writes this process found missing on its disk.");
  if (raise_boot_number(record_.boots, position)) save_record();
  if (raise_lost_offset(record_.boots, position)) save_record();
  if (!record_lost_position(record_.boots, position)) return;
  ++rollback_count;
  log_message(LogLevel::error,
              "the data directory is outdated: {} has log offset {} of boot {:016x}, which the disk lacks; each volume "
              "catches up from its other copy",
              source_name, position.offset, position.boot.value);
  save_record();
}

void DiskCheck::save_record() {
  record_.drain_record = drains_.make_record();
  save_disk_record(node_.store, record_);
}

Task<> DiskCheck::publish_position(std::string relay_name) {
  co_await node_.store.sync();
  start_publication();
  const auto is_stored = [this, offset = synced_offset_](const Link& link) { return has_offset(link, offset); };
  const Instant start_time = get_time();
  bool has_asked_all = false;
  while (!has_write_quorum(record_.keepers, is_stored) || !has_write_quorum(record_.previous_keepers, is_stored)) {
    if (get_time() >= start_time + kFurtherReceiverDelay && !std::exchange(has_asked_all, true))
      publish_to_all_keepers();
    std::vector<std::string_view> missing_names;
    for (auto& [id, link] : links_) {
      link.retry_due.notify_all();
      if (is_stored(link) || is_lost(link)) continue;
      missing_names.push_back(link.keeper.name);
      if (!relay_name.empty() && get_time() >= std::max(start_time, link.relay_time) + kRelayDelay) {
        link.relay_time = get_time();
        std::ignore = start_task(link.scope, send_position(link, relay_name));
      }
    }
    if (get_time() > std::max(start_time + kSlowPublicationTime, next_warning_time_)) {
      next_warning_time_ = get_time() + kRefreshInterval;
      log_message(LogLevel::warning, "this node's failovers wait for its keepers {}: start or retire them",
                  fmt::join(missing_names, ", "));
    }
    co_await answered_.wait_until(has_asked_all ? get_time() + kAwaitedRetryInterval
                                                : start_time + kFurtherReceiverDelay);
  }
}

// Any write quorum refutes an older disk, and each further request costs its keeper a sync.
void DiskCheck::start_publication() {
  if (std::exchange(published_offset_, synced_offset_) == synced_offset_) return;
  std::vector<Link*> links;
  for (auto& [id, link] : links_) {
    if (is_responsive(link)) links.push_back(&link);
  }
  const std::size_t receiver_count = std::max<std::size_t>(kMinReceiverCount, record_.keepers.write_quorum + 1);
  if (links.size() <= receiver_count || !record_.previous_keepers.keepers.empty()) return publish_to_all_keepers();
  // A keeper whose request is still running gets one more for all the positions until its answer.
  std::ranges::sort(links, {},
                    [](const Link* link) { return std::pair(!link->is_request_running, link->request_time); });
  for (Link* link : std::span(links).first(receiver_count)) link->schedule_request();
}

void DiskCheck::publish_to_all_keepers() {
  for (auto& [id, link] : links_) {
    if (!has_offset(link, published_offset_)) link.schedule_request();
  }
}

bool DiskCheck::is_responsive(const Link& link) const {
  return has_offset(link, 0) && !link.failure_time && !is_lost(link) &&
         !(link.is_request_running && get_time() > link.request_time + kAwaitedRetryInterval);
}

std::vector<Member> DiskCheck::list_responsive_keepers() const {
  std::vector<Member> keepers;
  for (const auto& [id, link] : links_) {
    if (is_responsive(link) && !is_drained(link.keeper.name)) keepers.push_back(link.keeper);
  }
  return keepers;
}

Task<Result<EmptyReply>> DiskCheck::handle_announcement(NodeId keeper) {
  if (const auto entry = links_.find(keeper); entry != links_.end()) {
    entry->second.schedule_request();
    entry->second.retry_due.notify_all();
  } else {
    schedule_review();
  }
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> DiskCheck::await_review() {
  schedule_review();
  if (co_await review_ended_.wait_for(kReviewTimeout)) co_return EmptyReply{};
  co_return make_error(ErrorCode::busy, "node {} is still changing its keepers", node_.self.name);
}

void DiskCheck::schedule_review() {
  is_review_due_ = true;
  review_due_.notify_all();
}

void DiskCheck::record_drain_state(const std::string& node_name, bool is_draining) {
  if ((std::ranges::count(record_.drained_names, node_name) > 0) == is_draining) return;
  std::erase(record_.drained_names, node_name);
  if (is_draining) record_.drained_names.push_back(node_name);
  save_record();
  std::ignore = node_.store.sync();
  schedule_review();
}

bool DiskCheck::is_drained(const std::string& node_name) const {
  return std::ranges::count(record_.drained_names, node_name) > 0 || drains_.is_drained(node_name);
}

std::vector<std::string> DiskCheck::list_awaited_drained_keepers() const {
  std::vector<std::string> names;
  for (const auto& [id, link] : links_) {
    if (is_drained(link.keeper.name) && !is_lost(link) && !is_released(link)) names.push_back(link.keeper.name);
  }
  return names;
}

void DiskCheck::update_links() {
  std::vector<Member> keepers = record_.keepers.keepers;
  std::ranges::copy(record_.previous_keepers.keepers, std::back_inserter(keepers));
  std::erase_if(links_, [&](const auto& entry) { return std::ranges::count(keepers, entry.first, &Member::id) == 0; });
  for (const Member& keeper : keepers) {
    const auto [entry, is_new] = links_.try_emplace(keeper.id);
    entry->second.keeper = keeper;
    if (is_new) entry->second.scope.spawn(run_link(entry->second));
  }
}

Task<> DiskCheck::run_link(Link& link) {
  while (true) {
    for (Backoff backoff(kMinRetryDelay, kMaxRetryDelay); !co_await send_position(link);) {
      if (!link.failure_time) {
        link.failure_time = get_time();
        publish_to_all_keepers();
      }
      update_verdict();
      if (needs_replacement(link)) schedule_review();
      co_await sleep_for(kMinRetryDelay);
      co_await link.retry_due.wait_for(backoff.draw_delay());
    }
    link.failure_time.reset();
    update_verdict();
    if (!link.is_request_due && has_offset(link, 0)) co_await link.request_due.wait_for(draw_jitter(kRefreshInterval));
  }
}

Task<bool> DiskCheck::send_position(Link& link, std::string relay_name) {
  // The record of this boot, and what the replaced position has shown, must outlast that position.
  if (!has_offset(link, 0)) co_await node_.store.sync();
  if (relay_name.empty()) {
    link.is_request_due = false;
    link.is_request_running = true;
    link.request_time = get_time();
  }
  const KeepPositionRequest request{link.keeper.id,
                                    node_.self,
                                    {node_.self.boot, published_offset_, record_.boots.back().number},
                                    link.stored.value_or(LogPosition{}),
                                    relay_name.empty() ? "" : link.keeper.name};
  const Result<KeepPositionReply> reply =
      co_await node_.transport.call(relay_name.empty() ? link.keeper.name : relay_name, request);
  if (relay_name.empty()) link.is_request_running = false;
  if (!reply || reply->node.name != link.keeper.name) {
    link.is_erased |= needs_replacement(link) &&
                      std::ranges::count(node_.transport.list_nodes(), link.keeper.name, &NodeEntry::name) == 0;
    co_return false;
  }
  link.is_erased = reply->node.id != link.keeper.id;
  if (link.is_erased || node_.is_banned(link.keeper.id)) co_return false;
  link.epoch = reply->epoch;
  // A relayed reply can be overtaken.
  if (reply->position.boot != node_.self.boot || !has_offset(link, reply->position.offset))
    link.stored = reply->position;
  answered_.notify_all();
  check_position(reply->position, link.keeper.name);
  record_drain_state(link.keeper.name, reply->is_draining);
  if (has_other_epoch(link)) schedule_review();
  co_return true;
}

// A position that has reached fewer keepers than the write quorum still refutes the disk, so all get time to answer.
void DiskCheck::update_verdict() {
  const auto has_result = [](const Link& link) { return link.stored || link.failure_time; };
  if (std::ranges::all_of(std::views::values(links_), has_result)) initial_check_.set_value({});
  const auto has_answered = [&](const Member& keeper) {
    const Link& link = links_.at(keeper.id);
    return link.stored && !has_other_epoch(link);
  };
  const std::size_t answer_count = std::ranges::count_if(record_.keepers.keepers, has_answered);
  is_confirmed_ |= initial_check_.is_ready() && answer_count >= record_.keepers.get_read_quorum();
}

bool DiskCheck::has_offset(const Link& link, std::uint64_t offset) const {
  return link.stored && link.stored->boot == node_.self.boot && link.stored->offset >= offset;
}

bool DiskCheck::is_lost(const Link& link) const {
  return link.is_erased || node_.is_banned(link.keeper.id) || (link.failure_time && is_released(link));
}

bool DiskCheck::is_released(const Link& link) const {
  const NodeId id = link.keeper.id;
  const PeerDrain* drain = drains_.find_drain(link.keeper.name);
  const std::uint64_t drain_epoch = drain != nullptr && drain->keeper_epoch.node == id ? drain->keeper_epoch.number : 0;
  return std::max(link.epoch, drain_epoch) >
         std::max(record_.keepers.get_epoch(id), record_.previous_keepers.get_epoch(id));
}

bool DiskCheck::has_other_epoch(const Link& link) const {
  return link.stored && link.epoch != record_.keepers.get_epoch(link.keeper.id);
}

bool DiskCheck::needs_replacement(const Link& link) const {
  return is_lost(link) || is_drained(link.keeper.name) || has_other_epoch(link) ||
         (link.failure_time && get_time() >= *link.failure_time + kReplacementDelay);
}

bool DiskCheck::has_write_quorum(const KeeperSet& set, const std::function<bool(const Link&)>& is_counted) const {
  return std::ranges::count_if(set.keepers, [&](const Member& keeper) {
           const Link& link = links_.at(keeper.id);
           return is_lost(link) || is_counted(link);
         }) >= set.write_quorum;
}

Task<> DiskCheck::run_initial_check() {
  update_verdict();
  co_await initial_check_.wait_for(kInitialCheckTimeout);
  initial_check_.set_value({});
  update_verdict();
}

Task<> DiskCheck::run_periodic_publications() {
  const auto count_modifications = [&] { return node_.store.get_modification_count() - exempt_modification_count_; };
  for (std::uint64_t published_count = 0;; co_await sleep_for(kPublicationInterval)) {
    while (count_modifications() == published_count) co_await synced_.wait();
    published_count = count_modifications();
    co_await node_.store.sync();
    start_publication();
  }
}

Task<> DiskCheck::run_keeper_reviews() {
  co_await initial_check_;
  for (Backoff backoff(kMinRetryDelay, kReviewInterval); !node_.is_self_banned();) {
    if (record_.previous_keepers.keepers.empty()) co_await review_keepers();
    if (record_.previous_keepers.keepers.empty()) {
      if (is_review_due_) continue;
      review_ended_.notify_all();
      co_await review_due_.wait_for(backoff.draw_delay());
      continue;
    }
    co_await publish_position({});
    record_.previous_keepers = {};
    save_record();
    update_links();
  }
}

bool DiskCheck::can_change_keepers() const {
  // New keepers cannot confirm the earlier boots, so the hosts of the present ones get time to boot.
  const std::size_t remaining_count = std::ranges::count_if(std::views::values(links_), [&](const Link& link) {
    return !is_lost(link) && !has_other_epoch(link) && !(link.failure_time && is_drained(link.keeper.name));
  });
  const bool awaits_confirmation = record_.boots.size() > 1 && remaining_count >= record_.keepers.get_read_quorum() &&
                                   get_state(record_.boots[record_.boots.size() - 2].id) == DiskState::unrefuted;
  if (awaits_confirmation && get_time() < start_time_ + kConfirmationTimeout) return false;
  // Otherwise the change could not finish.
  return has_write_quorum(record_.keepers, [](const Link& link) { return link.stored && !link.failure_time; });
}

Task<> DiskCheck::review_keepers() {
  is_review_due_ = false;
  if (!can_change_keepers()) co_return;
  KeeperSet fit_set = record_.keepers;
  std::erase_if(fit_set.keepers, [&](const Member& keeper) { return needs_replacement(links_.at(keeper.id)); });
  KeeperSet chosen = co_await choose_keepers(node_, std::move(fit_set));
  if (chosen == record_.keepers) co_return;
  const auto get_names = [](const KeeperSet& set) { return std::views::transform(set.keepers, &Member::name); };
  log_message(LogLevel::info, "the keepers change from [{}] to [{}]", fmt::join(get_names(record_.keepers), ", "),
              fmt::join(get_names(chosen), ", "));
  if (!is_confirmed_) mark_earlier_boots_unchecked(record_.boots);
  record_.previous_keepers = std::exchange(record_.keepers, std::move(chosen));
  save_record();
  update_links();
}

}  // namespace fhv
