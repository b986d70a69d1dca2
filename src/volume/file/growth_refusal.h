#pragma once

// A file tree's root refuses requests while it adds data shards. That is no move, so a client resends them even without
// a retry timeout.

#include "base/error.h"

namespace fhv::file {

// Part of the wire format, since the error's detail holds the volume's status.
inline constexpr std::string_view kGrowthMessage = "the file tree is adding data shards";

inline bool is_growth_refusal(const Error& error) {
  return error.code == ErrorCode::wrong_state && error.message == kGrowthMessage;
}

}  // namespace fhv::file
