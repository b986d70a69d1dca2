#include "gateway/nfs/file_handle.h"

#include <openssl/crypto.h>

#include <cstring>

namespace fhv::file {
namespace {

constexpr std::string_view kPrefix = "nfs1";  // The format version.
constexpr std::size_t kTagSize = 16;
constexpr std::size_t kHandleSize = kPrefix.size() + sizeof(FileAddress) + kTagSize;

}  // namespace

std::string FileHandleCodec::encode_handle(FileAddress file) const {
  std::string handle = std::string(kPrefix).append(view_as_bytes(file));
  const Block256 tag = compute_mac(key_, "nfs file handle", handle);
  return handle.append(tag.begin(), tag.begin() + kTagSize);
}

std::optional<FileAddress> FileHandleCodec::decode_handle(std::string_view handle) const {
  if (handle.size() != kHandleSize) return std::nullopt;
  FileAddress file;
  std::memcpy(&file, handle.data() + kPrefix.size(), sizeof file);
  if (CRYPTO_memcmp(encode_handle(file).data(), handle.data(), kHandleSize) != 0) return std::nullopt;
  return file;
}

}  // namespace fhv::file
