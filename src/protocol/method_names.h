#pragma once

#include <cstdint>
#include <string_view>

namespace fhv {

// Returns the name of the Method or of the transport's own request with this number, or "unknown".
std::string_view get_method_name(std::uint16_t method);

}  // namespace fhv
