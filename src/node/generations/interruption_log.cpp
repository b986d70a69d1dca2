#include "node/generations/interruption_log.h"

#include "node/volume.h"
#include "protocol/client_messages.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxEntryCount = 4;
constexpr std::uint32_t kLongPollMs = 1000;
constexpr int kMaxPollCount = 60;

// Yields false if the owner does not answer, or does not serve within kMaxPollCount polls.
Task<bool> wait_until_served(Volume& volume) {
  if (volume.get_role() == Role::owner) {
    while (volume.get_state() != LocalState::attached) co_await volume.get_change_signal().wait();
    co_return true;
  }
  const Configuration& configuration = volume.get_configuration();
  const LocateRequest request{
      .volume = configuration.volume, .generation = configuration.generation, .wait_ms = kLongPollMs};
  for (int poll_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    const Result<VolumeStatus> status = co_await volume.get_node().transport.call(configuration.owner.name, request);
    if (!status) break;
    const Generation generation = status->configuration.generation;
    if (generation > request.generation || (generation == request.generation && status->state == LocalState::attached))
      co_return true;
  }
  co_return false;
}

}  // namespace

void InterruptionLog::start_measurement(Volume& volume) {
  const Configuration& configuration = volume.get_configuration();
  if (configuration.generation <= 1 || configuration.is_deleted) detach_time_.reset();
  if (detach_time_ && !configuration.is_detached) volume.spawn(run_measurement(volume));
}

Task<> InterruptionLog::run_measurement(Volume& volume) {
  // The announcement of the generation is sent first.
  co_await defer_until_idle();
  const bool is_served = co_await wait_until_served(volume);
  const Duration duration = get_time() - *std::exchange(detach_time_, std::nullopt);
  if (!is_served) co_return;
  if (entries_.size() == kMaxEntryCount) entries_.erase(entries_.begin());
  entries_.push_back({volume.get_configuration().generation, static_cast<std::uint64_t>(duration / 1us)});
}

}  // namespace fhv
