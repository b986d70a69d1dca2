#pragma once

// cluster.secret, from which S3 secret keys, API tokens and the tags of NFS file handles derive. See
// docs/reference/security.md.

#include <filesystem>
#include <map>
#include <vector>

#include "io/scheduler.h"
#include "io/watched_file.h"
#include "rpc/rotation_step.h"

namespace fhv {

inline constexpr std::size_t kMaxImportedSecretLength = 128;

struct ImportedKey {
  std::string own_access_key;  // It has the scope, and its revocation applies.
  std::string secret_key;

  // True once a rotation has dropped the secret. The entry stays, so that a new import finds own_access_key.
  bool is_retired() const { return secret_key.size() > kMaxImportedSecretLength; }
};
// By the access key of the other system. No text has a space.
using ImportedKeys = std::map<std::string, ImportedKey, std::less<>>;
// With the longest texts, cluster.secret then stays below the 16 MiB that a process reads.
inline constexpr std::size_t kMaxImportedKeyCount = 20'000;

// Each secret is 32 random bytes.
struct ClusterSecret {
  std::vector<std::string> secrets{""};  // Oldest first. All are accepted; there are two during a rotation.
  std::size_t active_index = 0;
  // The first secret of the cluster. Mounted clients hold file handles, so their tags outlast a rotation.
  std::string nfs_secret;
  std::vector<std::string> revoked_token_names;
  ImportedKeys imported_keys;  // Their secrets leak with the file, so the end of a rotation retires them.

  const std::string& get_active() const { return secrets[active_index]; }
};

// Has no effect if the file exists.
Status create_cluster_secret(const std::filesystem::path& cluster_directory);
Result<ClusterSecret> load_cluster_secret(const std::filesystem::path& cluster_directory);
Status rotate_cluster_secret(const std::filesystem::path& cluster_directory, RotationStep step);
// Makes orchestrators that read this directory refuse the API tokens with `name`.
Status revoke_api_token(const std::filesystem::path& cluster_directory, const std::string& name);
// Replaces ClusterSecret::imported_keys.
Status save_imported_keys(const std::filesystem::path& cluster_directory, ImportedKeys keys);

// Follows the cluster.secret of a running server. Not thread-safe: each thread needs its own copy.
class ClusterSecretFile {
 public:
  // Holds one empty secret, and reads no file.
  ClusterSecretFile() = default;
  static Result<ClusterSecretFile> load(const std::filesystem::path& cluster_directory);

  // Rereads the file if it has changed, checking at most once a second. Returns true if it loaded new contents.
  bool refresh_if_due();
  const ClusterSecret& get_secret() const { return secret_; }

 private:
  WatchedFile file_;
  Instant next_check_time_;
  ClusterSecret secret_;
};

}  // namespace fhv
