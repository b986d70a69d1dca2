#pragma once

// The reads and writes of the kernel's page cache, which serve memory mappings. No program can repeat them: the kernel
// discards a dirty page whose write failed, and sends SIGBUS after a failed read. They therefore wait until the tree
// answers.

#include "gateway/fuse/request.h"

namespace fhv::file {

Task<FileResult<Read::Reply>> read_pages(MountState& mount, InodeNumber inode, std::uint64_t offset,
                                         std::size_t length);

// Writes the bytes of `data` that were stored through a mapping, and keeps every other change to their pages.
// Fails with EIO afterwards if another client has changed one of them, since a store may then have gone unnoticed.
Task<FileResult<void>> write_back_pages(MountState& mount, InodeNumber inode, std::uint64_t offset, Bytes data);

// Call it before a truncation or a hole punch zeroes [start, end). Restores the evicted snapshots of the partly zeroed
// pages, whose hashes cannot follow that change. Fails only with kRefused, so that unreadable data can be removed.
Task<FileResult<void>> restore_boundary_snapshots(MountState& mount, InodeNumber inode, std::uint64_t start,
                                                  std::uint64_t end);

}  // namespace fhv::file
