#include "simulation/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

namespace fhv::simulation {
namespace {

using Type = RegisterOperation::Type;

// Returns the value after `operation`, or nullopt if it cannot have its result on a register that holds `value`.
std::optional<std::uint64_t> apply_operation(const RegisterOperation& operation, std::uint64_t value) {
  switch (operation.type) {
    case Type::read:
      return operation.result == value ? std::optional(value) : std::nullopt;
    case Type::write:
      return operation.value;
    case Type::compare_and_set:
      if (operation.result.value_or(1) != (value == operation.expected_value)) return std::nullopt;
      return value == operation.expected_value ? operation.value : value;
    case Type::increment:
      return operation.result.value_or(value + 1) == value + 1 ? std::optional(value + 1) : std::nullopt;
  }
  std::unreachable();
}

// Tracks every state that the history so far allows, and orders an operation only when some operation ends.
class Search {
 public:
  explicit Search(const std::vector<RegisterOperation>& history) : history_(history) {}

  void start_operation(std::size_t index) { pending_.push_back(index); }

  // Returns false if no state remains.
  bool end_operation(std::size_t index) {
    std::vector<State> worklist(states_.begin(), states_.end());
    std::set<State> visited = std::exchange(states_, {});
    while (!worklist.empty()) {
      State state = std::move(worklist.back());
      worklist.pop_back();
      if (state.ordered.erase(index) != 0) {
        states_.insert(std::move(state));
        continue;
      }
      if (!history_[index].result) states_.insert(state);
      for (State& next : list_successors(state)) {
        if (visited.insert(next).second) worklist.push_back(std::move(next));
      }
    }
    std::erase(pending_, index);
    remove_dominated_states();
    return !states_.empty();
  }

 private:
  struct State {
    std::uint64_t value = 0;
    std::set<std::size_t> ordered;  // The pending operations that have taken effect.
    auto operator<=>(const State&) const = default;
  };

  std::vector<State> list_successors(const State& state) const {
    std::vector<State> successors;
    for (const std::size_t index : pending_) {
      if (state.ordered.contains(index)) continue;
      const std::optional<std::uint64_t> value = apply_operation(history_[index], state.value);
      if (!value) continue;
      State next{*value, state.ordered};
      next.ordered.insert(index);
      // Ordering a read as early as possible excludes no continuation.
      if (history_[index].type == Type::read) return {next};
      successors.push_back(std::move(next));
    }
    return successors;
  }

  // An operation with an unknown outcome need never take effect, so a state that has not used it allows more.
  void remove_dominated_states() {
    const std::set<State> candidates = states_;
    std::erase_if(states_, [&](const State& state) {
      return std::ranges::any_of(state.ordered, [&](std::size_t index) {
        State reduced = state;
        reduced.ordered.erase(index);
        return !history_[index].result && candidates.contains(reduced);
      });
    });
  }

  const std::vector<RegisterOperation>& history_;
  std::vector<std::size_t> pending_;
  std::set<State> states_{State{}};
};

}  // namespace

std::optional<std::size_t> find_nonlinearizable_operation(const std::vector<RegisterOperation>& history) {
  std::set<std::uint64_t> read_values;
  bool has_conditional_operation = false;
  for (const RegisterOperation& operation : history) {
    if (operation.type == Type::read && operation.result) read_values.insert(*operation.result);
    has_conditional_operation |= operation.type > Type::write;
  }
  std::vector<std::pair<std::uint64_t, std::size_t>> events;
  for (std::size_t index = 0; index < history.size(); ++index) {
    const RegisterOperation& operation = history[index];
    const bool is_observable = has_conditional_operation || read_values.contains(operation.value);
    if (!operation.result && (operation.type == Type::read || !is_observable)) continue;
    events.emplace_back(operation.start_time, index);
    if (operation.end_time != RegisterOperation::kNever) events.emplace_back(operation.end_time, index);
  }
  std::ranges::sort(events);
  Search search(history);
  for (const auto& [time, index] : events) {
    if (time == history[index].start_time) {
      search.start_operation(index);
    } else if (!search.end_operation(index)) {
      return index;
    }
  }
  return std::nullopt;
}

std::string format_operation(const RegisterOperation& operation) {
  constexpr std::array kTypeNames{"read", "write", "compare_and_set", "increment"};
  return fmt::format("{}(value {}, expected {}) in [{}, {}] with result {}",
                     kTypeNames[std::to_underlying(operation.type)], operation.value, operation.expected_value,
                     operation.start_time, operation.end_time,
                     operation.result ? fmt::to_string(*operation.result) : "unknown");
}

}  // namespace fhv::simulation
