#pragma once

// Blocking access to small files, such as configuration.

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/error.h"

namespace fhv {

// Fails if the file is longer than `max_size`.
Result<std::string> read_small_file(const std::filesystem::path& path, std::size_t max_size);

enum class ExistingFile : std::uint8_t { replace, keep };

// Durably creates `path` with exactly `mode`. Readers, and a crash, see either the old or the new contents. A replaced
// file keeps its owner if the process may set it.
Status write_file_atomically(const std::filesystem::path& path, std::string_view contents, mode_t mode,
                             ExistingFile existing_file = ExistingFile::replace);

}  // namespace fhv
