#pragma once

// The memory that a front end shares. The guest can change it at any time, so a value is copied out once, and then
// checked.

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"
#include "gateway/vhost/shared_mapping.h"
#include "io/descriptor.h"

namespace fhv::vhost {

// Guest-physical.
struct GuestRange {
  std::uint64_t address = 0;
  std::uint64_t length = 0;
};

struct MemoryRegion {
  std::uint64_t guest_address = 0;
  std::uint64_t front_end_address = 0;
  SharedMapping mapping;
};

// A range within one region. `data` is valid until the regions are replaced.
struct MappedRange {
  char* data = nullptr;
  std::uint64_t guest_address = 0;
  std::uint64_t inode_number = 0;  // Of the region's file.
};

class GuestMemory {
 public:
  void set_regions(std::vector<MemoryRegion> regions) { regions_ = std::move(regions); }
  // The bitmap in which a migration learns which pages have changed.
  void set_dirty_log(SharedMapping log) { dirty_log_ = std::move(log); }
  void set_logging(bool is_enabled) { is_logging_ = is_enabled; }
  // False while changes must be logged, and the log has not arrived.
  bool is_writable() const { return !is_logging_ || !dirty_log_.get_bytes().empty(); }
  // As in SharedMapping, for any region.
  bool is_lost() const;

  // Both may span regions. They return false, possibly after a partial copy, unless the whole range is guest memory,
  // and no memory is lost.
  [[nodiscard]] bool read_bytes(std::uint64_t address, std::span<char> output) const;
  [[nodiscard]] bool write_bytes(std::uint64_t address, std::span<const char> input);

  std::optional<MappedRange> find_front_end_range(std::uint64_t front_end_address, std::uint64_t length) const;
  // Must follow each store through a MappedRange.
  void mark_dirty(GuestRange range);
  void mark_all_dirty();

 private:
  // Returns the bytes from `address` to the end of its region, or none.
  std::span<char> find_bytes(std::uint64_t address) const;

  std::vector<MemoryRegion> regions_;
  SharedMapping dirty_log_;
  bool is_logging_ = false;
};

}  // namespace fhv::vhost
