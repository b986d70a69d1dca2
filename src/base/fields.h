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
  static_assert(kCount <= 20);
  // clang-format off
#define FHV_VISIT_FIELDS(count, ...) \
  if constexpr (kCount == (count)) { auto& [__VA_ARGS__] = value; detail::visit_each(visitor, __VA_ARGS__); }
  FHV_VISIT_FIELDS(1, f0)
  FHV_VISIT_FIELDS(2, f0, f1)
  FHV_VISIT_FIELDS(3, f0, f1, f2)
  FHV_VISIT_FIELDS(4, f0, f1, f2, f3)
  FHV_VISIT_FIELDS(5, f0, f1, f2, f3, f4)
  FHV_VISIT_FIELDS(6, f0, f1, f2, f3, f4, f5)
  FHV_VISIT_FIELDS(7, f0, f1, f2, f3, f4, f5, f6)
  FHV_VISIT_FIELDS(8, f0, f1, f2, f3, f4, f5, f6, f7)
  FHV_VISIT_FIELDS(9, f0, f1, f2, f3, f4, f5, f6, f7, f8)
  FHV_VISIT_FIELDS(10, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9)
  FHV_VISIT_FIELDS(11, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10)
  FHV_VISIT_FIELDS(12, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11)
  FHV_VISIT_FIELDS(13, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12)
  FHV_VISIT_FIELDS(14, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13)
  FHV_VISIT_FIELDS(15, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14)
  FHV_VISIT_FIELDS(16, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14, f15)
  FHV_VISIT_FIELDS(17, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14, f15, f16)
  FHV_VISIT_FIELDS(18, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14, f15, f16, f17)
  FHV_VISIT_FIELDS(19, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14, f15, f16, f17, f18)
  FHV_VISIT_FIELDS(20, f0, f1, f2, f3, f4, f5, f6, f7, f8, f9, f10, f11, f12, f13, f14, f15, f16, f17, f18, f19)
#undef FHV_VISIT_FIELDS
  // clang-format on
}

}  // namespace fhv
