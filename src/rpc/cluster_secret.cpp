#include "rpc/cluster_secret.h"

#include <sstream>

#include "base/try.h"
#include "io/file.h"
#include "rpc/cluster_files.h"
#include "rpc/toml_file.h"

namespace fhv {
namespace {

constexpr std::int64_t kFormatVersion = 1;

std::string draw_cluster_secret() { return std::string(view_as_bytes(draw_secret())); }

std::string format_secret_line(std::string_view key, const std::string& secret) {
  Block256 block{};
  std::ranges::copy(secret, block.begin());
  return fmt::format("{} = \"{}\"\n", key, format_secret(block));
}

Status save_cluster_secret(const std::filesystem::path& directory, const ClusterSecret& secret,
                           ExistingFile existing_file = ExistingFile::replace) {
  std::string text = fmt::format("# Secret. Written by fhv; do not edit.\nversion = {}\n", kFormatVersion);
  text += format_secret_line("secret", secret.get_active());
  if (secret.active_index > 0) text += format_secret_line("previous_secret", secret.secrets.front());
  if (secret.active_index + 1 < secret.secrets.size()) text += format_secret_line("next_secret", secret.secrets.back());
  text += format_secret_line("nfs_secret", secret.nfs_secret);
  text += fmt::format("revoked_tokens = {}\n", format_toml_strings(secret.revoked_token_names));
  std::vector<std::string> keys;
  keys.reserve(secret.imported_keys.size());
  for (const auto& [access_key, key] : secret.imported_keys)
    keys.push_back(fmt::format("{} {} {}", access_key, key.own_access_key, key.secret_key));
  // Release 0.4 refuses a file with this entry.
  if (!keys.empty()) text += fmt::format("imported_keys = {}\n", format_toml_strings(keys));
  return write_file_atomically(directory / kClusterSecretFileName, text, kSecretMode, existing_file);
}

}  // namespace

Status create_cluster_secret(const std::filesystem::path& cluster_directory) {
  const std::string secret = draw_cluster_secret();
  return save_cluster_secret(cluster_directory, {.secrets = {secret}, .nfs_secret = secret}, ExistingFile::keep);
}

Result<ClusterSecret> load_cluster_secret(const std::filesystem::path& cluster_directory) {
  TomlFile file(cluster_directory / kClusterSecretFileName, kFormatVersion);
  const toml::table& root = file.get_root();
  file.check_keys(
      root, {"version", "secret", "previous_secret", "next_secret", "nfs_secret", "revoked_tokens", "imported_keys"});
  const auto read_secret = [&](std::string_view key) { return std::string(view_as_bytes(file.get_secret(key))); };
  ClusterSecret secret{.secrets = {read_secret("secret")},
                       .revoked_token_names = file.get_strings(root, "revoked_tokens")};
  secret.nfs_secret = root.contains("nfs_secret") ? read_secret("nfs_secret") : secret.get_active();
  if (root.contains("previous_secret")) {
    secret.secrets.insert(secret.secrets.begin(), read_secret("previous_secret"));
    secret.active_index = 1;
  } else if (root.contains("next_secret")) {
    secret.secrets.push_back(read_secret("next_secret"));
  }
  for (const std::string& text : file.get_strings(root, "imported_keys")) {
    std::string access_key;
    ImportedKey key;
    if (!(std::istringstream(text) >> access_key >> key.own_access_key >> key.secret_key)) {
      return make_error(ErrorCode::corrupt, "imported key {:?} in {} is incomplete", access_key,
                        (cluster_directory / kClusterSecretFileName).string());
    }
    secret.imported_keys.emplace(std::move(access_key), std::move(key));
  }
  return file.make_result(std::move(secret));
}

Status rotate_cluster_secret(const std::filesystem::path& cluster_directory, RotationStep step) {
  FHV_TRY_VALUE(return, secret, load_cluster_secret(cluster_directory));
  FHV_TRY(return, check_rotation_step(step, secret.secrets.size(), secret.active_index == 1));
  if (step == RotationStep::add) secret.secrets.push_back(draw_cluster_secret());
  if (step == RotationStep::retire) {
    secret.secrets.erase(secret.secrets.begin());
    // Release 0.5 takes any text for a secret, so this one is random.
    for (auto& [access_key, key] : secret.imported_keys)
      key.secret_key = std::string(kMaxImportedSecretLength, '-') + format_secret(draw_secret());
  }
  secret.active_index = step == RotationStep::activate ? 1 : 0;
  return save_cluster_secret(cluster_directory, secret);
}

Status revoke_api_token(const std::filesystem::path& cluster_directory, const std::string& name) {
  FHV_TRY_VALUE(return, secret, load_cluster_secret(cluster_directory));
  std::erase(secret.revoked_token_names, name);
  secret.revoked_token_names.push_back(name);
  return save_cluster_secret(cluster_directory, secret);
}

Status save_imported_keys(const std::filesystem::path& cluster_directory, ImportedKeys keys) {
  FHV_TRY_VALUE(return, secret, load_cluster_secret(cluster_directory));
  secret.imported_keys = std::move(keys);
  return save_cluster_secret(cluster_directory, secret);
}

Result<ClusterSecretFile> ClusterSecretFile::load(const std::filesystem::path& cluster_directory) {
  ClusterSecretFile result;
  result.file_ = WatchedFile(cluster_directory / kClusterSecretFileName);
  result.file_.detect_change();
  FHV_TRY_VALUE(return, secret, load_cluster_secret(cluster_directory));
  result.secret_ = std::move(secret);
  return result;
}

bool ClusterSecretFile::refresh_if_due() {
  const Instant now = get_time();
  if (now < next_check_time_ || file_.get_path().empty()) return false;
  next_check_time_ = now + kFileCheckInterval;
  return file_.reload_if_changed([this]() -> Status {
    FHV_TRY_VALUE(return, secret, load_cluster_secret(std::filesystem::path(file_.get_path()).parent_path()));
    secret_ = std::move(secret);
    return {};
  });
}

}  // namespace fhv
