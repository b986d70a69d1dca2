#pragma once

// What the commands on volumes, moves and nodes share.

#include "cli/command.h"
#include "cli/output.h"
#include "fleet/shards.h"

namespace fhv {

inline const Parameter kVolumeParameter{.name = "NAME", .help = "The volume", .is_required = true};
inline const Parameter kShardParameter{
    .name = "--shard", .help = "The index of the shard; the root is 0", .type = ValueType::integer};
inline const Parameter kShardsParameter{.name = "--shards", .help = "Also show each shard", .type = ValueType::flag};

// Returns USER@HOST, for the history of a volume.
std::string get_initiator();
// Returns `names` separated by commas, or "-". A list longer than `max_count` ends with the number of omitted names.
std::string join_names(const std::vector<std::string>& names, std::size_t max_count = 10);
// Returns, for example, "n1 -> n4 seeding 1.0 GiB of 4.0 GiB".
std::string describe_move(const MoveStatus& move);
// Returns, for example, "disk1: generation 3, owner n1, mirror n2, witness n3".
// Returns the name of an unreachable node and the cause.
std::string describe_unresponsive_node(const NodeView& node);
std::string describe_configuration(const Configuration& configuration);

// Prints the table of `fhv scan`. With `includes_shards`, the row of a sharded volume is followed by one for each
// shard.
void print_volumes(const std::vector<ShardSet>& volumes, bool includes_shards);

// Shows a waiting command's progress on standard error: one updated line on a terminal, otherwise a line every 5 s.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine() { clear(); }
  bool is_due() const { return get_time() >= next_time_; }
  void show(std::string_view line);
  // Prints a line that stays.
  void print_note(std::string_view line);
  void clear();

 private:
  bool is_terminal_;
  bool is_visible_ = false;
  Instant next_time_ = get_time() + 1s;
};

}  // namespace fhv
