#include "cli/output.h"

#include <algorithm>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "protocol/status.h"

namespace fhv {
namespace {

bool has_printed_document = false;

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const unsigned char character : text) {
    escaped += character < 0x20 || character == 0x7f ? fmt::format("\\x{:02x}", character) : std::string(1, character);
  }
  return escaped;
}

// A write error stays in the stream's error indicator, which main checks.
void write_line(std::FILE* stream, std::string line) {
  line += '\n';
  std::fwrite(line.data(), 1, line.size(), stream);
}

ExitStatus get_exit_status(const Error& error) {
  if (is_outcome_unknown(error.code)) return ExitStatus::failed;
  if (get_refusal_status(error)) return ExitStatus::refused;
  switch (error.code) {
    case ErrorCode::invalid_argument:
      return ExitStatus::usage;
    case ErrorCode::unreachable:
    case ErrorCode::corrupt:
    case ErrorCode::unsupported:
      return ExitStatus::failed;
    default:
      return ExitStatus::refused;
  }
}

}  // namespace

void print_json(const Json& document) {
  has_printed_document = true;
  write_line(stdout, dump_json(document));
  std::fflush(stdout);
}

void print_table(const TableRow& header, const std::vector<TableRow>& rows) {
  std::vector<TableRow> table = rows;
  if (!header.empty()) table.insert(table.begin(), header);
  std::vector<std::size_t> widths;
  for (TableRow& row : table) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_control_characters(row[column]);
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const TableRow& row : table) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += row[column] + std::string(widths[column] - row[column].size() + 2, ' ');
    }
    line.erase(line.find_last_not_of(' ') + 1);
    write_line(stdout, std::move(line));
  }
  std::fflush(stdout);
}

void print_line(std::string_view line) {
  write_line(stdout, escape_control_characters(line));
  std::fflush(stdout);
}

void print_result(bool is_json, const Json& document, std::string_view line) {
  if (is_json) {
    print_json(document);
  } else {
    print_line(line);
  }
}

ExitStatus report_error(const Error& error, bool is_json) {
  const ExitStatus exit_status = get_exit_status(error);
  const std::string prefix =
      exit_status == ExitStatus::refused ? fmt::format("refused ({}): ", get_error_name(error.code)) : "";
  write_line(stderr, "fhv: " + prefix + escape_control_characters(error.message));
  if (is_json && !has_printed_document) print_json(format_error(error));
  return exit_status;
}

}  // namespace fhv
