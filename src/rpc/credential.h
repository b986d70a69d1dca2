#pragma once

// A credential is a grant, which states an identity, and the key HMAC(root key, SHA-256(grant)). Administrators hold
// the root keys, so a node derives any caller's key and needs no list of credentials. See docs/reference/security.md.

#include <filesystem>

#include "rpc/crypto.h"
#include "rpc/rotation_step.h"
#include "rpc/transport.h"

namespace fhv {

// A node reads this much at most from a peer that has not yet authenticated.
inline constexpr std::size_t kMaxGrantSize = 64 * kKiB;

// Its encoding is hashed, so a change to these fields invalidates every issued credential.
struct Grant {
  Identity::Role role = Identity::Role::tenant;
  std::string name;
  std::vector<std::string> volumes;
  std::string salt;  // Keeps the digest, which is sent before encryption starts, from revealing the names.

  Identity get_identity() const { return {role, name, volumes}; }
};

// Selects a credential's key. It is not secret.
struct KeyReference {
  Block256 root_key_id{};
  Block256 grant_digest{};
  bool operator==(const KeyReference&) const = default;
};

// The contents of credential.toml.
struct Credential {
  Grant grant;
  KeyReference reference;
  Block256 key{};

  // Empty in an issued credential, which is a tenant's or an operator's.
  std::vector<Block256> root_keys;  // Oldest first. Nodes accept all; `reference` names the active one.
  std::vector<std::string> revoked_names;

  // Returns the key of any credential that was issued under one of root_keys.
  std::optional<Block256> derive_key(const KeyReference& other) const;
};

Block256 compute_key_id(const Block256& root_key);

// "administrator", "operator" or "tenant".
std::string_view get_role_name(const Credential& credential);

Result<Credential> load_credential(const std::filesystem::path& cluster_directory);
// The same, but fails with `permission_denied` for an issued one.
Result<Credential> load_administrator_credential(const std::filesystem::path& cluster_directory);

// The contents of a cluster directory.
struct IssuedFiles {
  std::string inventory;
  std::string credential;
};

// Issues `grant` under the active root key and with a new salt. A grant of the administrator role makes an operator,
// who may send every request but holds no root key.
Result<IssuedFiles> create_issued_files(const std::filesystem::path& cluster_directory, Grant grant);
Status record_issued_name(const std::filesystem::path& cluster_directory, const std::string& name);
// Does both, and writes the files to `output_directory`. It replaces an earlier issued credential there, but never the
// administrator's.
Status issue_credential(const std::filesystem::path& cluster_directory, const Grant& grant,
                        const std::filesystem::path& output_directory);
// True if `name` is recorded in this directory, as every issued one is since version 0.4.0.
bool is_issued_name(const std::filesystem::path& cluster_directory, const std::string& name);
// Makes nodes that read this directory refuse every issued credential with `name`.
Status revoke_credential(const std::filesystem::path& cluster_directory, const std::string& name);

Status rotate_root_key(const std::filesystem::path& cluster_directory, RotationStep step);

}  // namespace fhv
