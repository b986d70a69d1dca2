#pragma once

// The parts of an owner's background work that do not depend on its purpose. Each lasts for one generation.

#include "client/routed_volume.h"

namespace fhv {

class Volume;

// Sends requests to this generation's pipeline, so none can take effect in a later one.
class LocalVolume final : public VolumeClient {
 public:
  explicit LocalVolume(Volume& volume) : volume_(volume) {}

  // One mutation runs at a time.
  Task<Result<IoReply>> execute(IoCall call) override;
  Task<Status> wait_until_attached(Duration timeout) override;
  const Configuration& get_configuration() const override;
  // Also opens the root, or another shard of it.
  Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId shard) override;

 private:
  struct RoutedRoot {
    RoutedRoot(Transport& transport, const Configuration& configuration);
    RoutingContext context;
    RoutedVolume volume;
  };

  Volume& volume_;
  const ClientId id_ = draw_id<ClientId>();
  std::uint64_t last_request_number_ = 0;
  std::optional<RoutedRoot> routed_root_;
};

enum class Progress : std::uint8_t {
  idle,
  advanced,
  waiting,  // For another shard.
};

// Repeats a step until it finds no work, and again after each notification. `description` names the work in the log.
class StepLoop {
 public:
  StepLoop(Volume& volume, std::string_view description, std::function<Task<Result<Progress>>()> run_step)
      : volume_(volume), description_(description), run_step_(std::move(run_step)) {}

  void notify();

 private:
  Task<> run_steps();

  Volume& volume_;
  const std::string_view description_;
  const std::function<Task<Result<Progress>>()> run_step_;
  bool is_running_ = false;
  bool is_notified_ = false;
  Signal notified_;
};

}  // namespace fhv
