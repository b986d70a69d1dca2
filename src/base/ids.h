#pragma once

#include <fmt/format.h>

#include <compare>
#include <concepts>
#include <cstdint>
#include <functional>
#include <limits>

namespace fhv {

// A random 64-bit identifier; 0 means none. Using it as a value of another `Tag` is a compile error.
template <typename Tag>
struct StrongId {
  std::uint64_t value = 0;
  auto operator<=>(const StrongId&) const = default;
  explicit operator bool() const { return value != 0; }
};

using NodeId = StrongId<struct NodeIdTag>;      // Drawn when a data directory is formatted.
using BootId = StrongId<struct BootIdTag>;      // Drawn at each start of a node.
using VolumeId = StrongId<struct VolumeIdTag>;  // Never reused, even when the name is.
using MoveId = StrongId<struct MoveIdTag>;
using ClientId = StrongId<struct ClientIdTag>;

// A drawn id is odd. Release 0.4 clears that bit in the id of a disk that it creates on upgraded nodes, whose owners
// record every handshake. A field of the configuration would be undecodable for earlier programs.
inline bool may_predate_client_records(VolumeId disk) { return (disk.value & 1) != 0; }
inline std::uint64_t get_drawn_value(VolumeId volume) { return volume.value | 1; }

// A counter that converts to and from integers. Assigning or comparing one of another `Tag` is a compile error.
template <typename Tag>
class Counter {
 public:
  constexpr Counter() = default;
  constexpr Counter(std::uint64_t value) : value_(value) {}
  template <typename OtherTag>
  Counter(Counter<OtherTag>) = delete;
  constexpr operator std::uint64_t() const { return value_; }

  constexpr Counter& operator++() { return *this = value_ + 1; }
  constexpr Counter& operator--() { return *this = value_ - 1; }
  constexpr Counter& operator+=(std::uint64_t distance) { return *this = value_ + distance; }
  constexpr Counter operator+(std::integral auto distance) const { return value_ + distance; }
  constexpr Counter operator-(std::integral auto distance) const { return value_ - distance; }

  template <typename Json>
  friend void to_json(Json& json, Counter counter) {
    json = counter.value_;
  }

 private:
  std::uint64_t value_ = 0;
};

template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
bool operator==(Counter<LeftTag>, Counter<RightTag>) = delete;
template <typename LeftTag, typename RightTag>
  requires(!std::same_as<LeftTag, RightTag>)
std::strong_ordering operator<=>(Counter<LeftTag>, Counter<RightTag>) = delete;

// Counts a volume's configurations. Generation 0 is a name claim that has never served.
using Generation = Counter<struct GenerationTag>;
// Numbers a volume's mutations from 1. The numbering continues across generations.
using Sequence = Counter<struct SequenceTag>;

}  // namespace fhv

template <typename Tag>
struct std::hash<fhv::StrongId<Tag>> {
  std::size_t operator()(fhv::StrongId<Tag> id) const noexcept { return id.value; }
};

template <typename Tag>
struct std::hash<fhv::Counter<Tag>> : std::hash<std::uint64_t> {};

template <typename Tag>
class std::numeric_limits<fhv::Counter<Tag>> : public std::numeric_limits<std::uint64_t> {};

template <typename Tag>
struct fmt::formatter<fhv::Counter<Tag>> : fmt::formatter<std::uint64_t> {};
