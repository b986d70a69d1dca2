#include "rpc/credential.h"

#include "base/log.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "io/file.h"
#include "rpc/cluster.h"
#include "rpc/cluster_secret.h"
#include "rpc/toml_file.h"

namespace fhv {
namespace {

constexpr std::int64_t kFormatVersion = 1;
const Grant kAdministratorGrant{.role = Identity::Role::administrator, .name = "administrator"};

Block256 compute_credential_key(const Block256& root_key, const KeyReference& reference) {
  return compute_mac(root_key, "fhv credential key", view_as_bytes(reference.grant_digest));
}

// Sets the reference and the key of `credential` for its grant under `root_key`.
void bind_to_root_key(Credential& credential, const Block256& root_key) {
  credential.reference = {compute_key_id(root_key), compute_digest(encode(credential.grant).view())};
  credential.key = compute_credential_key(root_key, credential.reference);
}

std::vector<Block256>::const_iterator find_root_key(const Credential& credential, const Block256& root_key_id) {
  return std::ranges::find(credential.root_keys, root_key_id, compute_key_id);
}

Credential read_administrator_credential(TomlFile& file) {
  const toml::table& root = file.get_root();
  file.check_keys(root, {"version", "role", "root_key_id", "root_keys", "revoked"});
  Credential credential{.grant = kAdministratorGrant, .revoked_names = file.get_strings(root, "revoked")};
  for (const std::string& text : file.get_strings(root, "root_keys")) {
    credential.root_keys.push_back(file.parse_secret_value("root_keys", text));
  }
  if (const auto key = find_root_key(credential, file.get_secret("root_key_id")); key != credential.root_keys.end()) {
    bind_to_root_key(credential, *key);
  } else {
    file.add_error(root, "'root_key_id' matches none of 'root_keys'");
  }
  return credential;
}

Credential read_issued_credential(TomlFile& file, Identity::Role role) {
  const toml::table& root = file.get_root();
  file.check_keys(root, {"version", "role", "root_key_id", "name", "volumes", "salt", "key"});
  const Grant grant{role, file.get_string(root, "name"), file.get_strings(root, "volumes"),
                    file.get_string(root, "salt")};
  return {grant, {file.get_secret("root_key_id"), compute_digest(encode(grant).view())}, file.get_secret("key")};
}

std::string format_credential(const Credential& credential) {
  const Grant& grant = credential.grant;
  std::string text = fmt::format("# Secret. Written by fhv; do not edit.\nversion = {}\nroot_key_id = \"{}\"\n",
                                 kFormatVersion, format_secret(credential.reference.root_key_id));
  if (!credential.root_keys.empty()) {
    std::vector<std::string> root_keys;
    std::ranges::transform(credential.root_keys, std::back_inserter(root_keys), format_secret);
    text += fmt::format("role = \"administrator\"\nroot_keys = {}\nrevoked = {}\n", format_toml_strings(root_keys),
                        format_toml_strings(credential.revoked_names));
  } else {
    text += fmt::format("role = \"{}\"\nname = {}\nvolumes = {}\nsalt = \"{}\"\nkey = \"{}\"\n",
                        get_role_name(credential), format_toml_string(grant.name), format_toml_strings(grant.volumes),
                        grant.salt, format_secret(credential.key));
  }
  return text;
}

Status save_credential(const std::filesystem::path& directory, const Credential& credential,
                       ExistingFile existing_file = ExistingFile::replace) {
  return write_file_atomically(directory / kCredentialFileName, format_credential(credential), kSecretMode,
                               existing_file);
}

// Other text would not survive the TOML file unchanged.
Status validate_grant_text(const std::string& text) {
  try {
    if (!text.empty() && toml::parse("text = " + format_toml_string(text))["text"].value<std::string>() == text) {
      return {};
    }
  } catch (const toml::parse_error&) {  // NOLINT(bugprone-empty-catch): reported below.
  }
  return make_error(ErrorCode::invalid_argument, "name '{}' must be non-empty UTF-8 text", text);
}

Status validate_grant(const Grant& grant) {
  if (Status status = validate_grant_text(grant.name); !status) return status;
  for (const std::string& volume : grant.volumes) {
    if (Status status = validate_grant_text(volume); !status) return status;
  }
  const std::size_t size = encode(grant).size();
  if (size <= kMaxGrantSize) return {};
  return make_error(ErrorCode::invalid_argument, "the names of credential '{}' take {} bytes; the limit is {}",
                    grant.name, size, kMaxGrantSize);
}

Status create_directory_tree(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(error.value(), fmt::format("cannot create '{}'", directory.string()));
  return {};
}

std::unexpected<Error> refuse_role(const std::filesystem::path& directory, const Credential& credential,
                                   std::string_view required) {
  return make_error(ErrorCode::permission_denied, "'{}' holds {} credential '{}', but this needs {}",
                    directory.string(), get_role_name(credential), credential.grant.name, required);
}

// A name can have any characters, so its digest names the file.
std::filesystem::path get_issue_record_path(const std::filesystem::path& cluster_directory, const std::string& name) {
  return cluster_directory / "issued" / format_secret(compute_digest(name));
}

Status prepare_output_directory(const std::filesystem::path& directory) {
  std::error_code error;
  if (!std::filesystem::exists(directory / kCredentialFileName, error)) return create_directory_tree(directory);
  if (const auto existing = load_credential(directory); existing && existing->root_keys.empty()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "'{}' exists and is not a tenant's or an operator's credential, so it is not replaced",
                    (directory / kCredentialFileName).string());
}

}  // namespace

Block256 compute_key_id(const Block256& root_key) { return compute_mac(root_key, "fhv root key id", {}); }

std::optional<Block256> Credential::derive_key(const KeyReference& other) const {
  const auto root_key = find_root_key(*this, other.root_key_id);
  if (root_key == root_keys.end()) return std::nullopt;
  return compute_credential_key(*root_key, other);
}

std::string_view get_role_name(const Credential& credential) {
  if (!credential.root_keys.empty()) return "administrator";
  return credential.grant.role == Identity::Role::tenant ? "tenant" : "operator";
}

Result<Credential> load_credential(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path path = cluster_directory / kCredentialFileName;
  TomlFile file(path, kFormatVersion);
  const std::string role = file.get_string(file.get_root(), "role");
  if (role != "administrator" && role != "operator" && role != "tenant") {
    file.add_error(file.get_root(), fmt::format("role '{}' is not 'administrator', 'operator' or 'tenant'", role));
  }
  const Identity::Role granted_role = role == "tenant" ? Identity::Role::tenant : Identity::Role::administrator;
  auto credential = file.make_result(role == "administrator" ? read_administrator_credential(file)
                                                             : read_issued_credential(file, granted_role));
  std::error_code error;
  using std::filesystem::perms;
  if (credential && (std::filesystem::status(path, error).permissions() & perms::others_read) != perms::none) {
    log_message(LogLevel::warning, "'{}' is readable by every user; its mode should be 0600", path.string());
  }
  return credential;
}

Result<Credential> load_administrator_credential(const std::filesystem::path& cluster_directory) {
  Result<Credential> credential = load_credential(cluster_directory);
  if (!credential || !credential->root_keys.empty()) return credential;
  return refuse_role(cluster_directory, *credential, "the administrator's");
}

Status check_role(const std::filesystem::path& cluster_directory, Identity::Role required_role) {
  if (required_role == Identity::Role::tenant) return {};
  FHV_TRY_VALUE(return, credential, load_credential(cluster_directory));
  if (credential.grant.role == required_role) return {};
  return refuse_role(cluster_directory, credential, "the administrator's or an operator's");
}

Status create_credentials(const std::filesystem::path& cluster_directory) {
  if (Status status = create_directory_tree(cluster_directory); !status) return status;
  Credential credential{.grant = kAdministratorGrant, .root_keys = {draw_secret()}};
  bind_to_root_key(credential, credential.root_keys.front());
  if (Status status = save_credential(cluster_directory, credential, ExistingFile::keep); !status) return status;
  if (auto saved = load_administrator_credential(cluster_directory); !saved) return std::unexpected(saved.error());
  return create_cluster_secret(cluster_directory);
}

Result<IssuedFiles> create_issued_files(const std::filesystem::path& cluster_directory, Grant grant) {
  FHV_TRY(return, validate_visible_text("credential name", grant.name));
  for (const std::string& volume : grant.volumes) FHV_TRY(return, validate_visible_text("volume name", volume));
  const Result<Credential> issuer = load_administrator_credential(cluster_directory);
  if (!issuer) return std::unexpected(issuer.error());
  if (std::ranges::find(issuer->revoked_names, grant.name) != issuer->revoked_names.end()) {
    return make_error(ErrorCode::invalid_argument, "credential name '{}' is revoked; choose another name", grant.name);
  }
  const Result<Inventory> inventory = load_inventory(cluster_directory);
  if (!inventory) return std::unexpected(inventory.error());
  grant.salt = format_secret(draw_secret());
  Credential credential{.grant = std::move(grant)};
  FHV_TRY(return, validate_grant(credential.grant));
  bind_to_root_key(credential, *find_root_key(*issuer, issuer->reference.root_key_id));
  FHV_TRY_VALUE(return, inventory_text, format_inventory(*inventory));
  return IssuedFiles{std::move(inventory_text), format_credential(credential)};
}

Status record_issued_name(const std::filesystem::path& cluster_directory, const std::string& name) {
  const std::filesystem::path record_path = get_issue_record_path(cluster_directory, name);
  FHV_TRY(return, create_directory_tree(record_path.parent_path()));
  return write_file_atomically(record_path, name + '\n', kSecretMode);
}

Status issue_credential(const std::filesystem::path& cluster_directory, const Grant& grant,
                        const std::filesystem::path& output_directory) {
  FHV_TRY_VALUE(return, files, create_issued_files(cluster_directory, grant));
  FHV_TRY(return, prepare_output_directory(output_directory));
  FHV_TRY(return, record_issued_name(cluster_directory, grant.name));
  FHV_TRY(return, write_file_atomically(output_directory / kInventoryFileName, files.inventory, kInventoryMode));
  return write_file_atomically(output_directory / kCredentialFileName, files.credential, kSecretMode);
}

bool is_issued_name(const std::filesystem::path& cluster_directory, const std::string& name) {
  std::error_code error;
  return std::filesystem::exists(get_issue_record_path(cluster_directory, name), error);
}

Status revoke_credential(const std::filesystem::path& cluster_directory, const std::string& name) {
  if (Status status = validate_grant_text(name); !status) return status;
  Result<Credential> credential = load_administrator_credential(cluster_directory);
  if (!credential) return std::unexpected(credential.error());
  std::erase(credential->revoked_names, name);
  credential->revoked_names.push_back(name);
  return save_credential(cluster_directory, *credential);
}

Status rotate_root_key(const std::filesystem::path& cluster_directory, RotationStep step) {
  Result<Credential> credential = load_administrator_credential(cluster_directory);
  if (!credential) return std::unexpected(credential.error());
  std::vector<Block256>& root_keys = credential->root_keys;
  const bool is_newest_active = compute_key_id(root_keys.back()) == credential->reference.root_key_id;
  FHV_TRY(return, check_rotation_step(step, root_keys.size(), is_newest_active));
  if (step == RotationStep::add) root_keys.push_back(draw_secret());
  if (step == RotationStep::activate) bind_to_root_key(*credential, root_keys.back());
  if (step == RotationStep::retire) root_keys.erase(root_keys.begin(), root_keys.end() - 1);
  return save_credential(cluster_directory, *credential);
}

}  // namespace fhv
