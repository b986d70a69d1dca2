// An imported key is a second name and secret for a new key of this cluster, which has the scope and the state.

#include <fstream>
#include <nlohmann/json.hpp>
#include <regex>

#include "base/json_input.h"
#include "base/log.h"
#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "fleet/volumes.h"
#include "gateway/s3/key_management.h"
#include "rpc/cluster_secret.h"

namespace fhv {
namespace {

using s3::AccessKey;

struct KeyImport {
  std::string access_key;
  std::string secret_key;
  AccessKey scope;
};

// No message quotes the line, since it has a secret.
Result<KeyImport> parse_key_import(std::string_view line) {
  static const std::regex kAccessKeyPattern("[A-Za-z0-9._@-]{3,128}"),
      kSecretKeyPattern(fmt::format("[!-~]{{8,{}}}", kMaxImportedSecretLength));
  FHV_TRY_VALUE(return, object, parse_json_object<Json>("it", line));
  for (const auto& [name, value] : object.items()) {
    const bool is_text = name == "access_key" || name == "secret_key" || name == "tenant" || name == "volume";
    if (is_text ? !value.is_string() || value.get_ref<const std::string&>().size() > 255
                : name != "read_only" || !value.is_boolean()) {
      return make_error(ErrorCode::invalid_argument, "key {:?} is unknown, or its value is invalid", name);
    }
  }
  const bool is_tenant = object.contains("tenant");
  if (is_tenant == object.contains("volume"))
    return make_error(ErrorCode::invalid_argument, "it needs either \"tenant\" or \"volume\"");
  KeyImport entry{object.value("access_key", ""),
                  object.value("secret_key", ""),
                  {.scope = is_tenant ? AccessKey::Scope::tenant : AccessKey::Scope::bucket,
                   .name = object.value(is_tenant ? "tenant" : "volume", ""),
                   .is_read_only = object.value("read_only", false)}};
  if (!std::regex_match(entry.access_key, kAccessKeyPattern) || s3::parse_access_key(entry.access_key)) {
    return make_error(ErrorCode::invalid_argument,
                      "\"access_key\" must be 3 to 128 ASCII letters, digits, '.', '_', '@' or '-', and no key of fhv");
  }
  if (!std::regex_match(entry.secret_key, kSecretKeyPattern))
    return make_error(ErrorCode::invalid_argument, "\"secret_key\" must be 8 to 128 visible ASCII characters");
  FHV_TRY(return, validate_properties({.name = entry.scope.name, .kind = VolumeKind::bucket}));
  return entry;
}

// Succeeds if the key is new, or was imported with the same scope, and with the same secret or a retired one.
Status check_repetition(const KeyImport& entry, const ImportedKeys& imported_keys) {
  const auto found = imported_keys.find(entry.access_key);
  if (found == imported_keys.end()) return {};
  AccessKey expected = entry.scope;
  expected.id = s3::parse_access_key(found->second.own_access_key).value_or(AccessKey()).id;
  const ImportedKey& earlier = found->second;
  if ((earlier.secret_key == entry.secret_key || earlier.is_retired()) &&
      earlier.own_access_key == s3::format_access_key(expected))
    return {};
  return make_error(ErrorCode::exists, "access key {} was imported with another secret or scope; revoke it first",
                    entry.access_key);
}

Result<std::map<std::string, KeyImport>> read_key_imports(const std::string& path, const ImportedKeys& imported_keys) {
  std::ifstream file(path);
  std::map<std::string, KeyImport> entries;
  std::size_t line_number = 0;
  for (std::string line; std::getline(file, line);) {
    ++line_number;
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const Result<KeyImport> entry = parse_key_import(line);
    Status status = entry ? check_repetition(*entry, imported_keys) : std::unexpected(entry.error());
    if (status && !entries.emplace(entry->access_key, *entry).second)
      status = make_error(ErrorCode::invalid_argument, "an earlier line has access key {}", entry->access_key);
    if (!status) return make_error(status.error().code, "line {} of {}: {}", line_number, path, status.error().message);
  }
  if (!file.eof()) return make_failure(make_system_error(errno, fmt::format("read {}", path)).error());
  if (entries.empty()) return make_error(ErrorCode::invalid_argument, "{} has no key", path);
  return entries;
}

// Fails if an entry was imported earlier, and its key has since been deleted with its volume. A revoked one stays so.
Task<Status> check_earlier_imports(Client& client, const std::map<std::string, KeyImport>& entries,
                                   const ImportedKeys& imported_keys) {
  std::set<std::string> listed_volumes;
  std::map<std::string, bucket::KeyState> listed_keys;
  for (const auto& [access_key, entry] : entries) {
    const auto found = imported_keys.find(access_key);
    if (found == imported_keys.end()) continue;
    if (const std::string volume = s3::get_home_volume(entry.scope); listed_volumes.insert(volume).second) {
      const Result<std::vector<bucket::KeyEntry>> stored_keys = co_await s3::list_stored_keys(client, volume);
      if (!stored_keys && stored_keys.error().code != ErrorCode::not_found)
        co_return std::unexpected(stored_keys.error());
      for (const bucket::KeyEntry& key : stored_keys.value_or(std::vector<bucket::KeyEntry>()))
        listed_keys.emplace(key.access_key, key.state);
    }
    if (const auto listed = listed_keys.find(found->second.own_access_key); listed != listed_keys.end()) {
      if (listed->second == bucket::KeyState::revoking || listed->second == bucket::KeyState::revoked) {
        log_message(LogLevel::warning,
                    "access key {0} stays revoked; to import it as a new key, run `fhv key revoke {0}` first",
                    access_key);
      }
      continue;
    }
    co_return make_error(ErrorCode::exists,
                         "access key {0} was imported as {1}, which no longer exists; run `fhv key revoke {0}` first",
                         access_key, found->second.own_access_key);
  }
  co_return Status();
}

Task<Status> import_keys(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, lock, lock_cluster_directory(arguments.cluster_directory));
  Result<ClusterSecret> secret = load_cluster_secret(arguments.cluster_directory);
  if (!secret) co_return make_failure(secret.error());
  if (secret->secrets.size() > 1)
    co_return make_error(ErrorCode::wrong_state,
                         "finish `fhv credential rotate-secret` first; it retires imported keys");
  ImportedKeys& imported_keys = secret->imported_keys;
  FHV_TRY_VALUE(co_return, entries, read_key_imports(arguments.get_text("--from"), imported_keys));
  const auto is_new = [&](const auto& entry) { return !imported_keys.contains(entry.first); };
  if (const std::size_t count = imported_keys.size() + std::ranges::count_if(entries, is_new);
      count > kMaxImportedKeyCount) {
    co_return make_error(ErrorCode::invalid_argument, "{} imported keys would exceed the limit of {}", count,
                         kMaxImportedKeyCount);
  }
  const std::unique_ptr<Client> client = create_client(transport, {10s});
  FHV_TRY(co_return, co_await check_earlier_imports(*client, entries, imported_keys));
  Status status;
  Json keys = Json::array();
  std::vector<TableRow> rows;
  for (const auto& [access_key, entry] : entries) {
    if (!imported_keys.contains(access_key)) {
      const Result<AccessKey> key = co_await s3::create_access_key(transport, *client, entry.scope);
      if (!key) {
        status = make_error(ErrorCode::unknown, "access key {} was not imported, so repeat the command: {}", access_key,
                            key.error().message);
        break;
      }
      imported_keys[access_key].own_access_key = s3::format_access_key(*key);
    }
    imported_keys[access_key].secret_key = entry.secret_key;
    const std::string& own_access_key = imported_keys[access_key].own_access_key;
    keys.push_back({{"access_key", access_key}, {"listed_as", own_access_key}});
    rows.push_back({access_key, own_access_key});
  }
  FHV_TRY(co_return, save_imported_keys(arguments.cluster_directory, imported_keys));
  FHV_TRY(co_return, status);
  if (arguments.is_json) {
    print_json({{"keys", keys}});
  } else {
    print_table({"ACCESS KEY", "LISTED AS"}, rows);
  }
  co_return Status();
}

const CommandRegistration kKeyImport({
    .name = "key import",
    .summary = "Accept the S3 access keys of another system",
    .parameters = {{.name = "--from",
                    .help = "JSON Lines with access_key, secret_key, tenant or volume, and optionally read_only",
                    .type = ValueType::path,
                    .is_required = true}},
    .run = run_with_transport<import_keys>,
});

}  // namespace
}  // namespace fhv
