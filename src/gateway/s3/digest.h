#pragma once

// Hashes and S3's checksums. Every digest is binary and big endian.

#include <openssl/md5.h>
#include <openssl/sha.h>

#include <span>
#include <utility>
#include <variant>

#include "volume/bucket/commands.h"

namespace fhv::s3 {

using bucket::Checksum;
using bucket::ChecksumAlgorithm;

struct ChecksumNames {
  ChecksumAlgorithm algorithm;
  std::string_view name;     // The value of x-amz-checksum-algorithm.
  std::string_view header;   // The header or trailer that carries a checksum.
  std::string_view element;  // The XML element that does.
  std::size_t digest_size = 0;
};

inline constexpr ChecksumNames kChecksums[] = {
    {ChecksumAlgorithm::crc32, "CRC32", "x-amz-checksum-crc32", "ChecksumCRC32", 4},
    {ChecksumAlgorithm::crc32c, "CRC32C", "x-amz-checksum-crc32c", "ChecksumCRC32C", 4},
    {ChecksumAlgorithm::crc64nvme, "CRC64NVME", "x-amz-checksum-crc64nvme", "ChecksumCRC64NVME", 8},
    {ChecksumAlgorithm::sha1, "SHA1", "x-amz-checksum-sha1", "ChecksumSHA1", 20},
    {ChecksumAlgorithm::sha256, "SHA256", "x-amz-checksum-sha256", "ChecksumSHA256", 32},
};

// Precondition: algorithm != none.
inline const ChecksumNames& get_checksum_names(ChecksumAlgorithm algorithm) {
  return kChecksums[std::to_underlying(algorithm) - 1];
}
bool is_crc(ChecksumAlgorithm algorithm);

class Crc;

// An incremental digest.
class Hasher {
 public:
  // With `none`, the digest is empty.
  explicit Hasher(ChecksumAlgorithm algorithm);
  static Hasher create_md5();

  Hasher& update(std::string_view data);
  // The hasher must not be used afterwards.
  std::string finish();

 private:
  struct CrcState {
    const Crc* crc = nullptr;
    std::uint64_t value = 0;
  };
  std::variant<std::monostate, CrcState, MD5_CTX, SHA_CTX, SHA256_CTX> state_;
};

std::string compute_sha256(std::string_view data);

// HMAC with the padded key already hashed, which halves the cost of a short message.
class Hmac {
 public:
  // `algorithm` is sha256 or sha1.
  explicit Hmac(std::string_view key, ChecksumAlgorithm algorithm = ChecksumAlgorithm::sha256);
  std::string sign(std::string_view message) const;

 private:
  Hasher inner_;
  Hasher outer_;
};

// Takes a time that depends only on the lengths.
bool are_secrets_equal(std::string_view left, std::string_view right);

// Returns the checksum of an object from those of its `parts`, all of which use `algorithm`.
// Precondition: is_composite or is_crc(algorithm).
Checksum combine_checksums(ChecksumAlgorithm algorithm, bool is_composite, std::span<const bucket::Part> parts);

// Base64, with the suffix "-<part_count>" if composite.
std::string format_checksum(const Checksum& checksum, std::uint32_t part_count);
inline std::string_view get_checksum_type(const Checksum& checksum) {
  return checksum.is_composite ? "COMPOSITE" : "FULL_OBJECT";
}

}  // namespace fhv::s3
