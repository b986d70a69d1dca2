#pragma once

// Blocking I/O on a stream's descriptor, which can be a file, a pipe or a socket.

#include "base/error.h"

namespace fhv::backup {

// Returns fewer than `length` bytes only at the end of the input.
Result<Bytes> read_fully(int descriptor, std::size_t length);
Status write_fully(int descriptor, std::span<const Bytes> chain);
// Has no effect on anything else than a regular file.
Status sync_if_file(int descriptor);
// A pipe's default of 64 KiB costs two context switches for that many bytes. Has no effect on anything else.
void enlarge_pipe(int descriptor);

}  // namespace fhv::backup
