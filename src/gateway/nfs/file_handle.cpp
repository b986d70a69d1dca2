#include "gateway/nfs/file_handle.h"

#include <openssl/crypto.h>

#include <cstring>

namespace fhv::file {
namespace {

constexpr std::string_view kPrefix = "nfs1";  // The format version.
constexpr std::size_t kTagSize = 16;
constexpr std::size_t kShortAddressSize = offsetof(FileAddress, restore_sequence);

}  // namespace

std::string FileHandleCodec::encode_handle(FileAddress file) const {
  const std::size_t address_size = file.restore_sequence == 0 ? kShortAddressSize : sizeof file;
  std::string handle = std::string(kPrefix).append(view_as_bytes(file).substr(0, address_size));
  const Block256 tag = compute_mac(key_, "nfs file handle", handle);
  return handle.append(tag.begin(), tag.begin() + kTagSize);
}

std::optional<FileAddress> FileHandleCodec::decode_handle(std::string_view handle) const {
  const std::size_t address_size = handle.size() - kPrefix.size() - kTagSize;
  if (address_size != kShortAddressSize && address_size != sizeof(FileAddress)) return std::nullopt;
  FileAddress file;
  std::memcpy(static_cast<void*>(&file), handle.data() + kPrefix.size(), address_size);
  const std::string expected = encode_handle(file);
  if (expected.size() != handle.size() || CRYPTO_memcmp(expected.data(), handle.data(), handle.size()) != 0)
    return std::nullopt;
  return file;
}

}  // namespace fhv::file
