#include "base/codec.h"

#include <gtest/gtest.h>

#include "ownership/configuration.h"

namespace fhv {
namespace {

struct OldFormat {
  std::int32_t number = 0;
};
struct NewFormat {
  std::int32_t number = 0;
  std::variant<std::string, Bytes> payload = "default";
};

TEST(Codec, RoundTripsNestedAggregates) {
  Configuration expected{.volume = {7}, .generation = 300, .owner = {{1}, {2}, "n0"}, .displacement = Displacement{}};
  expected.history.push_back({.generation = 300, .initiator = "operator"});
  EXPECT_EQ(decode<Configuration>(encode(expected)).value(), expected);
}

TEST(Codec, SkipsUnknownFieldsAndDefaultsMissingFields) {
  EXPECT_EQ(decode<OldFormat>(encode(NewFormat{-5, Bytes::allocate_zeroed(5000)}))->number, -5);
  EXPECT_EQ(std::get<std::string>(decode<NewFormat>(encode(OldFormat{1}))->payload), "default");
}

TEST(Codec, RejectsEveryTruncation) {
  const Bytes encoded = encode(NewFormat{1, Bytes::allocate_zeroed(2000)});
  for (std::size_t length = 0; length < encoded.size(); ++length) {
    EXPECT_FALSE(decode<NewFormat>(encoded.slice(0, length)).has_value()) << length;
  }
}

}  // namespace
}  // namespace fhv
