#pragma once

#include "base/ids.h"
#include "rpc/crypto.h"
#include "volume/file/commands.h"

namespace fhv::file {

struct FileAddress {
  VolumeId volume;
  InodeNumber inode = 0;
  std::uint64_t restore_sequence = 0;  // As in Caller. A handle omits 0.
};

// Converts between files and NFS file handles. A handle depends on no node, generation or gateway, and carries an
// HMAC-SHA256 tag, so a client cannot construct one that it was not given.
class FileHandleCodec {
 public:
  explicit FileHandleCodec(std::string_view cluster_secret) : key_(compute_digest(cluster_secret)) {}

  std::string encode_handle(FileAddress file) const;
  // Returns nullopt if `handle` was not issued by this cluster.
  std::optional<FileAddress> decode_handle(std::string_view handle) const;

 private:
  Block256 key_;
};

}  // namespace fhv::file
