#pragma once

#include <compare>
#include <cstdint>
#include <functional>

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

// Counts a volume's configurations. Generation 0 is a name claim that has never served.
using Generation = std::uint64_t;
// Numbers a volume's mutations from 1. The numbering continues across generations.
using Sequence = std::uint64_t;

}  // namespace fhv

template <typename Tag>
struct std::hash<fhv::StrongId<Tag>> {
  std::size_t operator()(fhv::StrongId<Tag> id) const noexcept { return id.value; }
};
