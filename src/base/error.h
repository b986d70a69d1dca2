#pragma once

#include <fmt/format.h>

#include <expected>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace fhv {

// The values are part of the wire format: append only.
enum class ErrorCode : std::uint8_t {
  // The request may have taken effect (R10).
  unknown,  // The connection was lost, or the generation ended, after the request was sent.
  timeout,
  io_error,
  // The request never takes effect.
  unreachable,  // It was not sent.
  wrong_node,   // The address belongs to another node id.
  stale_generation,
  wrong_state,
  busy,
  exists,
  not_found,
  no_space,
  fenced,  // The client's epoch or attachment was superseded (R11).
  invalid_argument,
  permission_denied,
  corrupt,  // A checksum mismatch or a malformed encoding.
  unsupported,
  conflict,  // A mutation could overwrite a write that began after its caller's connection was last seen open (R11).
};

// Callers branch on `code` and `detail`, never on `message`.
struct Error {
  ErrorCode code = ErrorCode::unknown;
  std::string message;
  Bytes detail;  // For a refusal about a volume, the node's encoded VolumeStatus (R5).
};

template <typename T>
using Result = std::expected<T, Error>;
using Status = Result<void>;

template <typename... Arguments>
std::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return std::unexpected(Error{code, fmt::format(format, std::forward<Arguments>(arguments)...), {}});
}

// Returns io_error, or no_space for ENOSPC and EDQUOT, with the message "<operation>: <strerror>".
std::unexpected<Error> make_system_error(int error_number, std::string_view operation);

inline bool is_outcome_unknown(ErrorCode code) { return code <= ErrorCode::io_error; }
std::string_view get_error_name(ErrorCode code);

}  // namespace fhv
