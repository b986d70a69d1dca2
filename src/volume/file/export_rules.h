#pragma once

#include "volume/file/commands.h"

namespace fhv::file {

inline constexpr std::size_t kExportAddressSize = 16;

// Parses an IPv4 or IPv6 address into the form of ExportRule::address.
Result<std::string> parse_export_address(const std::string& text);
// Precondition: `address` has kExportAddressSize bytes.
std::string format_export_address(const std::string& address);

// Parses ADDRESS[/PREFIX_LENGTH].
Result<ExportRule> parse_network(const std::string& text);
// `address` is a result of parse_export_address.
bool matches_address(const ExportRule& rule, const std::string& address);

// Parses ADDRESS[/PREFIX_LENGTH][,OPTION]..., where an option is ro, rw, root_squash or no_root_squash.
Result<ExportRule> parse_export_rule(const std::string& text);
// Precondition: `rule` came from parse_export_rule or GetExportRules.
std::string format_export_rule(const ExportRule& rule);

inline bool is_export_refusal(int error_number) { return error_number == kExportDenied || error_number == EROFS; }
// `response` is an encoded FileResponse.
bool is_export_refusal(const Bytes& response);

}  // namespace fhv::file
