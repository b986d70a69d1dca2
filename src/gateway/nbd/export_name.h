#pragma once

#include "client/block_client.h"

namespace fhv::nbd {

// PATH or PATH/ID, where PATH is NAME or NAME@SNAPSHOT. The id is that of a snapshot, or of a disk between two
// restores, so a name with an id never opens other content. A URI would drop an id after '#'.
struct ExportName {
  std::string path;
  std::optional<std::uint64_t> id;
};

// Fails with `invalid_argument` unless the id, if there is one, has 16 hexadecimal digits. It does not check the path.
Result<ExportName> parse_export_name(std::string_view text);
// Returns the name with an id. Fails with `unsupported` for a disk whose owner runs version 0.4.
Result<ExportName> get_export_name(const block::DiskClient& disk);
std::string format_export_name(const ExportName& name);

}  // namespace fhv::nbd
