#pragma once

#include <memory>

#include "rpc/crypto.h"

struct evp_pkey_st;

namespace fhv {

// A new random key pair for one Diffie-Hellman exchange (RFC 7748).
class X25519Key {
 public:
  X25519Key();

  const Block256& get_public_key() const { return public_key_; }
  // Returns nullopt if `peer_public_key` does not have 32 bytes, or has small order.
  std::optional<Block256> derive_secret(std::string_view peer_public_key) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  Block256 public_key_{};
};

}  // namespace fhv
