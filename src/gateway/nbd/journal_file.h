#pragma once

// A file in which a server records its requests for its successor. A kill loses none of the stores to its mapping.

#include <atomic>
#include <memory>
#include <string>

#include "base/error.h"

namespace fhv::nbd {

// Creates the file if necessary, extends it with zeros to `size` bytes, and maps them. With `takes_lock`, it
// fails while another such mapping of the file exists.
Result<std::shared_ptr<void>> map_journal_file(const std::string& path, std::size_t size, bool takes_lock = false);

// A kill interrupts the thread as a signal does, so only the compiler could reorder its stores.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

}  // namespace fhv::nbd
