#include "base/error.h"

#include <array>
#include <cerrno>
#include <system_error>

namespace fhv {

std::unexpected<Error> make_system_error(int error_number, std::string_view operation) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::no_space : ErrorCode::io_error, "{}: {}", operation,
                    std::generic_category().message(error_number));
}

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"unknown", "timeout", "io_error", "unreachable", "wrong_node", "stale_generation", "wrong_state", "busy",
       "exists", "not_found", "no_space", "fenced", "invalid_argument", "permission_denied", "corrupt", "unsupported",
       "conflict"});
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : kNames.front();
}

}  // namespace fhv
