#pragma once

#include "client/caller_connection.h"
#include "client/client.h"
#include "client/open_lease.h"
#include "client/owner_tracker.h"
#include "volume/request_class.h"

namespace fhv {

// Sends requests to the owner that an OwnerTracker names, and decides when to resend them (R10, R11).
class RoutedVolume final : public VolumeClient {
 public:
  RoutedVolume(RoutingContext& context, ClientOptions options, Configuration configuration);

  Task<Result<IoReply>> execute(IoCall call) override;
  Task<Status> wait_until_attached(Duration timeout) override;
  const Configuration& get_configuration() const override { return tracker_.get_configuration(); }
  void record_base(CallerConnection& connection) override;
  std::shared_ptr<void> hold_open(HoldMode mode) override { return open_lease_.acquire_hold(mode); }
  std::shared_ptr<void> hold_snapshot_open(std::uint64_t cut, HoldMode mode) override;
  void record_stateless_use() override { stateless_lease_.renew_lease(transport_, get_configuration()); }
  Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId shard) override;
  // True if a node has accepted the credential but denied a request, and no request has succeeded since.
  bool is_access_denied() const { return is_access_denied_; }

 private:
  // One transmission of a request.
  struct Attempt : boost::intrusive::list_base_hook<Waiter::AutoUnlink> {
    Future<Result<Bytes>> reply;
    NodeId owner_id;
    BootId owner_boot;
    std::string route_name;
    Instant reroute_time;  // From then on, another route to the same owner supersedes it.
    bool is_late = false;  // Unanswered for kLateRequestTimeout.
  };
  // The slots that one RequestClass may hold at a time.
  struct SlotShare {
    const std::size_t max_count;
    std::size_t used_count = 0;
    Signal slot_freed;
  };
  class MutationGuard;
  enum class Reaction : std::uint8_t { fail, resend, wait_for_attachment, wait_for_failover, back_off };

  Task<Status> locate_shard(VolumeId shard);
  SlotShare& get_slot_share(RequestClass request_class);
  Task<Result<IoReply>> send_for_connection(IoRequest& request, RequestClass request_class,
                                            CallerConnection& connection, LivenessProof::ProbeLock& probe_lock,
                                            Duration reroute_delay);
  Task<Result<IoReply>> send_attempt(IoRequest& request, RequestClass request_class, Duration reroute_delay);
  Reaction classify_failure(const IoRequest& request, const Error& error);
  Task<bool> wait_before_resend(Reaction reaction, std::uint64_t report_count, Instant retry_start_time,
                                int failure_count, Duration retry_timeout);
  void handle_advance();
  void abandon_superseded_attempts();
  Duration get_failover_timeout() const;
  std::unexpected<Error> make_deleted_error() const;

  RoutingContext& context_;
  Transport& transport_ = context_.transport;
  const ClientOptions options_;
  const ClientId client_id_ = draw_id<ClientId>();
  std::uint64_t epoch_ = 1;
  std::uint64_t last_request_number_ = 0;
  Instant last_send_time_;
  bool is_access_denied_ = false;
  // The volume stores one result per slot, so the most recently freed slot is reused first.
  std::vector<std::uint32_t> free_slots_;
  std::uint32_t slot_count_ = 0;
  // Data can wait for a limit or for another client, which must delay neither a fence nor a renewal.
  SlotShare control_slots_{kReservedSlotCount};
  SlotShare renewal_slots_{kReservedSlotCount};
  SlotShare data_slots_{kMaxDataMutationCount};
  boost::intrusive::list<Attempt, boost::intrusive::constant_time_size<false>> attempts_;
  SharedPositions own_positions_;  // Used without ClientOptions::shared_positions.
  SharedPositions::Entry& shared_entry_;
  OwnerTracker tracker_;
  OpenLease open_lease_{context_.leases, tracker_};
  StatelessLease stateless_lease_;
  std::map<std::uint64_t, OpenLease> snapshot_leases_;
  std::map<VolumeId, std::shared_ptr<VolumeClient>> shards_;
  std::map<VolumeId, Future<Status>> shard_searches_;  // The latest for each shard.
  TaskScope shard_search_scope_;
};

}  // namespace fhv
