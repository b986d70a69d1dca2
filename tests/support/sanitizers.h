#pragma once

namespace fhv {

inline constexpr bool kHasSanitizer = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

// UBSan checks a virtual call through a new pipe, and reports an invalid object if no descriptor is left for that.
inline constexpr bool kCanExhaustDescriptors = !__has_feature(undefined_behavior_sanitizer);

}  // namespace fhv
