#pragma once

#include <sys/types.h>

#include <vector>

#include "volume/file/commands.h"

namespace fhv::file {

// Guesses which name a thread looks up next in a directory: the same as last time, or the one that followed it in a
// listing or in earlier lookups. The getattr with which the kernel checks the search permission then fetches those
// entries too, and the lookup needs no round trip. A wrong guess costs only time.
class LookupPredictor {
 public:
  std::vector<std::string> predict_names(pid_t thread, InodeNumber directory) const;
  void record_lookup(pid_t thread, const EntryName& entry);
  void record_listing(pid_t thread, const ListDirectory::Reply& page);

 private:
  static constexpr std::size_t kSlotCount = 1 << 17;

  // A key replaces any other in its slot.
  struct Slot {
    std::uint64_t key = 0;
    std::string name;
  };

  const std::string* find_name(std::uint64_t key) const;
  const std::string* find_last_name(pid_t thread, InodeNumber directory) const;
  void store_name(std::uint64_t key, const std::string& name);

  std::vector<Slot> slots_{kSlotCount};
};

}  // namespace fhv::file
