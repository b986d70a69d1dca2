#pragma once

// The limits of a sharded volume are one token bucket, on the owner of its root (journal/decisions/shards.md).

#include <set>

#include "protocol/limit_messages.h"
#include "replication/owner_pipeline.h"

namespace fhv {

class Volume;
class VolumeClient;
struct HandlerContext;

// Reports what the owner of a further shard has served to the root, and delays its next requests as the root answers.
// No request waits for a report. While the root does not answer, the shard serves its share of the limits.
class LimitReporter {
 public:
  LimitReporter(Volume& volume, OwnerPipeline& pipeline) : volume_(volume), pipeline_(pipeline) {}

  // These have no effect unless the volume is a further shard with a limit.
  void handle_activation();
  void learn_shard_count(std::uint32_t shard_count);
  void record_request(std::size_t byte_count);
  bool is_using_share() const { return is_running_ && (!has_root_limits_ || !receiver_); }

 private:
  bool is_limited_shard() const;
  void apply_share();
  Task<> run_reports();
  Task<Result<ChargeLimitsReply>> send_report();
  Task<Result<ChargeLimitsReply>> call_member(Role role, ChargeLimitsRequest request);
  Task<> locate_root();
  // Yields true if one of the nodes has a record of the root.
  Task<bool> ask_for_root(std::vector<std::string> node_names);

  Volume& volume_;
  OwnerPipeline& pipeline_;
  ChargeLimitsRequest unreported_;
  std::optional<Configuration> root_;           // The latest known.
  std::optional<Role> receiver_ = Role::owner;  // The root's member that gets the reports. Empty after a failure.
  std::uint32_t shard_count_ = 0;               // The highest known, or 0.
  bool has_root_limits_ = false;                // The latest report has succeeded.
  bool is_running_ = false;
};

// On a root, lowers the limits by the shares of the shards that may be serving without reporting. An idle
// shard does not report either, so it polls them, but only while the others use more than one share.
class ShareReserver {
 public:
  ShareReserver(Volume& volume, OwnerPipeline& pipeline) : volume_(volume), pipeline_(pipeline) {}

  // These have no effect unless the volume is the root of a sharded one with a limit.
  // After the growth of a tree or a bucket, tells its shards their number.
  void handle_activation();
  // For each charge to the root's limits.
  void record_charge(std::uint32_t shard_index, std::uint64_t request_count, std::uint64_t byte_count);

 private:
  bool is_limited_root() const;
  Task<> announce_shard_count();
  Task<> run_polls();
  Task<Status> poll_shard(VolumeClient& root, std::uint32_t index, std::uint64_t& reserved_count);
  // Yields true only if the shard's owner answers that it does not use its share.
  Task<bool> confirm_share_unused(VolumeClient& root, std::uint32_t index);

  Volume& volume_;
  OwnerPipeline& pipeline_;
  // Since the previous poll.
  std::uint64_t request_count_ = 0, byte_count_ = 0;
  std::set<std::uint32_t> reporting_indexes_;
  bool is_running_ = false;
};

void add_limit_handler(Dispatcher& dispatcher, HandlerContext& context);

}  // namespace fhv
