#pragma once

#include <map>
#include <set>

#include "protocol/lease_messages.h"
#include "rpc/transport.h"

namespace fhv {

// Keeps one client's leases registered at their nodes. It sends nothing while they and the connections are unchanged.
class LeaseSessions {
 public:
  // The functions must not call the LeaseSessions.
  class Holder {
   public:
    virtual ~Holder() = default;
    virtual Lease describe_lease() const = 0;
    virtual void handle_status(const VolumeStatus& status) = 0;
    // Reports that the node has accepted the lease, or else has rejected it or not answered.
    virtual void handle_outcome(const std::string& node_name, bool is_accepted) = 0;
  };

  explicit LeaseSessions(Transport& transport) : transport_(transport) {}
  // Ends the sessions, since their connections belong to the transport.
  ~LeaseSessions();

  // Registers the lease, or its new state, until end_lease. `holder` must exist until then.
  void update_lease(const std::string& node_name, Holder& holder);
  void end_lease(const std::string& node_name, const Holder& holder);

 private:
  struct Session {
    std::map<ClientId, Holder*> holders;
    std::map<ClientId, Lease> unsent_leases;
    bool needs_replacement = true;  // The node's leases are unknown, so the next update replaces them.
    bool is_connected = false;
    bool is_watching = false;
    Signal changed;
  };

  Task<> run_session(std::string node_name);
  // Yields once an update is due. At `retry_time`, that is a replacement.
  static Task<> wait_for_update(Session& session, Instant retry_time);
  UpdateLeasesRequest take_update(Session& session, std::uint64_t base_number);
  Task<> run_watch(std::string node_name, Session& session);
  static void report_outcomes(const std::string& node_name, const Session& session, const std::vector<Lease>& leases,
                              const Result<LeaseSessionReply>& reply);
  static void report_statuses(const Session& session, const std::vector<VolumeStatus>& statuses);

  Transport& transport_;
  ClientId id_;
  std::uint64_t last_update_number_ = 0;
  std::map<std::string, Session> sessions_;
  TaskScope scope_;
};

}  // namespace fhv
