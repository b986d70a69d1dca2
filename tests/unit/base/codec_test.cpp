#include "base/codec.h"

#include <gtest/gtest.h>

#include "ownership/record.h"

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

TEST(Codec, RoundTripsFieldsAtEveryOffsetWhereTheBufferGrows) {
  struct Fields {
    std::string padding;
    std::uint64_t short_number = 1;
    std::uint64_t long_number = UINT64_MAX;
    VolumeId id{7};
    Bytes copied = Bytes::copy_from("copied");
    Bytes referenced = Bytes::copy_from(std::string(2000, 'r'));
    std::optional<Displacement> nested = Displacement{};
    bool operator==(const Fields&) const = default;
  };
  for (std::size_t size = 0; size < 4000; ++size) {
    const std::vector expected{Fields{std::string(size, 'p')}, Fields{}};
    ASSERT_EQ(decode<std::vector<Fields>>(encode(expected)).value(), expected) << size;
  }
}

TEST(Codec, SkipsUnknownFieldsAndDefaultsMissingFields) {
  EXPECT_EQ(decode<OldFormat>(encode(NewFormat{-5, Bytes::allocate_zeroed(5000)}))->number, -5);
  EXPECT_EQ(std::get<std::string>(decode<NewFormat>(encode(OldFormat{1}))->payload), "default");
}

struct ExactOldFormat {
  static constexpr std::size_t kBaseFieldCount = 1;
  std::int32_t number = 0;
};
struct ExactNewFormat {
  static constexpr std::size_t kBaseFieldCount = 1;
  std::int32_t number = 0;
  std::optional<Displacement> extension;
  std::string text;
};
template <typename T>
struct Container {
  std::vector<T> elements;
  std::int32_t number = 0;
};

// Container<OldFormat> decodes as version 0.2.0 does, which has no exact aggregates.
TEST(Codec, EveryVersionDecodesAnExactAggregateWhoseLaterFieldsAreUnused) {
  const Bytes encoded = encode(Container<ExactNewFormat>{{{1}, {2}}, 3});
  EXPECT_EQ(decode<Container<ExactOldFormat>>(encoded).value().elements.at(1).number, 2);
  EXPECT_EQ(decode<Container<OldFormat>>(encoded).value().number, 3);
}

TEST(Codec, NoVersionDropsAUsedFieldOfAnExactAggregate) {
  for (const ExactNewFormat& extended : {ExactNewFormat{.extension = Displacement{}}, ExactNewFormat{.text = "x"}}) {
    const Bytes encoded = encode(Container<ExactNewFormat>{{{1}, extended}, 3});
    EXPECT_EQ(encode(decode<Container<ExactNewFormat>>(encoded).value()).view(), encoded.view());
    EXPECT_EQ(decode<Container<ExactOldFormat>>(encoded).error().code, ErrorCode::unsupported);
    EXPECT_EQ(decode<Container<OldFormat>>(encoded).error().code, ErrorCode::corrupt);
  }
}

TEST(Codec, RefusesAConfigurationWithAnUnknownField) {
  std::string encoded(encode(Configuration{}).view());
  encoded += '\1';
  ++encoded[0];
  EXPECT_EQ(decode<Configuration>(encoded).error().code, ErrorCode::unsupported);
}

template <typename T>
void expect_exact_aggregates(const T& value) {
  if constexpr (requires { value.value(); } || requires { value.capacity(); }) {
    expect_exact_aggregates(typename T::value_type{});
  } else if constexpr (std::is_aggregate_v<T> && !requires { value.value; }) {
    static_assert(ExactAggregate<T>);
    std::uint32_t length = 0;
    std::memcpy(&length, encode(value).data(), sizeof length);
    EXPECT_EQ(length & kExtendedAggregateFlag, 0) << typeid(T).name() << " has a later field whose default is not 0";
    for_each_field(value, [](const auto& field) { expect_exact_aggregates(field); });
  }
}

TEST(Codec, EveryAggregateOfAVoteIsExact) { expect_exact_aggregates(Vote{}); }

TEST(Codec, EncodesManyFieldsInDeclarationOrder) {
  struct Wide {
    std::uint8_t a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, q, r, s, t, u, v, w, x, y, z;
  };
  const std::string_view letters = "abcdefghijklmnopqrstuvwxyz";
  Wide wide{};
  std::memcpy(&wide, letters.data(), sizeof wide);
  EXPECT_EQ(encode(wide).view().substr(sizeof(std::uint32_t)), letters);
}

TEST(Codec, RejectsEveryTruncation) {
  const Bytes encoded = encode(NewFormat{1, Bytes::allocate_zeroed(2000)});
  for (std::size_t length = 0; length < encoded.size(); ++length) {
    EXPECT_FALSE(decode<NewFormat>(encoded.slice(0, length)).has_value()) << length;
  }
}

}  // namespace
}  // namespace fhv
