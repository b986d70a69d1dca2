#pragma once

// Blocking I/O on a stream's descriptor, which can be a file, a pipe or a socket.

#include "base/error.h"
#include "io/event_loop.h"

namespace fhv::backup {

// Serves short reads from a buffer, which spares two system calls for each small record.
class BufferedReader {
 public:
  explicit BufferedReader(int descriptor = -1) : descriptor_(descriptor) {}

  // Returns fewer than `length` bytes only at the end of the input, and waits for no more than `length`.
  Result<Bytes> read_bytes(std::size_t length);

 private:
  int descriptor_;
  Bytes unread_;
};

Status write_fully(int descriptor, std::span<const Bytes> chain);
// Has no effect on anything else than a regular file.
Status sync_if_file(int descriptor);
// A pipe's default of 64 KiB costs two context switches for that many bytes. Has no effect on anything else.
void enlarge_pipe(int descriptor);

// Calls `function`, which can block, on a worker thread of the EventLoop. A simulated process has none, and calls it.
template <typename Function>
Task<std::invoke_result_t<Function>> run_on_worker(Function function) {
  auto* const loop = dynamic_cast<EventLoop*>(&Scheduler::get_current());
  if (loop == nullptr) co_return function();
  std::invoke_result_t<Function> result;
  co_await loop->run_blocking([&] { result = function(); });
  co_return result;
}

}  // namespace fhv::backup
