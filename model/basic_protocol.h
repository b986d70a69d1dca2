#pragma once

#include <string>
#include <vector>

#include "options.h"
#include "state.h"

namespace fhv::model {

using NodeSet = std::uint8_t;  // One bit per node.

inline bool has_node(NodeSet nodes, int node) { return (nodes >> node & 1) != 0; }

// What the models of single rules share. Their states have a fixed size, and no padding.
template <typename ModelState>
class BasicProtocol {
  static_assert(std::has_unique_object_representations_v<ModelState>);

 public:
  struct Transition {
    ModelState state;
    Action action;
  };

  explicit BasicProtocol(const Options& options) : options_(options) {}
  virtual ~BasicProtocol() = default;

  // The result is valid until the next call.
  const std::vector<Transition>& expand_state(const ModelState& state) {
    state_ = state;
    transitions_.clear();
    add_transitions();
    return transitions_;
  }

  std::string format_action(const Action& action) const {
    return (action.node == kNoNode ? "" : "n" + std::to_string(action.node) + " ") + action.name +
           (action.argument < 0 ? "" : " " + std::to_string(action.argument));
  }

 protected:
  virtual void add_transitions() = 0;

  // Returns the next state for the caller to modify. The reference is valid until the next call.
  ModelState& add_transition(const char* name, int node = kNoNode, int argument = -1) {
    transitions_.push_back({state_, {name, node, argument, 0}});
    return transitions_.back().state;
  }

  std::vector<Transition>& get_transitions() { return transitions_; }

  const Options options_;
  ModelState state_{};  // The state that is being expanded.

 private:
  std::vector<Transition> transitions_;
};

template <typename ModelState>
std::size_t get_used_size(const ModelState& state) {
  return sizeof state;
}

}  // namespace fhv::model
