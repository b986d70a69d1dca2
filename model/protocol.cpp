#include "protocol.h"

#include <algorithm>
#include <cstring>
#include <stdexcept>

namespace fhv::model {

State Protocol::make_initial_state() {
  state_ = {.snapshot_node = kNoNode};
  state_.chosen[1] = make_value(0, 1, 2, 0);
  state_.nodes[0].disk.generation = state_.nodes[1].disk.generation = 1;  // The witness has no record yet.
  if (options_.discards) state_.nodes[0].observed_writes = state_.nodes[1].observed_writes = kAllWrites;
  return state_;
}

Value Protocol::intern_configuration(const Configuration& configuration) {
  const auto [entry, is_new] = value_indexes_.try_emplace(configuration, values_.size());
  if (is_new) values_.push_back(configuration);
  return entry->second;
}

Value Protocol::make_value(int owner, int mirror, int witness, WriteSet final_writes) {
  Configuration configuration{.final_writes = final_writes};
  for (int role = 0; const int node : {owner, mirror, witness}) {
    configuration.member[role] = node;
    configuration.boot[role++] = state_.nodes[node].boot;
  }
  return intern_configuration(configuration);
}

int Protocol::find_role(const State& state, int generation, int node) const {
  if (generation == 0) return kNotMember;
  const auto& members = values_[state.chosen[generation]].member;
  return std::ranges::find(members, node) - members.begin();
}

int Protocol::get_proposer(const State& state, const Message& message) const {
  if (message.number == kHandoffBallot) return get_configuration(state, message.generation).member[kOwner];
  return get_ballot_node(message.number);
}

bool Protocol::is_in_listed_boot(const State& state, int node) const {
  const Node& self = state.nodes[node];
  return get_configuration(state, self.disk.generation).boot[get_role(state, node)] == self.boot;
}

// R13
bool Protocol::can_vote(const State& state, int node) const {
  return get_role(state, node) != kNotMember &&
         (options_.no_catch_up || is_in_listed_boot(state, node) || state.nodes[node].heard_roles == kAllRoles);
}

// R3
bool Protocol::covers_start(const State& state, int node) const {
  const Disk& disk = state.nodes[node].disk;
  return options_.no_r3_check || (get_configuration(state, disk.generation).final_writes & ~disk.writes) == 0;
}

// R2
bool Protocol::is_active_copy(const State& state, int node, int generation, bool ignores_boot) const {
  const Disk& disk = state.nodes[node].disk;
  if (disk.generation != generation || get_role(state, node) > kMirror || (disk.promise != 0 && !options_.no_seal))
    return false;
  return ignores_boot ||
         (options_.generation_survives_restart ? can_vote(state, node) : is_in_listed_boot(state, node));
}

bool Protocol::can_serve(const State& state, int node, int generation, int role) const {
  return is_active_copy(state, node, generation) && get_role(state, node) == role &&
         (role == kMirror || (covers_start(state, node) && is_tail_replicated(state, node)));
}

// The writes that the node has logged under its generation.
WriteSet Protocol::get_own_writes(int node) const {
  return state_.nodes[node].disk.writes & ~get_own_configuration(node).final_writes;
}

State& Protocol::add_transition(const char* name, int node, int argument, Value value) {
  transitions_.push_back({state_, {name, node, argument, value}});
  return transitions_.back().state;
}

void Protocol::send_message(State& state, const Message& message) {
  const auto end = state.messages.begin() + state.message_count;
  const auto position = std::lower_bound(state.messages.begin(), end, message);
  if (position != end && *position == message) return;
  if (state.message_count == kMaxMessages) throw std::length_error("message_count exceeds kMaxMessages");
  std::move_backward(position, end, end + 1);
  *position = message;
  ++state.message_count;
}

void Protocol::install_generation(State& state, int node, int generation) const {
  Node& self = state.nodes[node];
  Node installed{.disk = {.generation = static_cast<std::uint8_t>(generation), .writes = self.disk.writes},
                 .boot = self.boot};
  installed.disk.committed_writes = self.disk.committed_writes & get_configuration(state, generation).final_writes;
  if (find_role(state, generation, node) <= kMirror)
    installed.disk.writes &= get_configuration(state, generation).final_writes;
  if (options_.catch_up_once && self.heard_roles == kAllRoles) installed.heard_roles = kAllRoles;
  const Configuration next = get_configuration(state, generation);
  const int role = find_role(state, generation, node);
  if (role == kOwner) installed.disk.writes |= next.discarded_writes;
  if (options_.discards && role <= kMirror && next.boot[role] == self.boot) {
    const bool was_copy =
        generation == self.disk.generation + 1 && get_role(state, node) <= kMirror && is_in_listed_boot(state, node);
    installed.observed_writes = was_copy ? self.observed_writes : kAllWrites & ~next.final_writes;
  }
  self = installed;
}

// False if no future state can act on `message`. Removing such messages merges equivalent states.
bool Protocol::is_deliverable(const State& state, const Message& message) const {
  const Configuration configuration = get_configuration(state, message.generation);
  switch (message.type) {
    case MessageType::prepare:
    case MessageType::accept:
      return std::ranges::any_of(configuration.member, [&](int node) {
        const Disk& disk = node == state.snapshot_node ? state.snapshot : state.nodes[node].disk;
        return node != get_proposer(state, message) &&
               std::pair(disk.generation, disk.promise) <= std::pair(message.generation, message.number);
      });
    case MessageType::replicate:
    case MessageType::confirm: {
      const int node = configuration.member[kMirror];
      const Node& mirror = state.nodes[node];
      return options_.generation_survives_restart ||
             (mirror.boot == configuration.boot[kMirror] &&
              (mirror.disk.generation < message.generation || can_serve(state, node, message.generation, kMirror)));
    }
    case MessageType::replicated:
    case MessageType::confirmed: {
      const Node& owner = state.nodes[configuration.member[kOwner]];
      return options_.generation_survives_restart ||
             (owner.disk.generation == message.generation && owner.pending_sequence == message.number);
    }
    default: {
      if (message.number == kHandoffBallot &&
          (options_.ballot_zero_after_restart || options_.generation_survives_restart))
        return true;
      const Node& proposer = state.nodes[get_proposer(state, message)];
      return proposer.disk.generation == message.generation && proposer.active_ballot == message.number &&
             proposer.in_phase_two ==
                 (message.type == MessageType::accepted || message.type == MessageType::witness_accepted);
    }
  }
}

void Protocol::expand_node(int node) {
  const int generation = state_.nodes[node].disk.generation;
  expand_restarts(node);
  for (int later = generation + 1; later <= options_.generation_limit && state_.chosen[later] != 0; ++later) {
    if (find_role(state_, later, node) == kNotMember) continue;
    install_generation(add_transition("install generation", node, later), node, later);
  }
  if (get_role(state_, node) == kNotMember) return;
  // No ballot runs in the last generation, so a catch-up matters there only if it lets a copy serve.
  if (!can_vote(state_, node) && (generation < options_.generation_limit || options_.generation_survives_restart))
    expand_catch_up(node);
  expand_proposals(node);
  expand_owner_io(node);
  expand_backfill(node);
  if (options_.discards && get_role(state_, node) == kOwner && is_active_copy(state_, node, generation)) {
    expand_commit_report(node);
    expand_discard(node);
  }
}

const std::vector<Transition>& Protocol::expand_state(const State& state) {
  state_ = state;
  transitions_.clear();
  for (int node = 0; node < options_.node_count; ++node) expand_node(node);
  for (int index = 0; index < state.message_count; ++index) {
    const Message& message = state.messages[index];
    if (message.type == MessageType::prepare || message.type == MessageType::accept) {
      expand_acceptor(message);
    } else if (message.type >= MessageType::replicate) {
      expand_replication(message);
    } else {
      expand_reply(message);
    }
  }
  std::erase_if(transitions_,
                [&](const Transition& entry) { return std::memcmp(&entry.state, &state, sizeof state) == 0; });
  for (Transition& transition : transitions_) {
    State& next = transition.state;
    if (next.violation == Violation::none) check_invariants(next);
    const auto begin = next.messages.begin();
    const auto end = std::remove_if(begin, begin + next.message_count,
                                    [&](const Message& message) { return !is_deliverable(next, message); });
    std::fill(end, begin + next.message_count, Message{});
    next.message_count = end - begin;
  }
  return transitions_;
}

std::string Protocol::format_action(const Action& action) const {
  const auto format_node = [](int node) { return "n" + std::to_string(node); };
  std::string text = format_node(action.node) + " " + action.name;
  if (text.ends_with("ballot")) {
    text +=
        " " + std::to_string(get_ballot_round(action.argument)) + "." + format_node(get_ballot_node(action.argument));
  } else if (action.argument >= 0) {
    text += " " + std::to_string(action.argument);
  }
  if (action.value == 0) return text;
  const Configuration& value = values_[action.value];
  return text + " (owner " + format_node(value.member[kOwner]) + ", mirror " + format_node(value.member[kMirror]) +
         ", witness " + format_node(value.member[kWitness]) + ", final_writes " + std::to_string(value.final_writes) +
         ")";
}

}  // namespace fhv::model
