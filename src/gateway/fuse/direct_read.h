#pragma once

// The kernel pins the buffer of a read before it sends the request. If the buffer is a shared mapping of a tree's file,
// a recall, a write, an open or an mmap can drop those pages, and the reply then fills pages that nothing maps. So the
// mount first stores the data into such a buffer itself (journal/bugs/fuse/read_into_mapping_is_lost.md).

#include "gateway/fuse/request.h"

namespace fhv::file {

// It is safe to cancel.
Task<> read_directly(FuseRequest request, InodeNumber inode, std::uint64_t offset, std::uint32_t length);

}  // namespace fhv::file
