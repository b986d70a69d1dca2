#include "store/write_buffer.h"

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>

namespace fhv::store {
namespace {

// The keys differ in trailing zero bytes, and on both sides of the length that a node holds inline.
std::string draw_key(std::mt19937_64& random) {
  std::string key(std::array{0, 24, 29, 40}[random() % 4], 'p');
  for (auto length = random() % 9; length > 0; --length) key += "\x00\x01\xff"[random() % 3];
  return key;
}

TEST(WriteBuffer, AgreesWithAnOrderedMap) {
  std::mt19937_64 random(1);
  WriteBuffer buffer;
  std::map<std::string, std::optional<std::string>> expected;
  for (int step = 0; step < 100'000; ++step) {
    const std::string probe = draw_key(random);
    const auto expected_bound = expected.lower_bound(probe);
    const WriteBuffer::Entry* bound = buffer.find_lower_bound(probe).get_entry();
    ASSERT_EQ(bound == nullptr, expected_bound == expected.end());
    ASSERT_TRUE(bound == nullptr || bound->key == expected_bound->first);
    ASSERT_EQ(buffer.find_entry(probe), expected.contains(probe) ? bound : nullptr);

    const std::string key = draw_key(random), value(random() % 20, 'v');
    if (random() % 4 == 0) {
      buffer.delete_key(key);
      expected[key] = std::nullopt;
    } else {
      buffer.put_value(key, value, std::to_string(step));
      expected[key] = value + std::to_string(step);
    }
  }
  WriteBuffer::Iterator next = buffer.find_lower_bound({});
  for (const auto& [key, value] : expected) {
    const WriteBuffer::Entry* entry = next.get_entry();
    ASSERT_NE(entry, nullptr);
    ASSERT_EQ(entry->key, key);
    ASSERT_EQ(entry->is_deleted ? std::nullopt : std::optional<std::string>(entry->get_value()), value);
    next.advance();
  }
  EXPECT_EQ(next.get_entry(), nullptr);
}

TEST(WriteBuffer, AdoptsEntriesBeforeBetweenAndAfterItsOwn) {
  const auto format_key = [](std::uint64_t number) { return std::to_string(10'000'000 + number); };
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 random(seed);
    WriteBuffer buffer;
    std::map<std::uint64_t, std::string> expected;
    for (int step = 0; step < 30 * static_cast<int>(seed) + 3; ++step) {
      const std::uint64_t first = random() % 100'000;
      const std::string value = std::to_string(step);
      if (expected.contains(first) || random() % 3 == 0) {
        buffer.put_value(format_key(first), value, " is rewritten");
        expected[first] = value + " is rewritten";
        continue;
      }
      auto other = std::make_unique<WriteBuffer>();
      for (std::uint64_t number = first, end = first + 1 + random() % 700; number < end; ++number) {
        if (!expected.emplace(number, value).second) break;
        other->put_value(format_key(number), value, {});
      }
      const std::uint64_t min_byte_count = buffer.get_byte_count() + other->get_byte_count();
      buffer.adopt_entries(std::move(other));
      ASSERT_GE(buffer.get_byte_count(), min_byte_count);
    }
    WriteBuffer::Iterator next = buffer.find_lower_bound({});
    for (const auto& [number, value] : expected) {
      ASSERT_NE(next.get_entry(), nullptr);
      ASSERT_EQ(buffer.find_entry(format_key(number)), next.get_entry());
      ASSERT_EQ(next.get_entry()->get_value(), value);
      next.advance();
    }
    EXPECT_EQ(next.get_entry(), nullptr);
  }
}

}  // namespace
}  // namespace fhv::store
