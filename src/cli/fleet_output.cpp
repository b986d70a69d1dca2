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
namespace {

// `is_unknown` is about the generation of `volume.configuration` alone.
TableRow make_volume_row(const VolumeView& volume, std::string name, std::uint64_t size_bytes, bool is_unknown) {
  const Configuration& configuration = volume.configuration;
  TableRow row = {std::move(name), std::string(get_kind_name(configuration.properties.kind)),
                  size_bytes == 0 ? "-" : format_size(size_bytes), std::to_string(configuration.generation),
                  std::string(get_state_name(volume.state))};
  if (is_unknown) {
    row.insert(row.end(), {"-", "-", "-", "-", "-"});
  } else {
    row.insert(row.end(), {configuration.owner.name, configuration.mirror.name, configuration.witness.name,
                           format_size(volume.allocated_bytes), join_names(volume.complete_copies)});
  }
  if (volume.state == VolumeState::unknown) {
    row.push_back(volume.needed_nodes.empty() ? "no node reported a shard"
                                              : "needs " + join_names(volume.needed_nodes));
  } else {
    row.push_back(volume.move ? describe_move(*volume.move) : "");
  }
  return row;
}

}  // namespace

void print_volumes(const std::vector<ShardSet>& volumes, bool includes_shards) {
  std::vector<TableRow> rows;
  for (const ShardSet& set : volumes) {
    const VolumeProperties& root = set.get_root().configuration.properties;
    rows.push_back(
        make_volume_row(set.merge_shards(), root.name, root.size_bytes, set.get_root().state == VolumeState::unknown));
    if (set.get_shards().size() == 1) continue;
    std::string& detail = rows.back().back();
    detail = fmt::format("{} shards{}{}", set.get_shards().size(), detail.empty() ? "" : "; ", detail);
    if (!includes_shards) continue;
    for (const VolumeView* shard : set.get_shards()) {
      const VolumeProperties& properties = shard->configuration.properties;
      rows.push_back(make_volume_row(*shard, fmt::format("{}#{}", root.name, get_shard_index(properties)),
                                     get_local_size(properties), shard->state == VolumeState::unknown));
    }
  }
  print_table(
      {"NAME", "KIND", "SIZE", "GENERATION", "STATE", "OWNER", "MIRROR", "WITNESS", "ALLOCATED", "COMPLETE", "DETAIL"},
      rows);
}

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
  return fmt::format("{}: generation {}, owner {}, mirror {}, witness {}", get_display_name(configuration.properties),
                     configuration.generation, configuration.owner.name, configuration.mirror.name,
                     configuration.witness.name);
}

std::string describe_unresponsive_node(const NodeView& node) {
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
