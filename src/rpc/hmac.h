#pragma once

#include <initializer_list>

#include "rpc/crypto.h"

namespace fhv {

// HMAC-SHA-256 of the concatenated `parts`. For standard protocols; fhv's own messages use compute_mac.
Block256 compute_hmac(const Block256& key, std::initializer_list<std::string_view> parts);

}  // namespace fhv
