#include "node/roles/shared_limits.h"

#include "io/task_pool.h"
#include "node/handlers/handlers.h"
#include "node/roles/owner_role.h"
#include "node/roles/owner_work.h"

namespace fhv {
namespace {

constexpr CallOptions kRootCall{.timeout = 500ms};
constexpr Duration kMinReportInterval = 2ms;
constexpr std::size_t kSearchWindowSize = 32;  // Nodes that are asked for the root at a time.
constexpr Duration kMinPollInterval = 1s, kPollIntervalPerShard = 50ms;
constexpr Duration kPollTimeout = 1500ms;         // It includes the search for a shard that has moved.
constexpr Duration kReservationInterval = 100ms;  // During a round of polls.
constexpr std::size_t kMaxRunningPollCount = 64;

Task<Result<ChargeLimitsReply>> handle_charge(HandlerContext& context, ChargeLimitsRequest request) {
  Volume* volume = context.volumes.find_volume(request.volume);
  if (volume == nullptr) {
    co_return make_error(ErrorCode::not_found, "node {} has no record of volume {:016x}", context.node.self.name,
                         request.volume.value);
  }
  if (std::exchange(request.needs_relay, false)) {
    const std::string owner_name = volume->get_configuration().owner.name;
    co_return co_await context.node.transport.call(owner_name, request, kRootCall);
  }
  if (volume->get_owner() == nullptr || !volume->get_owner()->is_active())
    co_return volume->refuse_in_state("account for");
  if (has_parent(volume->get_configuration().properties)) {
    LimitReporter& reporter = volume->get_owner()->get_limit_reporter();
    reporter.learn_shard_count(request.shard_count);
    co_return ChargeLimitsReply{.is_using_share = reporter.is_using_share()};
  }
  volume->get_owner()->get_share_reserver().record_charge(request.shard_index, request.request_count,
                                                          request.byte_count);
  const Instant start = volume->get_owner()->get_pipeline()->charge_shard(request.request_count, request.byte_count);
  const VolumeProperties& properties = volume->get_configuration().properties;
  const Instant now = get_time();
  co_return ChargeLimitsReply{properties.iops_limit, properties.bandwidth_limit,
                              static_cast<std::uint64_t>((std::max(start, now) - now) / 1us)};
}

}  // namespace

bool LimitReporter::is_limited_shard() const {
  const VolumeProperties& properties = volume_.get_configuration().properties;
  return has_parent(properties) && get_limits(properties) != RateLimits{};
}

void LimitReporter::handle_activation() {
  if (!is_limited_shard() || volume_.get_configuration().properties.kind == VolumeKind::block) return;
  apply_share();
  volume_.spawn(locate_root());
}

void LimitReporter::learn_shard_count(std::uint32_t shard_count) {
  if (!is_limited_shard() || shard_count <= shard_count_) return;
  shard_count_ = shard_count;
  if (!has_root_limits_) apply_share();
}

void LimitReporter::apply_share() {
  const VolumeProperties& properties = volume_.get_configuration().properties;
  const std::uint64_t index = get_shard_index(properties);
  // The shares 1 / (index * (index + 1)) sum to less than 1, whatever the count is.
  std::uint64_t share_count = shard_count_ > index ? shard_count_ : index * (index + 1);
  if (properties.kind == VolumeKind::block) share_count = 1;
  has_root_limits_ = false;
  pipeline_.set_limits(divide_limits(get_limits(properties), share_count), Instant::min());
}

void LimitReporter::record_request(std::size_t byte_count) {
  if (!is_limited_shard()) return;
  ++unreported_.request_count;
  unreported_.byte_count += byte_count;
  if (!std::exchange(is_running_, true)) volume_.spawn(run_reports());
}

Task<> LimitReporter::run_reports() {
  // Only a successful report ends a debt at the rate of the share, which can last for minutes.
  bool has_share_debt = false;
  for (Backoff backoff(10ms, 10s); unreported_.request_count > 0 || std::exchange(has_share_debt, false);) {
    if (const Result<ChargeLimitsReply> reply = co_await send_report()) {
      pipeline_.set_limits({reply->iops_limit, reply->bandwidth_limit}, get_time() + reply->delay_us * 1us);
      has_root_limits_ = true;
      backoff = Backoff(10ms, 10s);
      co_await sleep_for(kMinReportInterval);
    } else {
      apply_share();
      co_await sleep_for(backoff.draw_delay());
      co_await locate_root();
      // What the shard serves within its share is not charged later, which would stall the others.
      unreported_ = {.request_count = std::min<std::uint64_t>(unreported_.request_count, 1)};
      has_share_debt = pipeline_.get_next_start() > get_time();
    }
  }
  is_running_ = false;
}

Task<Result<ChargeLimitsReply>> LimitReporter::send_report() {
  if (!root_) co_await locate_root();
  ChargeLimitsRequest request = std::exchange(unreported_, {});
  if (!root_) co_return make_error(ErrorCode::unreachable, "no node knows the root of volume '{}'", volume_.get_name());
  request.volume = root_->volume;
  request.shard_index = get_shard_index(volume_.get_configuration().properties);
  // Every request to a data shard follows one to its root or to a range.
  if (root_->properties.kind != VolumeKind::block && is_data_shard(volume_.get_configuration().properties))
    request.request_count = 0;
  if (receiver_) co_return co_await call_member(*receiver_, request);
  Result<ChargeLimitsReply> reply = co_await call_member(Role::owner, request);
  request = {.volume = request.volume,
             .shard_index = request.shard_index};  // The owner may have charged a request whose reply was lost.
  if (!reply) reply = co_await call_member(Role::mirror, request);
  if (!reply) reply = co_await call_member(Role::witness, request);
  co_return reply;
}

Task<Result<ChargeLimitsReply>> LimitReporter::call_member(Role role, ChargeLimitsRequest request) {
  request.needs_relay = role != Role::owner;
  Result<ChargeLimitsReply> reply =
      co_await volume_.get_node().transport.call(get_member(*root_, role).name, request, kRootCall);
  receiver_ = reply ? std::optional(role) : std::nullopt;
  co_return reply;
}

// Any record of the root leads to a later one, so the search of the fleet ends at the first.
Task<> LimitReporter::locate_root() {
  if (root_) {
    std::vector<std::string> member_names = {root_->owner.name, root_->mirror.name, root_->witness.name};
    if (co_await ask_for_root(std::move(member_names))) co_return;
  }
  const std::vector<NodeEntry> nodes = volume_.get_node().transport.list_nodes();
  for (std::size_t start = 0; start < nodes.size(); start += kSearchWindowSize) {
    std::vector<std::string> names;
    for (std::size_t index = start; index < std::min(nodes.size(), start + kSearchWindowSize); ++index)
      names.push_back(nodes[index].name);
    if (co_await ask_for_root(std::move(names))) co_return;
  }
}

Task<bool> LimitReporter::ask_for_root(std::vector<std::string> node_names) {
  const LocateRequest request{.volume = get_root_id(volume_.get_configuration())};
  std::vector<Task<Result<VolumeStatus>>> calls;
  calls.reserve(node_names.size());
  for (const std::string& name : node_names)
    calls.push_back(volume_.get_node().transport.call(name, request, kRootCall));
  bool is_found = false;
  for (Result<VolumeStatus>& status : co_await await_all(std::move(calls))) {
    if (!status || volume_.get_node().is_banned(status->node.id)) continue;
    is_found = true;
    if (!root_ || status->configuration.generation > root_->generation) root_ = std::move(status->configuration);
    learn_shard_count(count_shards(root_->properties));
  }
  co_return is_found;
}

bool ShareReserver::is_limited_root() const {
  const VolumeProperties& properties = volume_.get_configuration().properties;
  return get_limits(properties) != RateLimits{} && !has_parent(properties) && count_shards(properties) > 1;
}

void ShareReserver::handle_activation() {
  const Configuration& configuration = volume_.get_configuration();
  if (is_limited_root() && configuration.properties.kind != VolumeKind::block &&
      configuration.properties.shard_groups.back().root_generation + 1 == configuration.generation)
    volume_.spawn(announce_shard_count());
}

Task<> ShareReserver::announce_shard_count() {
  LocalVolume root(volume_);
  std::uint64_t unanswered_count = 0;
  std::vector<Task<Status>> polls;
  for (std::uint32_t index = 1; index < count_shards(volume_.get_configuration().properties); ++index)
    polls.push_back(poll_shard(root, index, unanswered_count));
  std::ignore = co_await await_first_failure(std::move(polls), kMaxRunningPollCount);
}

void ShareReserver::record_charge(std::uint32_t shard_index, std::uint64_t request_count, std::uint64_t byte_count) {
  if (!is_limited_root()) return;
  request_count_ += request_count;
  byte_count_ += byte_count;
  reporting_indexes_.insert(shard_index);
  if (!std::exchange(is_running_, true)) volume_.spawn(run_polls());
}

Task<> ShareReserver::run_polls() {
  const VolumeProperties properties = volume_.get_configuration().properties;
  const std::uint32_t shard_count = count_shards(properties);
  const RateLimits share = divide_limits(get_limits(properties), shard_count);
  const Duration interval = std::max(kMinPollInterval, shard_count * kPollIntervalPerShard);
  // A volume that is held to one share uses about that much, so half of it keeps the reservation.
  const auto needs_poll = [&](std::uint64_t amount, std::uint64_t rate) {
    return rate != 0 && 2 * static_cast<double>(amount) > static_cast<double>(rate) * (interval / 1.0s);
  };
  LocalVolume root(volume_);
  std::uint64_t reserved_count = 0;
  const auto reserve_shares = [&](std::uint64_t count) {
    const auto subtract_shares = [&](std::uint64_t limit, std::uint64_t rate) {
      return std::max(limit - std::min(limit, count * rate), rate);
    };
    pipeline_.set_limits({subtract_shares(properties.iops_limit, share.iops),
                          subtract_shares(properties.bandwidth_limit, share.bandwidth)},
                         Instant::min());
  };
  do {
    co_await sleep_for(interval);
    const bool is_busy = needs_poll(request_count_, share.iops) || needs_poll(byte_count_, share.bandwidth);
    std::vector<Task<Status>> polls;
    for (std::uint32_t index = 1; is_busy && index < shard_count; ++index) {
      if (!reporting_indexes_.contains(index)) polls.push_back(poll_shard(root, index, reserved_count));
    }
    request_count_ = byte_count_ = 0;
    const std::uint64_t previous_count = std::exchange(reserved_count, 0);
    reporting_indexes_.clear();
    TaskScope scope;
    const Future<Status> round = start_task(scope, await_first_failure(std::move(polls), kMaxRunningPollCount));
    while (!co_await round.wait_for(kReservationInterval)) reserve_shares(std::max(previous_count, reserved_count));
    reserve_shares(reserved_count);
  } while (reserved_count != 0 || !reporting_indexes_.empty());
  is_running_ = false;
}

Task<Status> ShareReserver::poll_shard(VolumeClient& root, std::uint32_t index, std::uint64_t& reserved_count) {
  TaskScope scope;
  const Future<bool> is_unused = start_task(scope, confirm_share_unused(root, index));
  // A late shard may be using its share meanwhile.
  co_await is_unused.wait_for(kRootCall.timeout);
  ++reserved_count;
  if (co_await is_unused.wait_for(kPollTimeout - kRootCall.timeout) && is_unused.get_value()) --reserved_count;
  co_return Status();
}

Task<bool> ShareReserver::confirm_share_unused(VolumeClient& root, std::uint32_t index) {
  const Configuration& configuration = root.get_configuration();
  const ChargeLimitsRequest poll{.volume = get_shard_id(configuration.volume, configuration.properties, index),
                                 .shard_count = count_shards(configuration.properties)};
  const Result<std::shared_ptr<VolumeClient>> shard = co_await root.open_shard(poll.volume);
  if (!shard) co_return false;
  const auto call_owner = [&] {
    return volume_.get_node().transport.call((*shard)->get_configuration().owner.name, poll, kRootCall);
  };
  Result<ChargeLimitsReply> reply = co_await call_owner();
  if (!reply && co_await (*shard)->wait_until_attached(kRootCall.timeout)) reply = co_await call_owner();
  co_return reply && !reply->is_using_share;
}

void add_limit_handler(Dispatcher& dispatcher, HandlerContext& context) {
  add_administrator_handler<ChargeLimitsRequest>(dispatcher, context, handle_charge);
}

}  // namespace fhv
