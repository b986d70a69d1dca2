#pragma once

// The failure domains of an inventory: hosts first, and racks second.

#include <span>
#include <unordered_map>

#include "ownership/record.h"
#include "rpc/transport.h"

namespace fhv {

enum class Proximity : std::uint8_t { different_racks, same_rack, same_host };

// The node names of a volume's members.
struct MemberNames {
  std::string_view owner;
  std::string_view mirror;
  std::string_view witness;

  static MemberNames from_configuration(const Configuration& configuration) {
    return {configuration.owner.name, configuration.mirror.name, configuration.witness.name};
  }
  std::string_view& get_name(Role role) {
    return role == Role::owner ? owner : (role == Role::mirror ? mirror : witness);
  }
  // Precondition: is_copy(role).
  std::string_view get_other_copy(Role role) const { return role == Role::owner ? mirror : owner; }
};

// The indexes count from 0, in inventory order.
struct Location {
  std::size_t host_index = 0;
  std::size_t rack_index = 0;
};

Proximity get_proximity(const Location& first, const Location& second);

// A node that is not in the inventory shares no host and no rack with another.
class Topology {
 public:
  Topology() = default;
  explicit Topology(std::span<const NodeEntry> entries);
  // Knows only the members of `configuration` and `other_names`, which is cheaper in a large fleet.
  Topology(std::span<const NodeEntry> entries, const Configuration& configuration,
           std::initializer_list<std::string_view> other_names);
  Location add_node(const NodeEntry& entry);

  std::optional<Location> find_location(std::string_view node_name) const;
  std::optional<std::size_t> find_rack(std::string_view rack_name) const;
  std::size_t get_host_count() const { return host_indexes_.size(); }
  std::size_t get_rack_count() const { return rack_indexes_.size(); }
  Proximity get_proximity(std::string_view first_name, std::string_view second_name) const;
  bool is_same_host(std::string_view first_name, std::string_view second_name) const {
    return get_proximity(first_name, second_name) == Proximity::same_host;
  }
  // True if one failure that every volume survives can stop both: that of a host or, with three racks or more, a rack.
  bool is_same_failure_domain(std::string_view first_name, std::string_view second_name) const {
    return get_proximity(first_name, second_name) >=
           (get_rack_count() >= 3 ? Proximity::same_rack : Proximity::same_host);
  }
  // Orders the placements of one volume; 0 is three racks. A shared host costs more than any shared racks, and what the
  // copies share costs more than the witness sharing it with both.
  int get_sharing_cost(const MemberNames& members) const;

  // Fails with `wrong_state` if `node_name`, which is to take a role in `configuration`, is on the host of `member`.
  Status check_other_host(std::string_view node_name, const Configuration& configuration, const Member& member) const;
  // Like check_other_host, for the destination of `plan` and the copy that stays.
  Status check_move(const MovePlan& plan, const Configuration& configuration) const;
  // Like check_other_host, for a witness and both copies.
  Status check_witness(std::string_view node_name, const Configuration& configuration) const;
  // `successor` has replaced the copy `previous` with `replacement`. If that is on the witness's host, `previous`
  // becomes the witness, so that the volume keeps its hosts, and the result is true.
  bool separate_witness(Configuration& successor, const Member& previous, const Member& replacement) const;
  // For a successor with a new witness. Ends its displacement, unless the return of that node would still save a
  // backfill or separate the copies.
  void review_displacement(Configuration& successor, bool is_mirror_complete) const;

 private:
  struct NameHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  template <typename Value>
  using NameMap = std::unordered_map<std::string, Value, NameHash, std::equal_to<>>;

  NameMap<Location> locations_;
  NameMap<std::size_t> host_indexes_;
  NameMap<std::size_t> rack_indexes_;
};

inline constexpr int kSharedCopyFactor = 3;
int get_sharing_cost(Proximity proximity);

}  // namespace fhv
