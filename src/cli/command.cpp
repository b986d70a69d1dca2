#include "cli/command.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>

#include "base/log.h"
#include "base/try.h"
#include "cli/local/local_cluster.h"
#include "cli/units.h"
#include "rpc/published_inventory.h"
#include "rpc/unpublished_edit.h"

namespace fhv {
namespace {

std::map<std::string, Command>& get_registry() {
  static std::map<std::string, Command> commands;
  return commands;
}

// Returns nullopt for a type that has no numeric value.
std::optional<Result<std::uint64_t>> parse_number(ValueType type, const std::string& text) {
  switch (type) {
    case ValueType::integer:
      return parse_integer(text);
    case ValueType::size:
      return parse_size(text);
    case ValueType::duration: {
      const Result<Duration> duration = parse_duration(text);
      if (!duration) return std::unexpected(duration.error());
      return duration->count();
    }
    case ValueType::link_rate:
      return parse_link_rate(text);
    default:
      return std::nullopt;
  }
}

Status validate_value(const Parameter& parameter, const std::string& text, Arguments& arguments) {
  if (!parameter.choices.empty() && std::ranges::find(parameter.choices, text) == parameter.choices.end()) {
    return make_error(ErrorCode::invalid_argument, "{}: '{}' is not one of {}", parameter.name, text,
                      fmt::join(parameter.choices, ", "));
  }
  if (const std::optional<Result<std::uint64_t>> number = parse_number(parameter.type, text)) {
    if (!*number) return make_error(ErrorCode::invalid_argument, "{}: {}", parameter.name, number->error().message);
    arguments.numbers[parameter.name] = **number;
  }
  // get_text also returns an empty string for an absent parameter, so an unset shell variable would select the default.
  if (text.empty() && parameter.type != ValueType::flag) return make_empty_value_error(parameter.name);
  return {};
}

}  // namespace

const std::vector<std::string>& Arguments::get_list(const std::string& name) const {
  const auto match = values.find(name);
  FHV_CHECK(match != values.end());
  return match->second;
}

std::string Arguments::get_text(const std::string& name) const {
  return has_value(name) ? get_list(name).back() : std::string();
}

std::uint64_t Arguments::get_number(const std::string& name) const { return find_number(name).value_or(0); }

std::optional<std::uint64_t> Arguments::find_number(const std::string& name) const {
  return has_value(name) ? std::optional(numbers.at(name)) : std::nullopt;
}

CommandRegistration::CommandRegistration(Command command) {
  std::string name = command.name;
  const bool is_new = get_registry().emplace(std::move(name), std::move(command)).second;
  FHV_CHECK(is_new);
}

const std::map<std::string, Command>& get_commands() { return get_registry(); }

std::vector<Parameter> list_parameters(const Command& command) {
  std::vector<Parameter> parameters = command.parameters;
  parameters.push_back(
      {.name = "--cluster",
       .help = fmt::format("The directory with cluster.toml and the credentials (default $FHV_CLUSTER{})",
                           command.uses_system_cluster ? ", else /etc/fhv" : ""),
       .type = ValueType::path});
  parameters.push_back({.name = "--json", .help = "Print one JSON document", .type = ValueType::flag});
  return parameters;
}

std::string get_value_name(const Parameter& parameter) {
  static constexpr auto kNames = std::to_array({"", "NODE", "ADDRESS", "PATH", "", "N", "SIZE", "DURATION", "RATE"});
  if (!parameter.choices.empty()) return fmt::to_string(fmt::join(parameter.choices, "|"));
  if (parameter.type != ValueType::text || !parameter.name.starts_with("--")) {
    return kNames[std::to_underlying(parameter.type)];
  }
  std::string name = parameter.name.substr(parameter.name.rfind('-') + 1);
  for (char& character : name) character = static_cast<char>(std::toupper(character));
  return name;
}

std::string get_group_summary(const std::string& group) {
  static const std::map<std::string, std::string> kSummaries = {
      {"attachment", "Show or change which hypervisor may write a block volume"},
      {"backup", "Copy volumes to a standby cluster"},
      {"cluster", "Run a cluster on this machine, or edit the inventory of real hosts"},
      {"credential", "Issue, revoke and rotate the credentials that nodes accept"},
      {"device", "List the mapped block devices"},
      {"export", "Show or change which NFS clients may use a file tree"},
      {"gateway", "Serve volumes over NBD, vhost-user-blk, NFS or S3"},
      {"generate", "Print the manual page or the bash completion"},
      {"key", "Create, list and revoke S3 access keys"},
      {"snapshot", "Create, list, delete and restore snapshots of disks and file trees"},
      {"tenant", "List, limit, bill and suspend tenants"},
      {"node", "Run and list nodes, and take them out of service"},
      {"orchestrator", "Run an orchestrator, and manage the tokens of its HTTP API"},
      {"volume", "Create, inspect, change and delete volumes"},
  };
  const auto summary = kSummaries.find(group);
  FHV_CHECK(summary != kSummaries.end());
  return summary->second;
}

Result<Arguments> parse_arguments(const Command& command, std::map<std::string, std::vector<std::string>> values) {
  Arguments arguments{.command_name = command.name, .values = std::move(values)};
  for (const Parameter& parameter : list_parameters(command)) {
    std::vector<std::string>& texts = arguments.values[parameter.name];
    if (texts.empty() && !parameter.default_value.empty()) texts.push_back(parameter.default_value);
    for (const std::string& text : texts) {
      if (Status valid = validate_value(parameter, text, arguments); !valid) return std::unexpected(valid.error());
    }
  }
  arguments.is_json = arguments.has_value("--json");
  std::string directory = arguments.get_text("--cluster");
  if (const char* variable = std::getenv("FHV_CLUSTER"); !arguments.has_value("--cluster") && variable != nullptr) {
    directory = variable;
  }
  if (std::error_code error; directory.empty() && !arguments.has_value("--cluster") && command.uses_system_cluster &&
                             std::filesystem::is_directory("/etc/fhv", error)) {
    directory = "/etc/fhv";
  }
  if (!directory.empty()) {
    arguments.cluster_directory = std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
  } else if (command.needs_cluster) {
    return make_error(ErrorCode::invalid_argument, "no cluster directory: pass --cluster DIR or set FHV_CLUSTER");
  }
  return arguments;
}

std::unexpected<Error> make_empty_value_error(std::string_view parameter_name) {
  return make_error(ErrorCode::invalid_argument, "{}: the value is empty", parameter_name);
}

std::unexpected<Error> make_failure(Error error) {
  error.code = ErrorCode::io_error;
  return std::unexpected(std::move(error));
}

Status run_on_cluster(const Arguments& arguments, Identity::Role role,
                      const std::function<Task<Status>(Transport&)>& run) {
  FHV_TRY(return, check_cluster_directory(arguments.cluster_directory, role));
  EventLoop loop;
  const Result<std::unique_ptr<Transport>> transport = open_transport(arguments.cluster_directory);
  if (!transport) return make_failure(transport.error());
  if (!LocalCluster::exists(arguments.cluster_directory))
    loop.run(refresh_inventory(**transport, needs_nodes_digest(arguments.cluster_directory)));
  return loop.run(run(**transport));
}

}  // namespace fhv
