#pragma once

// The state of one volume's members and messages. It has no padding, so that it can be hashed and compared as bytes.

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace fhv::model {

inline constexpr int kMaxNodes = 5, kMaxGeneration = 4, kMaxBoot = 3, kMaxMessages = 14, kNoNode = 7;
inline constexpr int kOwner = 0, kMirror = 1, kWitness = 2, kNotMember = 3;
inline constexpr std::uint8_t kAllRoles = 7;
inline constexpr std::uint8_t kHandoffBallot = 1;  // 0 is no ballot.

using WriteSet = std::uint8_t;  // One bit per write.
using Value = std::uint16_t;    // The index of an interned configuration; 0 is none.

inline constexpr WriteSet kAllWrites = 0xff;

// Boot ids are random, so a later boot is deliberately ordered lower within a round.
inline std::uint8_t make_ballot(int round, int node, int boot) { return round << 5 | node << 2 | (kMaxBoot - boot); }
inline int get_ballot_round(int ballot) { return ballot >> 5; }
inline int get_ballot_node(int ballot) { return ballot >> 2 & 7; }

struct Configuration {
  std::array<std::uint8_t, 3> member;  // By role.
  std::array<std::uint8_t, 3> boot;
  WriteSet final_writes;  // The writes up to the start sequence.
  // With Options::discards only (R18).
  WriteSet committed_writes;
  std::uint8_t backfill_sources;  // One bit per node.
  WriteSet discarded_writes;      // By the failover that chose this configuration.
  auto operator<=>(const Configuration&) const = default;
};

struct Disk {
  Value vote_value;
  std::uint8_t generation, promise, vote_ballot;
  WriteSet writes;
  WriteSet committed_writes;  // Known to be committed.
  std::uint8_t padding;
};

struct Node {
  Disk disk;
  std::uint8_t boot, heard_roles, active_ballot, in_phase_two;
  WriteSet pending_write;
  std::uint8_t pending_sequence;
  WriteSet adopted_writes;    // The other copy's position at the catch-up. The data is not transferred.
  WriteSet observed_writes;   // Those that cannot have been committed without this process.
  WriteSet confirmed_writes;  // With Options::confirms, of a mirror: the owner has told it that both logs hold them.
  std::uint8_t padding;
};

enum class MessageType : std::uint8_t {
  prepare = 1,
  copy_promise,
  witness_promise,
  accept,
  accepted,
  witness_accepted,  // With Options::keepers only.
  replicate,
  replicated,
  confirm,  // With Options::confirms only.
  confirmed
};

struct Message {
  MessageType type;
  std::uint8_t generation;
  std::uint8_t number;  // A ballot, or the sequence of a replicated write.
  WriteSet writes;      // The replicated write, or a promising copy's writes under this generation.
  Value value;
  std::uint8_t vote_ballot;   // Of the vote that a promise reports.
  WriteSet committed_writes;  // Of the node that promises.
  auto operator<=>(const Message&) const = default;
};

enum class Violation : std::uint8_t {
  none,
  two_successors,
  two_authoritative,
  lost_write,
  stale_read,
  stalled_owner,
  name_owned_twice,
  diverged_copies,
  overfilled_node
};

// Delivery does not remove a message, which models arbitrary delay, loss and duplication.
struct State {
  std::array<Node, kMaxNodes> nodes;
  Disk snapshot;
  std::array<Value, kMaxGeneration + 1> chosen;
  std::array<WriteSet, kMaxGeneration + 1> acknowledged;
  std::uint8_t snapshot_node, write_count, handoff_count, ballot_count, restart_count, old_disk_count;
  std::uint8_t stale_read_generation;
  std::uint8_t data_loss_count;
  WriteSet reported_writes;  // Acknowledged, and known to a witness.
  WriteSet discarded_writes;
  // With Options::keepers only (R28). The keepers hold a position beyond the snapshot only if a ballot has needed that.
  std::uint8_t is_snapshot_refuted;
  std::uint8_t rolled_back_node, first_intact_boot;  // That node knows that its earlier boots have lost state.
  // With Options::skips only (R33): one bit per node that has started from an old disk, which the operator knows.
  std::uint8_t reverted_nodes, padding;
  Violation violation;
  std::uint8_t message_count;
  std::array<Message, kMaxMessages> messages;  // Sorted.
};
static_assert(std::has_unique_object_representations_v<State>);

inline std::size_t get_used_size(const State& state) {
  return offsetof(State, messages) + state.message_count * sizeof(Message);
}

struct Action {
  const char* name;
  int node;
  int argument;  // Negative if there is none.
  Value value;
};

struct Transition {
  State state;
  Action action;
};

}  // namespace fhv::model
