#pragma once

// Each <topic>_command.cpp registers its commands with static objects, so no file lists them all:
//
//   Task<Status> resize_volume(const Arguments& arguments, Transport& transport);
//   const CommandRegistration kResize({
//       .name = "volume resize",
//       .summary = "Grow a volume",
//       .parameters = {{.name = "NAME", .help = "The volume", .is_required = true},
//                      {.name = "--size", .help = "The new size", .type = ValueType::size, .is_required = true}},
//       .run = run_with_transport<resize_volume>,
//   });
//
// Every command also takes --cluster and --json. The error that it returns selects the exit status: see report_error.

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "cli/cluster_directory.h"
#include "io/event_loop.h"
#include "rpc/cluster.h"

namespace fhv {

enum class ValueType : std::uint8_t { text, node, address, path, flag, integer, size, duration, link_rate };

struct Parameter {
  std::string name;  // "--name" for an option, "NAME" for a positional argument.
  std::string help;
  ValueType type = ValueType::text;
  bool is_required = false;
  bool is_repeated = false;
  std::string default_value;         // As a user would type it; empty for none.
  std::vector<std::string> choices;  // If not empty, the only values accepted.
};

// A parsed command line. Every value has been validated against its Parameter, and `name` must be a declared one.
struct Arguments {
  std::string command_name;
  std::filesystem::path cluster_directory;  // Absolute.
  bool is_json = false;
  std::map<std::string, std::vector<std::string>> values;  // Includes defaults.
  std::map<std::string, std::uint64_t> numbers;

  // True for a flag that is set, and for a parameter that is given or has a default.
  bool has_value(const std::string& name) const { return !get_list(name).empty(); }
  const std::vector<std::string>& get_list(const std::string& name) const;
  // The following return an empty string or zero if the parameter has no value.
  std::string get_text(const std::string& name) const;
  // An integer, a size in bytes or a link rate in bits per second.
  std::uint64_t get_number(const std::string& name) const;
  Duration get_duration(const std::string& name) const { return Duration(get_number(name)); }
  std::optional<std::uint64_t> find_number(const std::string& name) const;
};

struct Command {
  std::string name;  // One word, or a group and a word, such as "volume create".
  std::string summary;
  std::vector<Parameter> parameters;
  Status (*run)(const Arguments&) = nullptr;
  bool needs_cluster = true;        // Fail with a usage error if there is no cluster directory.
  bool uses_system_cluster = true;  // Without --cluster and $FHV_CLUSTER, take the package's directory if it exists.
};

struct CommandRegistration {
  explicit CommandRegistration(Command command);
};

// Sorted by name.
const std::map<std::string, Command>& get_commands();
// Returns the parameters of `command`, followed by --cluster and --json.
std::vector<Parameter> list_parameters(const Command& command);
// Returns the word that stands for the parameter's value in the help: "SIZE" for any size, "RACK" for the text of
// --rack, and nothing for a positional text.
std::string get_value_name(const Parameter& parameter);
// Returns the summary of a group, such as "volume".
std::string get_group_summary(const std::string& group);

// Validates `values`, which has one element per element of list_parameters(command), and applies the defaults.
Result<Arguments> parse_arguments(const Command& command, std::map<std::string, std::vector<std::string>> values);

std::unexpected<Error> make_empty_value_error(std::string_view parameter_name);

// Changes the code of a local error, such as a missing file, so that it gives exit status 1 and not a refusal.
std::unexpected<Error> make_failure(Error error);

// Runs `command`, and records it in the audit log unless it changes nothing.
Task<Status> run_audited(const Arguments& arguments, Transport& transport, Task<Status> command);

// Runs `run` on a new EventLoop, with a transport to the cluster.
Status run_on_cluster(const Arguments& arguments, Identity::Role role,
                      const std::function<Task<Status>(Transport&)>& run);

// Adapts a coroutine for Command::run.
template <Task<Status> (*kFunction)(const Arguments&, Transport&), Identity::Role kRole = Identity::Role::administrator>
Status run_with_transport(const Arguments& arguments) {
  return run_on_cluster(arguments, kRole, [&](Transport& transport) {
    return run_audited(arguments, transport, kFunction(arguments, transport));
  });
}

// The same for a foreground server, which ends by awaiting EventLoop::wait_for_termination.
template <Task<Status> (*kFunction)(const Arguments&, Transport&)>
Status run_server(const Arguments& arguments) {
  block_termination_signals();
  return run_on_cluster(arguments, Identity::Role::tenant, std::bind_front(kFunction, std::cref(arguments)));
}

}  // namespace fhv
