// Usage: ownership_model [bound=value ...] [switch ...]
// Exit status: 0 exhaustive without violation, 1 violation, 2 usage error, 3 state table full.

#include <iostream>
#include <utility>

#include "search.h"

int main(int argument_count, char** arguments) {
  constexpr std::array kViolationNames{
      "none",          "two successors",   "two authoritative copies", "acknowledged write lost", "stale read",
      "stalled owner", "name owned twice", "diverged copies",          "overfilled node"};
  std::string text;
  for (int index = 1; index < argument_count; ++index) text.append(arguments[index]).append(" ");
  const auto options = fhv::model::parse_options(text);
  if (!options) {
    std::cerr << options.error() << '\n';
    return 2;
  }
  const fhv::model::SearchResult result = fhv::model::search_states(*options);
  std::cout << text << "=> " << result.state_count << " states, ";
  if (result.violation == fhv::model::Violation::none) {
    std::cout << (result.is_exhaustive ? "exhaustive, no violation\n" : "incomplete: increase table_bits\n");
    return result.is_exhaustive ? 0 : 3;
  }
  std::cout << "violation: " << kViolationNames[std::to_underlying(result.violation)] << '\n';
  for (const std::string& step : result.trace) std::cout << "  " << step << '\n';
  return 1;
}
