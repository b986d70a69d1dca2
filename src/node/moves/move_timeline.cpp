#include "node/moves/move_timeline.h"

#include <fmt/format.h>

namespace fhv {

void MoveTimeline::start_move() {
  step_start_time_ = get_time();
  durations_ = {};
}

void MoveTimeline::end_step(Step step) {
  if (!step_start_time_) return;
  const Instant now = get_time();
  durations_[std::to_underlying(step)] += now - std::exchange(*step_start_time_, now);
}

void MoveTimeline::end_transfer(Duration queued_time) {
  end_step(Step::transfer);
  Duration& transfer_time = durations_[std::to_underlying(Step::transfer)];
  queued_time = std::min(queued_time, transfer_time);
  transfer_time -= queued_time;
  durations_[std::to_underlying(Step::queue)] += queued_time;
}

std::optional<std::string> MoveTimeline::finish_move() {
  static constexpr std::string_view kNames[] = {"subscription", "queue",     "transfer", "comparison",
                                                "sync",         "admission", "handoff"};
  end_step(Step::handoff);
  if (!std::exchange(step_start_time_, std::nullopt)) return std::nullopt;
  std::string text;
  for (std::size_t index = 0; index < durations_.size(); ++index)
    text += fmt::format("{}{} {} us", index == 0 ? "" : ", ", kNames[index], durations_[index] / 1us);
  return text;
}

}  // namespace fhv
