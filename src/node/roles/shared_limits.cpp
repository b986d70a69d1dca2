#include "node/roles/shared_limits.h"

#include "node/handlers/handlers.h"
#include "node/roles/owner_role.h"

namespace fhv {
namespace {

constexpr CallOptions kRootCall{.timeout = 500ms};
constexpr Duration kMinReportInterval = 2ms;
constexpr std::size_t kSearchWindowSize = 32;  // Nodes that are asked for the root at a time.

Task<Result<ChargeLimitsReply>> handle_charge(HandlerContext& context, ChargeLimitsRequest request) {
  Volume* root = context.volumes.find_volume(request.root);
  if (root == nullptr) {
    co_return make_error(ErrorCode::not_found, "node {} has no record of volume {:016x}", context.node.self.name,
                         request.root.value);
  }
  if (std::exchange(request.needs_relay, false)) {
    const std::string owner_name = root->get_configuration().owner.name;
    co_return co_await context.node.transport.call(owner_name, request, kRootCall);
  }
  if (root->get_owner() == nullptr || !root->get_owner()->is_active()) co_return root->refuse_in_state("account for");
  const Instant start = root->get_owner()->get_pipeline()->charge_shard(request.request_count, request.byte_count);
  const VolumeProperties& properties = root->get_configuration().properties;
  const Instant now = get_time();
  co_return ChargeLimitsReply{properties.iops_limit, properties.bandwidth_limit,
                              static_cast<std::uint64_t>((std::max(start, now) - now) / 1us)};
}

}  // namespace

void LimitReporter::record_request(std::size_t byte_count) {
  const VolumeProperties& properties = volume_.get_configuration().properties;
  if (!has_parent(properties) || (properties.iops_limit == 0 && properties.bandwidth_limit == 0)) return;
  ++unreported_.request_count;
  unreported_.byte_count += byte_count;
  if (!std::exchange(is_running_, true)) volume_.spawn(run_reports());
}

Task<> LimitReporter::run_reports() {
  const VolumeProperties& properties = volume_.get_configuration().properties;
  // Only a successful report ends a debt at the rate of the share, which can last for minutes.
  bool has_share_debt = false;
  for (Backoff backoff(10ms, 10s); unreported_.request_count > 0 || std::exchange(has_share_debt, false);) {
    if (const Result<ChargeLimitsReply> reply = co_await send_report()) {
      pipeline_.set_limits({reply->iops_limit, reply->bandwidth_limit}, get_time() + reply->delay_us * 1us);
      backoff = Backoff(10ms, 10s);
      co_await sleep_for(kMinReportInterval);
    } else {
      pipeline_.set_limits({properties.iops_limit, properties.bandwidth_limit}, Instant::min());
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
  request.root = root_->volume;
  // Every request to a data shard follows one to its root or to a range.
  if (root_->properties.kind != VolumeKind::block && is_data_shard(volume_.get_configuration().properties))
    request.request_count = 0;
  if (receiver_) co_return co_await call_member(*receiver_, request);
  Result<ChargeLimitsReply> reply = co_await call_member(Role::owner, request);
  request = {.root = request.root};  // The owner may have charged a request whose reply was lost.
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
  }
  co_return is_found;
}

void add_limit_handler(Dispatcher& dispatcher, HandlerContext& context) {
  add_administrator_handler<ChargeLimitsRequest>(dispatcher, context, handle_charge);
}

}  // namespace fhv
