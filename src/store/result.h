#pragma once

// Substitutes for the monadic operations of std::expected, which libstdc++ 12 lacks.

#include "base/error.h"

namespace fhv::store {

// Returns `value`, or the error of `status`.
template <typename T>
Result<std::decay_t<T>> make_result(const Status& status, T&& value) {
  if (!status) return std::unexpected(status.error());
  return std::forward<T>(value);
}

}  // namespace fhv::store
