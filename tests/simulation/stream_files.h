#pragma once

// Backup streams in memory files, and a decoder of their content that shares no logic with the importers.

#include <map>

#include "backup/stream.h"
#include "client/client.h"
#include "io/descriptor.h"
#include "volume/snapshot/path.h"

namespace fhv::simulation {

UniqueDescriptor create_stream_file();
// An empty `base_name` selects a full stream.
Task<Result<UniqueDescriptor>> export_file(Client& client, snapshot::SnapshotPath path, std::string base_name = {});
Task<Status> import_file(Transport& transport, UniqueDescriptor file, std::string name);

// What a chain of streams makes of a file tree with small files, or of a bucket.
struct StreamContent {
  struct Version {
    bucket::VersionChange change;  // A `store`.
    std::string chunks;
    bool operator==(const Version&) const = default;
  };

  // Precondition: `file` holds a valid stream.
  void apply_stream(const UniqueDescriptor& file);
  bool operator==(const StreamContent&) const = default;

  std::map<std::string, Bytes> records;
  std::map<std::uint64_t, std::vector<std::optional<char>>> files;    // By inode. Each ends with an allocated byte.
  std::map<std::pair<std::string, std::uint64_t>, Version> versions;  // By key and ordinal.
};

}  // namespace fhv::simulation
