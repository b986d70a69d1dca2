#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/ids.h"

namespace fhv {
namespace {

template <typename Left, typename Right>
constexpr bool kIsEqualityComparable = requires(Left left, Right right) { left == right; };
template <typename Left, typename Right>
constexpr bool kIsOrdered = requires(Left left, Right right) { left < right; };

static_assert(kIsEqualityComparable<Generation, Generation> && kIsOrdered<Sequence, Sequence>);
static_assert(!kIsEqualityComparable<Generation, Sequence> && !kIsOrdered<Generation, Sequence>);
static_assert(!std::is_constructible_v<Generation, Sequence> && !std::is_assignable_v<Sequence&, Generation>);
static_assert(!std::is_constructible_v<Sequence, decltype(Generation{} + 1)>);

// Releases up to 0.4.0 stored both counters as plain integers.
TEST(CounterTest, IsEncodedAsItsInteger) {
  for (const std::uint64_t value : {0UL, 127UL, 128UL, std::numeric_limits<std::uint64_t>::max()}) {
    EXPECT_EQ(encode(Sequence{value}).view(), encode(value).view());
    EXPECT_EQ(decode<Generation>(encode(value)).value(), value);
  }
}

}  // namespace
}  // namespace fhv
