#pragma once

namespace fhv {

// UBSan checks a virtual call through a new pipe, and reports an invalid object if no descriptor is left for that.
inline constexpr bool kCanExhaustDescriptors = !__has_feature(undefined_behavior_sanitizer);

}  // namespace fhv
