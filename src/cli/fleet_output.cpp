#include "cli/fleet_output.h"

#include <fmt/ranges.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <span>

#include "cli/units.h"

namespace fhv {

std::string get_initiator() {
  std::array<char, 256> host_name{};
  gethostname(host_name.data(), host_name.size() - 1);
  const char* user_name = std::getenv("USER");
  if (user_name == nullptr) {
    if (const passwd* user = getpwuid(getuid())) user_name = user->pw_name;
  }
  return fmt::format("{}@{}", user_name != nullptr ? user_name : std::to_string(getuid()), host_name.data());
}

std::string join_names(const std::vector<std::string>& names, std::size_t max_count) {
  if (names.empty()) return "-";
  const std::size_t count = std::min(names.size(), max_count);
  return fmt::format("{}{}", fmt::join(std::span(names).first(count), ","),
                     count < names.size() ? fmt::format(" and {} more", names.size() - count) : "");
}

std::string describe_move(const MoveStatus& move) {
  return fmt::format("{} -> {} {} {} of {}", move.plan.source_name, move.plan.destination_name,
                     get_phase_name(move.phase), format_size(move.copied_bytes), format_size(move.total_bytes));
}

std::string describe_configuration(const Configuration& configuration) {
  return fmt::format("{}: generation {}, owner {}, mirror {}, witness {}", configuration.properties.name,
                     configuration.generation, configuration.owner.name, configuration.mirror.name,
                     configuration.witness.name);
}

std::string describe_silence(const NodeView& node) {
  const std::string prefix = fmt::format("node {}: ", node.entry.name);
  return node.error.starts_with(prefix) ? node.error : prefix + node.error;
}

ProgressLine::ProgressLine() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressLine::show(std::string_view line) {
  if (!is_due()) return;
  next_time_ = get_time() + (is_terminal_ ? 250ms : 5000ms);
  clear();
  std::fputs(fmt::format("{}{}", line, is_terminal_ ? "" : "\n").c_str(), stderr);
  is_visible_ = is_terminal_;
}

void ProgressLine::print_note(std::string_view line) {
  clear();
  std::fputs(fmt::format("{}\n", line).c_str(), stderr);
}

void ProgressLine::clear() {
  if (std::exchange(is_visible_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace fhv
