// Generates the manual page and shell completion from the registered commands, so that they cannot become outdated.

#include <fmt/ranges.h>

#include <cstdio>
#include <set>

#include "cli/command.h"

namespace fhv {
namespace {

constexpr std::string_view kManualIntroduction = R"(.SH NAME
fhv \- replicated block volumes, file trees and buckets with fenced ownership handoff
.SH SYNOPSIS
.B fhv
.I command
.RB [ \-\-cluster
.IR PATH ]
.RB [ \-\-json ]
.RI [ arguments ]
.SH DESCRIPTION
Every command reads the inventory
.I cluster.toml
and the credentials from the directory given by
.BR \-\-cluster ,
or else by
.BR FHV_CLUSTER ,
or else from
.IR /etc/fhv .
It prints a table, or one JSON document with
.BR \-\-json .
Killing a command that waits cancels nothing.
.PP
A SIZE is in bytes, or takes K, M, G, T or P (powers of 1024).
A DURATION takes ms, s, m, h or d.
A RATE takes kbit, mbit or gbit.
An ADDRESS to listen on is HOST:PORT or [IPV6]:PORT.
.SH COMMANDS
)";

constexpr std::string_view kManualConclusion = R"(.SH EXIT STATUS
0 done, 1 failed (the outcome may be unknown), 2 usage error, 3 refused by a node.
.SH ENVIRONMENT
.TP
.B FHV_CLUSTER
The default cluster directory.
.TP
.B FHV_LOG_LEVEL
debug, info (the default), warning, error or off.
.SH SEE ALSO
The manual in
.IR /usr/share/doc/fhv .
)";

// Without a match, bash completes file names.
constexpr std::string_view kCompletionFunction = R"(
_fhv_complete() {
  local command=fhv word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ -n ${_fhv_words["$command $word"]-} ]] || break
    command+=" $word"
  done
  local words=${_fhv_words["$command"]} previous=${COMP_WORDS[COMP_CWORD - 1]}
  [[ $previous != --* ]] || words=${_fhv_words["$command $previous="]-$words}
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "${COMP_WORDS[COMP_CWORD]}")
}
complete -o default -F _fhv_complete fhv
)";

bool is_option(const Parameter& parameter) { return parameter.name.starts_with("--"); }

std::string escape_roff(std::string_view text) {
  std::string escaped = "\\&";  // Keeps a leading period or apostrophe from starting a request.
  for (const char character : text) {
    if (character == '\\' || character == '-') escaped += '\\';
    escaped += character == '\\' ? 'e' : character;
  }
  return escaped;
}

std::string format_usage(const Parameter& parameter) {
  const bool has_value_name = is_option(parameter) && parameter.type != ValueType::flag;
  return parameter.name + (has_value_name ? " " + get_value_name(parameter) : "") +
         (parameter.is_repeated ? "..." : "");
}

std::string format_manual_entry(const Command& command) {
  std::string synopsis;
  std::string descriptions;
  for (const Parameter& parameter : command.parameters) {
    const std::string usage = format_usage(parameter);
    synopsis += parameter.is_required ? " " + usage : " [" + usage + "]";
    std::string help = parameter.help;
    if (!is_option(parameter) && !parameter.choices.empty()) help += ": " + get_value_name(parameter);
    if (!parameter.default_value.empty()) help += fmt::format(" (default {})", parameter.default_value);
    descriptions += fmt::format(".TP\n\\fB{}\\fR\n{}\n", escape_roff(usage), escape_roff(help));
  }
  return fmt::format(".SS {}\n{}\n.PP\n{}.\n{}", escape_roff("fhv " + command.name),
                     escape_roff("fhv " + command.name + synopsis), escape_roff(command.summary), descriptions);
}

Status print_manual(const Arguments&) {
  fmt::print(".TH FHV 1 \"\" \"fhv {}\"\n.ad l\n.nh\n{}", FHV_VERSION, kManualIntroduction);
  for (const auto& [name, command] : get_commands()) fmt::print("{}", format_manual_entry(command));
  fmt::print("{}", kManualConclusion);
  return {};
}

Status print_completion(const Arguments&) {
  // Maps "fhv COMMAND" to the words that may follow it, and "fhv COMMAND --OPTION=" to the option's values.
  std::map<std::string, std::set<std::string>> words = {{"fhv", {"--help", "--version"}}};
  for (const auto& [name, command] : get_commands()) {
    const std::size_t space = name.find(' ');
    words["fhv"].insert(name.substr(0, space));
    if (space != std::string::npos) words["fhv " + name.substr(0, space)].insert(name.substr(space + 1));
    words["fhv " + name].insert("--help");
    for (const Parameter& parameter : list_parameters(command)) {
      if (is_option(parameter)) words["fhv " + name].insert(parameter.name);
      if (parameter.type == ValueType::flag) continue;
      const std::string key = is_option(parameter) ? fmt::format("fhv {} {}=", name, parameter.name) : "fhv " + name;
      words[key].insert(parameter.choices.begin(), parameter.choices.end());
    }
  }
  fmt::print("declare -gA _fhv_words=(\n");
  for (const auto& [key, candidates] : words) fmt::print("  ['{}']='{}'\n", key, fmt::join(candidates, " "));
  fmt::print("){}", kCompletionFunction);
  return {};
}

const CommandRegistration kManual({.name = "generate manual",
                                   .summary = "Print the manual page, in roff",
                                   .run = print_manual,
                                   .needs_cluster = false});
const CommandRegistration kCompletion({.name = "generate completion",
                                       .summary = "Print the bash completion script",
                                       .run = print_completion,
                                       .needs_cluster = false});

}  // namespace
}  // namespace fhv
