#pragma once

#include <map>
#include <string>
#include <vector>

#include "options.h"
#include "state.h"

namespace fhv::model {

// The transition relation and the invariants. Where the code chooses among successors, the model tries each.
class Protocol {
 public:
  explicit Protocol(const Options& options) : options_(options) {}

  State make_initial_state();
  // The result is valid until the next call.
  const std::vector<Transition>& expand_state(const State& state);
  std::string format_action(const Action& action) const;

 private:
  // protocol.cpp: queries, and the effects that several transitions share.
  Value intern_configuration(const Configuration& configuration);
  Value make_value(int owner, int mirror, int witness, WriteSet final_writes);
  Configuration get_configuration(const State& state, int generation) const {
    return values_[state.chosen[generation]];
  }
  Configuration get_own_configuration(int node) const {
    return get_configuration(state_, state_.nodes[node].disk.generation);
  }
  int find_role(const State& state, int generation, int node) const;
  int get_role(const State& state, int node) const { return find_role(state, state.nodes[node].disk.generation, node); }
  int get_proposer(const State& state, const Message& message) const;
  bool is_in_listed_boot(const State& state, int node) const;
  bool can_vote(const State& state, int node) const;
  bool covers_start(const State& state, int node) const;
  bool is_active_copy(const State& state, int node, int generation, bool ignores_boot = false) const;
  bool can_serve(const State& state, int node, int generation, int role) const;
  WriteSet get_own_writes(int node) const;
  // Returns the next state for the caller to modify. The reference is valid until the next call.
  State& add_transition(const char* name, int node, int argument = -1, Value value = 0);
  static void send_message(State& state, const Message& message);
  void install_generation(State& state, int node, int generation) const;
  void expand_node(int node);
  bool is_deliverable(const State& state, const Message& message) const;

  // ballots.cpp
  Value make_rotation_value(int node, WriteSet final_writes);
  std::vector<Value> list_recovery_values(int node, const Message& promise);
  void learn_successor(State& state, int node, Value value) const;
  void add_handoff(const char* name, int node, Value value, int destination);
  void expand_handoffs(int node);
  void expand_proposals(int node);
  void expand_removed_rules(int node);
  void expand_acceptor(const Message& message);
  void expand_reply(const Message& message);

  // restarts.cpp
  void expand_restarts(int node);
  void expand_catch_up(int node);
  void publish_position(State& state, int node) const;
  void expand_catch_up_without_witness(int node);
  void expand_skip(int node);

  // data_path.cpp
  void expand_owner_io(int node);
  void expand_replication(const Message& message);
  void expand_backfill(int node);
  void check_invariants(State& state) const;

  // lost_tail.cpp
  WriteSet get_protected_writes(const State& state) const;
  Value add_commit_fields(Value value, int proposer, WriteSet committed_writes);
  WriteSet get_recovery_commits(int node, const Message& promise, WriteSet final_writes) const;
  bool is_tail_replicated(const State& state, int owner) const;
  void expand_commit_report(int owner);
  void expand_discard(int owner);
  Value make_tail_discard_value(int node, WriteSet final_writes);
  Value make_uncommitted_discard_value(int node, WriteSet final_writes);
  Value make_unconfirmed_discard_value(int node, WriteSet final_writes);

  const Options options_;
  std::vector<Configuration> values_{Configuration{}};
  std::map<Configuration, Value> value_indexes_;
  State state_{};  // The state that is being expanded.
  std::vector<Transition> transitions_;
};

}  // namespace fhv::model
