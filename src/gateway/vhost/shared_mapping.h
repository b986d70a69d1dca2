#pragma once

#include <memory>
#include <span>

#include "base/error.h"

namespace fhv::vhost {

// A mapping of a file that another process controls. It belongs to the thread that has created it.
class SharedMapping {
 public:
  // Fails unless the file has `size` bytes at `offset`.
  static Result<SharedMapping> map_file(int descriptor, std::uint64_t offset, std::uint64_t size);

  std::span<char> get_bytes() const { return state_ ? state_->bytes : std::span<char>(); }
  // True once an access has found a page missing, as after a truncation. Private zeros then replace the whole mapping.
  bool is_lost() const { return state_ && state_->is_lost; }
  // The same for every mapping of the file.
  std::uint64_t get_inode_number() const { return state_->inode_number; }
  void exclude_from_children() const;

  struct State {
    std::span<char> pages;
    std::span<char> bytes;
    std::uint64_t inode_number = 0;
    volatile bool is_lost = false;
    State* next = nullptr;  // In the thread's list, which the handler of SIGBUS searches.

    ~State();
  };

 private:
  std::unique_ptr<State> state_;
};

}  // namespace fhv::vhost
