#pragma once

#include <cstdint>
#include <string>

namespace fhv {

// For tables and messages: "512 B", "1.5 GiB".
std::string format_size(std::uint64_t byte_count);

}  // namespace fhv
