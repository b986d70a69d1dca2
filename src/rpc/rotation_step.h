#pragma once

#include <array>
#include <utility>

#include "base/error.h"

namespace fhv {

// The steps that replace a key. They run in this order, and the key's file must reach every host between two steps.
enum class RotationStep : std::uint8_t {
  add,       // A new key is accepted too.
  activate,  // The new key is used, and new credentials derive from it.
  retire,    // The previous key is no longer accepted.
};

inline constexpr std::array<std::string_view, 3> kRotationStepNames{"add", "activate", "retire"};

// Fails with `wrong_state` unless `step` is the next one for a file with `key_count` keys.
inline Status check_rotation_step(RotationStep step, std::size_t key_count, bool is_newest_active) {
  const RotationStep next_step =
      key_count == 1 ? RotationStep::add : (is_newest_active ? RotationStep::retire : RotationStep::activate);
  if (step == next_step) return {};
  return make_error(ErrorCode::wrong_state, "the next rotation step is '{}', not '{}'",
                    kRotationStepNames.at(std::to_underlying(next_step)),
                    kRotationStepNames.at(std::to_underlying(step)));
}

}  // namespace fhv
