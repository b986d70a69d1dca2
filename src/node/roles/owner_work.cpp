#include "node/roles/owner_work.h"

#include "base/log.h"
#include "node/roles/owner_role.h"

namespace fhv {
namespace {

// Outlasts a failover of a shard.
constexpr Duration kShardRetryTimeout = 10s;
constexpr Duration kMaxPollInterval = 100ms;

Backoff make_backoff() { return {1ms, 1s}; }

}  // namespace

LocalVolume::RoutedRoot::RoutedRoot(Transport& transport, const Configuration& configuration)
    : context{transport}, volume(context, {kShardRetryTimeout}, configuration) {}

Task<Result<IoReply>> LocalVolume::execute(IoCall call) {
  const Configuration& configuration = get_configuration();
  IoRequest request{.target = {configuration.volume, configuration.owner.id, configuration.generation},
                    .client = id_,
                    .command = std::move(call.command),
                    .data = std::move(call.data),
                    .snapshot_command = std::move(call.snapshot_command)};
  if (call.is_mutation) request.request_id = RequestId{id_, 0, ++last_request_number_};
  Result<IoReply> reply = co_await volume_.get_owner()->get_pipeline()->execute(std::move(request));
  if (call.is_mutation) volume_.get_owner()->schedule_commit_report();
  co_return reply;
}

Task<Status> LocalVolume::wait_until_attached(Duration /*timeout*/) {
  co_return volume_.get_owner()->is_serving() ? Status() : volume_.refuse_in_state("serve");
}

const Configuration& LocalVolume::get_configuration() const { return volume_.get_configuration(); }

Task<Result<std::shared_ptr<VolumeClient>>> LocalVolume::open_shard(VolumeId shard) {
  if (!routed_root_) routed_root_.emplace(volume_.get_node().transport, get_configuration());
  return routed_root_->volume.open_shard(shard);
}

void StepLoop::notify() {
  is_notified_ = true;
  notified_.notify_all();
  if (!std::exchange(is_running_, true)) volume_.spawn(run_steps());
}

Task<> StepLoop::run_steps() {
  std::string last_message;
  for (Backoff backoff = make_backoff(); volume_.get_owner()->is_active();) {
    is_notified_ = false;
    const Result<Progress> progress = co_await run_step_();
    if (progress == Progress::idle && !is_notified_) break;
    // A paused pipeline never resumes in this generation.
    if (!volume_.get_owner()->is_serving()) break;
    if (!progress && std::exchange(last_message, progress.error().message) != progress.error().message)
      log_message(LogLevel::info, "volume '{}': {} is retried: {}", volume_.get_name(), description_, last_message);
    if (is_notified_ || progress == Progress::advanced) {
      backoff = make_backoff();
    } else {
      co_await notified_.wait_for(std::min(backoff.draw_delay(), progress ? kMaxPollInterval : Duration::max()));
    }
  }
  is_running_ = false;
}

}  // namespace fhv
