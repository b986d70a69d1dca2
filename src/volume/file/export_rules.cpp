#include "volume/file/export_rules.h"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "volume/file/client_records.h"
#include "volume/file/tree.h"

namespace fhv::file {
namespace {

constexpr unsigned kAddressBitCount = 128;
constexpr unsigned kIpv4PrefixLength = 96;
constexpr std::string_view kIpv4Prefix("\0\0\0\0\0\0\0\0\0\0\xff\xff", kIpv4PrefixLength / 8);

std::vector<ExportRule> load_export_rules(Tree& tree) {
  static const std::vector<ExportRule> kLoopbackRules{*parse_export_rule("127.0.0.0/8"), *parse_export_rule("::1")};
  return tree.load_record<std::vector<ExportRule>>(make_export_rules_key()).value_or(kLoopbackRules);
}

std::string format_address(const std::string& address, bool is_ipv4) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(is_ipv4 ? AF_INET : AF_INET6, &address[is_ipv4 ? kIpv4Prefix.size() : 0], text.data(), text.size());
  return text.data();
}

void squash_root(Caller& caller) {
  if (caller.uid == 0) caller.uid = kAnonymousId;
  if (caller.gid == 0) caller.gid = kAnonymousId;
  std::erase(caller.groups, 0);
}

}  // namespace

bool matches_address(const ExportRule& rule, const std::string& address) {
  const std::size_t byte_count = rule.prefix_length / 8;
  const unsigned last_mask = 0xff00 >> rule.prefix_length % 8 & 0xff;
  return address.size() == kExportAddressSize && address.compare(0, byte_count, rule.address, 0, byte_count) == 0 &&
         (last_mask == 0 || ((address[byte_count] ^ rule.address[byte_count]) & last_mask) == 0);
}

Result<ExportRule> parse_network(const std::string& text) {
  const std::size_t slash = text.find('/');
  const Result<std::string> address = parse_export_address(text.substr(0, slash));
  if (!address) return std::unexpected(address.error());
  const unsigned max_length = text.contains(':') ? kAddressBitCount : kAddressBitCount - kIpv4PrefixLength;
  unsigned length = max_length;
  if (slash != std::string::npos) {
    const char* end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + slash + 1, end, length);
    if (parsed.ec != std::errc{} || parsed.ptr != end || length > max_length) {
      return make_error(ErrorCode::invalid_argument, "the prefix length in '{}' is not a number from 0 to {}", text,
                        max_length);
    }
  }
  return ExportRule{*address, static_cast<std::uint8_t>(kAddressBitCount - max_length + length)};
}

Result<std::string> parse_export_address(const std::string& text) {
  std::string address(kIpv4Prefix);
  address.resize(kExportAddressSize);
  if (inet_pton(AF_INET, text.c_str(), &address[kIpv4Prefix.size()]) == 1) return address;
  if (inet_pton(AF_INET6, text.c_str(), address.data()) == 1) return address;
  return make_error(ErrorCode::invalid_argument, "'{}' is not an IPv4 or IPv6 address", text);
}

Result<ExportRule> parse_export_rule(const std::string& text) {
  std::istringstream fields(text);
  std::string field;
  std::getline(fields, field, ',');
  Result<ExportRule> rule = parse_network(field);
  while (rule && std::getline(fields, field, ',')) {
    if (field == "ro" || field == "rw") {
      rule->is_read_only = field == "ro";
    } else if (field == "root_squash" || field == "no_root_squash") {
      rule->squashes_root = field == "root_squash";
    } else {
      return make_error(ErrorCode::invalid_argument,
                        "unknown option '{}' in '{}'; expected ro, rw, root_squash or no_root_squash", field, text);
    }
  }
  return rule;
}

std::string format_export_address(const std::string& address) {
  return format_address(address, address.starts_with(kIpv4Prefix));
}

std::string format_export_rule(const ExportRule& rule) {
  const bool is_ipv4 = rule.address.starts_with(kIpv4Prefix) && rule.prefix_length >= kIpv4PrefixLength;
  return fmt::format("{}/{},{},{}", format_address(rule.address, is_ipv4),
                     rule.prefix_length - (is_ipv4 ? kIpv4PrefixLength : 0), rule.is_read_only ? "ro" : "rw",
                     rule.squashes_root ? "root_squash" : "no_root_squash");
}

bool is_export_refusal(const Bytes& response) {
  struct ResponsePrefix {
    std::uint32_t error_number = 0;
  };
  const Result<ResponsePrefix> prefix = decode<ResponsePrefix>(response);
  return prefix && is_export_refusal(static_cast<int>(prefix->error_number));
}

FileResult<void> apply_export_rules(Tree& tree, bool is_mutation) {
  for (const ExportRule& rule : load_export_rules(tree)) {
    if (!matches_address(rule, tree.caller.export_address)) continue;
    if (rule.is_read_only && is_mutation) return std::unexpected(EROFS);
    tree.is_export_read_only = rule.is_read_only;
    if (rule.squashes_root) squash_root(tree.caller);
    return {};
  }
  return std::unexpected(kExportDenied);
}

FileResult<std::vector<ExportRule>> run_command(Tree& tree, const GetExportRules&) { return load_export_rules(tree); }

FileResult<EmptyReply> run_command(Tree& tree, const SetExportRules& command) {
  if (!is_root(tree.caller)) return std::unexpected(EPERM);
  if (command.rules.size() > kMaxExportRuleCount) return std::unexpected(E2BIG);
  for (const ExportRule& rule : command.rules) {
    if (rule.address.size() != kExportAddressSize || rule.prefix_length > kAddressBitCount)
      return std::unexpected(EINVAL);
  }
  tree.store_record(make_export_rules_key(), command.rules);
  return EmptyReply{};
}

FileResult<EmptyReply> run_command(Tree& tree, const RecordExport&) {
  if (!is_root(tree.caller)) return std::unexpected(EPERM);
  const std::string key = make_export_rules_key();
  if (!tree.transaction.get_value(key)) tree.store_record(key, load_export_rules(tree));
  return EmptyReply{};
}

}  // namespace fhv::file
