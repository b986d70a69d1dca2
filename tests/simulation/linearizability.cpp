#include "simulation/linearizability.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <deque>
#include <set>
#include <tuple>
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
    std::deque<State> worklist(states_.begin(), states_.end());
    std::set<State> visited = std::exchange(states_, {});
    while (!worklist.empty()) {
      State state = std::move(worklist.front());
      worklist.pop_front();
      if (state.ordered.erase(index) != 0) {
        states_.insert(std::move(state));
        continue;
      }
      if (!history_[index].result) states_.insert(state);
      for (State& next : list_successors(state)) {
        if (!is_dominated(next, visited) && visited.insert(next).second) worklist.push_back(std::move(next));
      }
    }
    std::erase(pending_, index);
    const std::set<State> candidates = states_;
    std::erase_if(states_, [&](const State& state) { return is_dominated(state, candidates); });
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
      if (state.ordered.contains(index) || has_earlier_equivalent(state, index)) continue;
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
  bool is_dominated(const State& state, const std::set<State>& others) const {
    return std::ranges::any_of(state.ordered, [&](std::size_t index) {
      if (history_[index].result) return false;
      State reduced = state;
      reduced.ordered.erase(index);
      return others.contains(reduced);
    });
  }

  // Of equal pending operations, it suffices to try the one that ends first.
  bool has_earlier_equivalent(const State& state, std::size_t index) const {
    const RegisterOperation& operation = history_[index];
    return std::ranges::any_of(pending_, [&](std::size_t other_index) {
      const RegisterOperation& other = history_[other_index];
      return other.result == operation.result && other.type == operation.type && other.value == operation.value &&
             other.expected_value == operation.expected_value &&
             std::tie(other.end_time, other_index) < std::tie(operation.end_time, index) &&
             !state.ordered.contains(other_index);
    });
  }

  const std::vector<RegisterOperation>& history_;
  std::vector<std::size_t> pending_;
  std::set<State> states_{State{}};
};

}  // namespace

std::optional<std::size_t> find_nonlinearizable_operation(std::vector<RegisterOperation> history) {
  std::set<std::uint64_t> observed_values{0};
  for (const RegisterOperation& operation : history) {
    observed_values.insert(operation.type == Type::read ? operation.result.value_or(0) : operation.expected_value);
  }
  std::uint64_t unobserved_value = 1;
  while (observed_values.contains(unobserved_value)) ++unobserved_value;
  std::vector<std::pair<std::uint64_t, std::size_t>> events;
  for (std::size_t index = 0; index < history.size(); ++index) {
    RegisterOperation& operation = history[index];
    if (operation.type == Type::read && !operation.result) continue;
    // Values that no operation tells apart are merged, which keeps the search small.
    if (operation.type == Type::increment || !observed_values.contains(operation.value))
      operation.value = unobserved_value;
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
