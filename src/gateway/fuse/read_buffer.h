#pragma once

// Finds the buffer of a direct read in its caller's memory, and stores into it. These functions can wait for the
// caller's memory map or for a page fault, and so for the mount. Never call them on the event loop.

#include <functional>
#include <span>
#include <vector>

#include "gateway/fuse/call_inspector.h"

namespace fhv::file {

// One request of `call`, which the kernel splits after 256 pages.
struct DirectRead {
  pid_t thread = 0;
  SystemCall call;
  dev_t file_system = 0;
  std::uint64_t inode = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct ReadArguments {
  bool operator==(const ReadArguments&) const = default;

  std::uint32_t descriptor = 0;
  std::uint64_t address = 0;
  std::uint64_t count = 0;  // Of iovecs if `is_vectored`, and otherwise of bytes.
  std::uint64_t offset = 0;
  bool is_vectored = false;
};

// A thread's progress through an io_submit, whose reads run in order. Several of them can match one request, and the
// buffer of a finished one can already have another use.
struct SubmissionCursor {
  ReadArguments current_read;
  std::uint64_t next_offset = 0;  // Of its next request, or 0 if it has none.
  std::vector<ReadArguments> later_reads;
};

struct BufferPart {
  bool operator==(const BufferPart&) const = default;

  std::uint64_t address = 0;
  std::uint64_t size = 0;
  std::uint64_t data_offset = 0;  // In the request's data.
};

// One mapping of a process.
struct MemoryArea {
  bool operator==(const MemoryArea&) const = default;

  std::uint64_t end = 0;
  bool is_shared = false;
  dev_t file_system = 0;
};

// Returns the area of `address`. `text` is the content of a /proc/TID/maps.
std::optional<MemoryArea> parse_memory_area(std::string_view text, std::uint64_t address);

// Returns the parts of the request's buffer that lie in shared mappings of the file systems for which `is_tree` holds.
// The result is empty if the call's arguments do not identify the buffer. It advances `cursor`, which is the thread's.
std::vector<BufferPart> find_mapped_parts(const DirectRead& read, SubmissionCursor& cursor,
                                          const std::function<bool(dev_t)>& is_tree);

// Copies `data` into `parts`, and repeats that for each page that is dropped meanwhile. `memory` is a descriptor of
// /proc/TID/mem. Returns false if a page cannot be accessed.
bool store_parts(int memory, std::span<const BufferPart> parts, std::string_view data);

}  // namespace fhv::file
