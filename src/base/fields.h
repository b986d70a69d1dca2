#pragma once

// Visits the fields of an aggregate. Boost.PFR does the same, but its field count search dominated the build time.

#include <cstddef>
#include <type_traits>

namespace fhv {
namespace detail {

struct AnyField {
  template <typename T>
  operator T() const;
};

template <typename T, typename... Fields>
consteval std::size_t count_fields() {
  if constexpr (requires { T{Fields{}..., AnyField{}}; }) {
    return count_fields<T, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

template <typename Visitor, typename... Fields>
void visit_each(Visitor& visitor, Fields&... fields) {
  (visitor(fields), ...);
}

}  // namespace detail

// `T` has no base class and no array field.
template <typename T, typename Visitor>
void for_each_field([[maybe_unused]] T& value, [[maybe_unused]] Visitor visitor) {
  static_assert(std::is_aggregate_v<std::remove_const_t<T>>);
  constexpr std::size_t kCount = detail::count_fields<std::remove_const_t<T>>();
  static_assert(kCount <= 64, "add another FHV_VISIT_GROUP");
  // C++23 cannot bind a pack of names, so each field count has its own binding. A group covers eight counts.
  // clang-format off
#define FHV_VISIT_FIELDS(count, ...) \
  if constexpr (kCount == (count)) { auto& [__VA_ARGS__] = value; detail::visit_each(visitor, __VA_ARGS__); }
#define FHV_VISIT_GROUP(count, g, ...) \
  FHV_VISIT_FIELDS((count) + 1, __VA_ARGS__ __VA_OPT__(,) g##0) \
  FHV_VISIT_FIELDS((count) + 2, __VA_ARGS__ __VA_OPT__(,) g##0, g##1) \
  FHV_VISIT_FIELDS((count) + 3, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2) \
  FHV_VISIT_FIELDS((count) + 4, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2, g##3) \
  FHV_VISIT_FIELDS((count) + 5, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2, g##3, g##4) \
  FHV_VISIT_FIELDS((count) + 6, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2, g##3, g##4, g##5) \
  FHV_VISIT_FIELDS((count) + 7, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2, g##3, g##4, g##5, g##6) \
  FHV_VISIT_FIELDS((count) + 8, __VA_ARGS__ __VA_OPT__(,) g##0, g##1, g##2, g##3, g##4, g##5, g##6, g##7)
#define FHV_NAMES(g) g##0, g##1, g##2, g##3, g##4, g##5, g##6, g##7
  FHV_VISIT_GROUP(0, a)
  FHV_VISIT_GROUP(8, b, FHV_NAMES(a))
  FHV_VISIT_GROUP(16, c, FHV_NAMES(a), FHV_NAMES(b))
  FHV_VISIT_GROUP(24, d, FHV_NAMES(a), FHV_NAMES(b), FHV_NAMES(c))
  FHV_VISIT_GROUP(32, e, FHV_NAMES(a), FHV_NAMES(b), FHV_NAMES(c), FHV_NAMES(d))
  FHV_VISIT_GROUP(40, f, FHV_NAMES(a), FHV_NAMES(b), FHV_NAMES(c), FHV_NAMES(d), FHV_NAMES(e))
  FHV_VISIT_GROUP(48, g, FHV_NAMES(a), FHV_NAMES(b), FHV_NAMES(c), FHV_NAMES(d), FHV_NAMES(e), FHV_NAMES(f))
  FHV_VISIT_GROUP(56, h, FHV_NAMES(a), FHV_NAMES(b), FHV_NAMES(c), FHV_NAMES(d), FHV_NAMES(e), FHV_NAMES(f), FHV_NAMES(g))
#undef FHV_NAMES
#undef FHV_VISIT_GROUP
#undef FHV_VISIT_FIELDS
  // clang-format on
}

}  // namespace fhv
