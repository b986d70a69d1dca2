#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"

namespace fhv {

// Returns an empty string if the file cannot be read.
std::string read_text_file(const std::filesystem::path& path);
// Replaces the file atomically.
Status replace_text_file(const std::filesystem::path& path, const std::string& text);

}  // namespace fhv
