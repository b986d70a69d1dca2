// The only translation unit that includes CLI11. It turns the registered commands into a parser and runs one.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>

#include "cli/command.h"
#include "cli/crash_report.h"
#include "cli/output.h"
#include "protocol/method_names.h"
#include "rpc/call_metrics.h"

namespace fhv {
namespace {

// A node or a scan holds up to three connections per peer, which exceeds the usual soft limit of 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

void add_parameter(CLI::App& parser, const Parameter& parameter) {
  if (parameter.type == ValueType::flag) {
    parser.add_flag(parameter.name, parameter.help)->disable_flag_override();
    return;
  }
  CLI::Option* option = parser.add_option(parameter.name, parameter.help);
  option->type_name(get_value_name(parameter))->default_str(parameter.default_value)->required(parameter.is_required);
  if (!parameter.is_repeated) return;
  option->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
  if (option->get_positional()) option->expected(1, -1)->allow_extra_args();
}

// Returns the parser of each command. A name can be both a command and a group, as in "move" and "move list".
std::map<const CLI::App*, const Command*> add_commands(CLI::App& root) {
  std::map<const CLI::App*, const Command*> commands;
  std::map<std::string, CLI::App*> groups;
  for (const auto& [name, command] : get_commands()) {
    const std::size_t space = name.find(' ');
    const std::string group = name.substr(0, space);
    CLI::App*& parent = groups[group];
    if (parent == nullptr) {
      parent = root.add_subcommand(group, group == name ? "" : get_group_summary(group))->require_subcommand(1);
    }
    CLI::App* parser = space == std::string::npos ? parent : parent->add_subcommand(name.substr(space + 1));
    parser->description(command.summary)->require_subcommand(0, 1);
    for (const Parameter& parameter : list_parameters(command)) add_parameter(*parser, parameter);
    commands[parser] = &command;
  }
  return commands;
}

// Returns the longest command or group that `words` starts with, and removes its name from `words`. Only these leading
// words select a command, so a volume may be named like one.
CLI::App* select_parser(CLI::App& root, std::vector<std::string>& words, std::string& full_name) {
  CLI::App* parser = &root;
  while (!words.empty()) {
    const auto matches = parser->get_subcommands([&](CLI::App* child) { return child->get_name() == words.front(); });
    if (matches.empty()) break;
    parser = matches.front();
    full_name += " " + words.front();
    words.erase(words.begin());
  }
  return parser;
}

// CLI11 parses "--name=" as "--name", which takes the next word as its value or sets a flag.
Status check_attached_values(const std::vector<std::string>& words) {
  for (const std::string_view word : words) {
    if (word == "--") break;
    if (word.starts_with("--") && word.find('=') == word.size() - 1)
      return make_empty_value_error(word.substr(0, word.size() - 1));
  }
  return {};
}

Status run_command(const Command& command, const CLI::App& parser) {
  std::map<std::string, std::vector<std::string>> values;
  for (const Parameter& parameter : list_parameters(command)) {
    values[parameter.name] = parser.get_option(parameter.name)->results();
  }
  const Result<Arguments> arguments = parse_arguments(command, std::move(values));
  if (!arguments) return std::unexpected(arguments.error());
  return command.run(*arguments);
}

Status run_command_line(std::vector<std::string> words) {
  CLI::App root("A cluster of block volumes, file trees and buckets with fenced ownership handoff", "fhv");
  root.set_version_flag("--version", FHV_VERSION, "Print the version and exit");
  root.require_subcommand(1);
  const std::map<const CLI::App*, const Command*> commands = add_commands(root);
  if (words.size() > 1 && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }
  std::string full_name = "fhv";
  CLI::App* parser = select_parser(root, words, full_name);
  const std::string help = parser->get_formatter()->make_help(parser, full_name, CLI::AppFormatMode::Normal);
  const auto command = commands.find(parser);
  try {
    if (command == commands.end()) {
      const std::string word = words.empty() ? "" : words.front();
      if (word == "--help" || word == "-h" || word == "help") throw CLI::CallForHelp();
      if (word == "--version") {
        print_line("fhv " FHV_VERSION);
        return {};
      }
      if (std::ranges::count(words, "--json") == 0) std::fputs(help.c_str(), stderr);
      if (words.empty() || word.starts_with("-")) {
        return make_error(ErrorCode::invalid_argument, "'{}' needs a subcommand{}", full_name,
                          words.empty() ? "" : fmt::format(" before the option '{}'", word));
      }
      return make_error(ErrorCode::invalid_argument, "'{}' has no subcommand '{}'", full_name, word);
    }
    if (Status status = check_attached_values(words); !status) return status;
    CLI::App leaf(command->second->summary, full_name);
    for (const Parameter& parameter : list_parameters(*command->second)) add_parameter(leaf, parameter);
    std::ranges::reverse(words);  // CLI11 consumes a vector from its end.
    leaf.parse(words);
    return run_command(*command->second, leaf);
  } catch (const CLI::CallForHelp&) {
    std::fputs(help.c_str(), stdout);
    return {};
  } catch (const CLI::ParseError& error) {
    return make_error(ErrorCode::invalid_argument, "{} (see '{} --help')", error.what(), full_name);
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::io_error, "{}", error.what());
  }
}

}  // namespace
}  // namespace fhv

int main(int argument_count, char** argument_values) {
  using namespace fhv;
  install_crash_report();
  raise_descriptor_limit();
  set_method_name_function(get_method_name);
  const std::vector<std::string> words(argument_values + 1, argument_values + argument_count);
  Status status = run_command_line(words);
  if (status && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)) {
    status = make_error(ErrorCode::io_error, "cannot write to standard output");
  }
  const bool is_json = std::ranges::find(words, "--json") != words.end();
  return std::to_underlying(status ? ExitStatus::done : report_error(status.error(), is_json));
}
