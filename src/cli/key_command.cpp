#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "gateway/s3/key_management.h"
#include "gateway/s3/key_replication.h"
#include "gateway/s3/s3_error.h"
#include "orchestrator/key_json.h"
#include "orchestrator/tenant_requests.h"
#include "rpc/cluster_secret.h"

namespace fhv {
namespace {

using s3::AccessKey;

constexpr ClientOptions kClientOptions{.retry_timeout = 10s};

// Returns a key without an id. Its name is empty if neither --volume nor --tenant is given.
Result<AccessKey> parse_scope(const Arguments& arguments) {
  const bool is_tenant = arguments.has_value("--tenant");
  if (is_tenant && arguments.has_value("--volume")) {
    return make_error(ErrorCode::invalid_argument, "--volume and --tenant exclude each other");
  }
  return AccessKey{.scope = is_tenant ? AccessKey::Scope::tenant : AccessKey::Scope::bucket,
                   .name = arguments.get_text(is_tenant ? "--tenant" : "--volume")};
}

Result<AccessKey> parse_key_argument(const Arguments& arguments, const std::string& access_key) {
  if (std::optional<AccessKey> key = s3::parse_access_key(access_key)) return std::move(*key);
  if (const Result<ClusterSecret> secret = load_cluster_secret(arguments.cluster_directory)) {
    if (const auto imported = secret->imported_keys.find(access_key); imported != secret->imported_keys.end()) {
      if (std::optional<AccessKey> key = s3::parse_access_key(imported->second.own_access_key)) return std::move(*key);
    }
  }
  return make_error(ErrorCode::invalid_argument, "'{}' is not an access key; see fhv key list", access_key);
}

Task<Status> create_key(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, scope, parse_scope(arguments));
  if (scope.name.empty()) co_return make_error(ErrorCode::invalid_argument, "--volume or --tenant is required");
  scope.is_read_only = arguments.has_value("--read-only");
  const Result<ClusterSecret> cluster_secret = load_cluster_secret(arguments.cluster_directory);
  if (!cluster_secret) co_return make_failure(cluster_secret.error());
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  FHV_TRY_VALUE(co_return, key, co_await s3::create_access_key(transport, *client, scope));
  const Json document = format_new_key(key, *cluster_secret);
  if (arguments.is_json) {
    print_json(document);
  } else {
    print_table({"ACCESS KEY", "SECRET KEY"}, {TableRow{document.at("access_key"), document.at("secret_key")}});
  }
  co_return Status();
}

Task<Status> list_keys(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, scope, parse_scope(arguments));
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  Result<std::vector<bucket::KeyEntry>> entries = co_await s3::list_access_keys(transport, *client, scope);
  if (!entries && entries.error().code == ErrorCode::not_found && scope.scope == s3::AccessKey::Scope::tenant) {
    FHV_TRY(co_return, co_await check_tenant_exists(transport, scope.name));
    entries.emplace();
  }
  FHV_TRY(co_return, entries);
  const Json document = format_keys(*entries);
  std::vector<TableRow> rows;
  for (const Json& key : document.at("keys")) {
    const char* scope_name = key.at("tenant").is_null() ? "volume" : "tenant";
    rows.push_back({key.at("access_key"),
                    fmt::format("{} {}{}", scope_name, key.at(scope_name).get<std::string>(),
                                key.at("read_only") == true ? ", read-only" : ""),
                    key.at("state"), key.at("created")});
  }
  if (arguments.is_json) {
    print_json(document);
  } else {
    print_table({"ACCESS KEY", "SCOPE", "STATE", "CREATED"}, rows);
  }
  co_return Status();
}

Task<Status> revoke_key(const Arguments& arguments, Transport& transport) {
  const std::string access_key = arguments.get_text("ACCESS_KEY");
  FHV_TRY_VALUE(co_return, key, parse_key_argument(arguments, access_key));
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  const bool is_imported = !s3::parse_access_key(access_key);
  const Status revoked = co_await s3::revoke_key_at_all_sites(transport, *client, key);
  if (!revoked) {
    if (revoked.error().code != ErrorCode::not_found) co_return revoked;
    // A standby or a stream can have the key of a deleted bucket.
    const bool is_bucket_key = key.scope == AccessKey::Scope::bucket;
    if (is_bucket_key) FHV_TRY(co_return, co_await s3::record_key_revocation(transport, *client, key));
    // An imported key outlasts the deletion of its bucket or its key volume.
    if (!is_imported && !is_bucket_key) co_return revoked;
    if (!is_imported) {
      co_return make_error(ErrorCode::unknown,
                           "{}; it is now revoked for backups and later imports, but check its spelling, and repeat "
                           "the command after an import that is running",
                           revoked.error().message);
    }
  }
  if (is_imported) {
    FHV_TRY_VALUE(co_return, lock, lock_cluster_directory(arguments.cluster_directory));
    FHV_TRY_VALUE(co_return, secret, load_cluster_secret(arguments.cluster_directory));
    secret.imported_keys.erase(access_key);
    FHV_TRY(co_return, save_imported_keys(arguments.cluster_directory, std::move(secret.imported_keys)));
  }
  print_result(arguments.is_json, {{"access_key", access_key}, {"state", "revoked"}}, "Revoked " + access_key);
  co_return Status();
}

Task<Status> resume_key(const Arguments& arguments, Transport& transport) {
  const std::string access_key = arguments.get_text("ACCESS_KEY");
  FHV_TRY_VALUE(co_return, key, parse_key_argument(arguments, access_key));
  const std::unique_ptr<Client> client = create_client(transport, kClientOptions);
  FHV_TRY(co_return, co_await s3::resume_access_key(transport, *client, key));
  print_result(arguments.is_json, {{"access_key", access_key}, {"state", "active"}}, "Resumed " + access_key);
  co_return Status();
}

const CommandRegistration kKeyCreate({
    .name = "key create",
    .summary = "Create an S3 access key",
    .parameters = {{.name = "--volume", .help = "The one bucket that the key opens"},
                   {.name = "--tenant", .help = "The tenant whose buckets the key opens and may create"},
                   {.name = "--read-only", .help = "Permit only gets and listings", .type = ValueType::flag}},
    .run = run_with_transport<create_key>,
});

const CommandRegistration kKeyList({
    .name = "key list",
    .summary = "List S3 access keys, without their secrets",
    .parameters = {{.name = "--volume", .help = "Only the keys that this bucket has recorded"},
                   {.name = "--tenant", .help = "Only this tenant's keys"}},
    .run = run_with_transport<list_keys>,
});

const CommandRegistration kKeyRevoke({
    .name = "key revoke",
    .summary = "Revoke an S3 access key on all gateways at once",
    .parameters = {{.name = "ACCESS_KEY", .help = "The access key", .is_required = true}},
    .run = run_with_transport<revoke_key>,
});

const CommandRegistration kKeyResume({
    .name = "key resume",
    .summary = "Accept an S3 access key again after `volume accept-loss`",
    .parameters = {{.name = "ACCESS_KEY", .help = "A suspended key that you have not revoked", .is_required = true}},
    .run = run_with_transport<resume_key>,
});

}  // namespace
}  // namespace fhv
