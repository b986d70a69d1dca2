#pragma once

// Maps register operations to the commands of each kind of volume. A block or an object holds a value, and a file
// counts its appends.

#include <functional>

#include "client/block_client.h"
#include "simulation/linearizability.h"
#include "volume/bucket/commands.h"

namespace fhv::simulation {

inline constexpr std::uint64_t kMalformedValue = ~0ULL;  // The result of reading bytes that no write stored.

struct CellRequest {
  RegisterOperation operation;  // Writing 0 punches the blocks, or deletes the object.
  std::size_t first_cell = 0;
  std::size_t cell_count = 1;  // Above 1 for blocks only.
  std::size_t cell_size = 0;
  CallerConnection* connection = nullptr;
  // For a modification of blocks. Without it, the request opens the disk itself, and removes any holder.
  block::DiskClient* disk = nullptr;
  // For a put. Returns true if a restore has run since the request began, and so may have removed parts of its upload.
  std::function<bool()> overlaps_restore;
};

// The bytes depend on the cell, so data at a wrong address is malformed.
Bytes encode_cell(std::uint64_t value, std::size_t cell, std::size_t cell_size);
std::uint64_t decode_cell(const Bytes& bytes, std::size_t cell, std::size_t cell_size);
inline std::string get_object_key(std::size_t cell) { return fmt::format("object{}", cell); }
// The ETag is the value, and the condition that of a compare-and-set.
bucket::PutObject make_put(std::string key, const RegisterOperation& operation);

// Opens the disk for shared access, after removing its holder if it has one.
Task<Result<std::unique_ptr<block::DiskClient>>> open_shared_disk(VolumeClient& volume);

// Yields each cell's RegisterOperation::result. Errors are those of VolumeClient::execute.
Task<Result<std::vector<std::uint64_t>>> access_cells(VolumeClient& volume, CellRequest request);

}  // namespace fhv::simulation
