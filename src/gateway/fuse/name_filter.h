#pragma once

#include <unordered_map>
#include <unordered_set>

#include "ownership/configuration.h"
#include "volume/file/commands.h"

namespace fhv::file {

// Knows every name of a directory that was seen empty and that only this mount's insertions have changed since. The
// lookup before a create there needs no round trip, whatever changes in the rest of the tree. It does not weaken P3:
// the getattr before each lookup reports the directory's change time, which every change increases.
class NameFilter {
 public:
  // True if `name` does not exist in the state that `directory` describes, which was read in `generation`.
  bool is_absent(const Attributes& directory, Generation generation, std::string_view name);
  // `directory` and `previous_attributes` are from the reply to a command that has inserted `name` and no other.
  void record_insertion(const Attributes& directory, const std::vector<PreviousAttributes>& previous_attributes,
                        std::string_view name);

 private:
  static constexpr std::size_t kMaxInsertionCount = 1 << 18;

  struct Directory {
    Generation generation = 0;  // One that accepted a loss can reuse change times.
    Timestamp change_time = 0;
    std::unordered_set<std::size_t> name_hashes;  // A collision costs a round trip.
  };

  void bound_memory();

  std::unordered_map<InodeNumber, Directory> directories_;
  std::size_t insertion_count_ = 0;  // Of directories and hashes, since `directories_` was last cleared.
};

}  // namespace fhv::file
