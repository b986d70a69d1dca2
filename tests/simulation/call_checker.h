#pragma once

#include "protocol/admin_messages.h"
#include "protocol/client_messages.h"
#include "protocol/peer_messages.h"
#include "simulation/oracle.h"

namespace fhv::simulation {

// Checks each reply of a node, at the moment at which it is sent, against the oracle and the stores.
class CallChecker {
 public:
  CallChecker(SimulatedCluster& cluster, Oracle& oracle, Report& report);

 private:
  // What was true when a request arrived.
  struct Arrival {
    const SimulatedHost* host = nullptr;
    Target target;
    Instant time;
    bool is_current = false;     // The target names this node and the generation of its record.
    bool is_superseded = false;  // Some node has installed a later generation.
    bool is_detached = false;
  };

  ReplyObserver observe_call(const ReceivedCall& call);
  Arrival capture_arrival(const SimulatedHost& host, const Target& target);
  ReplyObserver observe_io(const SimulatedHost& host, const IoRequest& request);
  void check_acknowledgement(const Arrival& arrival, const RequestId& id);
  ReplyObserver observe_verb(const SimulatedHost& host, const VerbRequest& request);
  ReplyObserver observe_subscription(const SubscribeRequest& request);
  ReplyObserver observe_scan(const SimulatedHost& host);
  ReplyObserver observe_exchange(const SimulatedHost& host, const ExchangeRequest& request);
  ReplyObserver observe_forward(const SimulatedHost& host, const ForwardRequest& request);
  void observe_mutation(VolumeId volume, const Mutation& mutation);
  void check_durable_promise(const SimulatedHost& host, const ExchangeRequest& request);

  SimulatedCluster& cluster_;
  Oracle& oracle_;
  Report& report_;
  std::map<std::pair<std::string, std::uint64_t>, Sequence> request_sequences_;  // By slot key and request number.
  std::map<std::pair<ClientId, Generation>, std::uint64_t> served_epochs_;
  std::map<std::tuple<VolumeId, Generation, NodeId>, Ballot> majority_ballots_;
  std::map<std::tuple<VolumeId, Generation, BootId>, Ballot> undeclared_ballots_;  // Only the witness has granted them.
  std::set<std::pair<std::string, Verb>> successful_verbs_;                        // By the unique initiator.
};

}  // namespace fhv::simulation
