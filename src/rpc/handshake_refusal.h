#pragma once

#include "base/error.h"

namespace fhv {

// The Error::detail of a `permission_denied` that ended a handshake. Either side's credential may be the outdated one.
inline constexpr std::string_view kHandshakeRefusalDetail = "handshake";

inline bool is_handshake_refusal(const Error& error) { return error.detail.view() == kHandshakeRefusalDetail; }

}  // namespace fhv
