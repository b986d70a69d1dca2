#pragma once

// The Writer records of a disk's root. They are apart from the attachment, so an owner of an earlier version keeps
// them.

#include "volume/block/commands.h"
#include "volume/transaction.h"

namespace fhv::block {

Result<std::vector<Writer>> load_writers(Transaction& transaction);
Result<std::vector<Writer>> load_writers(Store& store, VolumeId volume);
// Fails with `fenced` if the writer is, or if it would exceed kMaxWriterCount.
Status record_writer(Transaction& transaction, Writer writer);
// As RemoveWriter.
Status remove_writer(Transaction& transaction, const Writer& writer);
// For a change of the holders. Fences the shared writers that it excludes, and removes the writers of fenced holders.
Status exclude_writers(Transaction& transaction, const Attachment& attachment);
// As ResetWriters.
Status reset_writers(Transaction& transaction);

// Fails with `busy` if one of `writers` is not fenced, or if `attachment` may have an unrecorded writer.
Status check_writers_closed(const Attachment& attachment, const std::vector<Writer>& writers,
                            const std::string& volume_name);
// The same for the applied state of a copy. It is implemented in executor.cpp.
Status check_no_writers(Store& store, VolumeId volume, const std::string& volume_name);

}  // namespace fhv::block
