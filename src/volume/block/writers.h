#pragma once

// The Writer records of a disk's root.
//
// Invariant: a client that has opened the disk for writing, and has not closed it, has an unfenced record, or cannot
// write before an operator declares that it has stopped (ResetWriters, or the readmission of its fenced holder), or the
// attachment lacks `are_writers_recorded`. The content is replaced only if the second case applies to every client.
// A client that states an export id can lose its record to another at its address, but never reaches replaced content.

#include "volume/block/commands.h"
#include "volume/transaction.h"

namespace fhv::block {

bool is_writers_key(std::string_view key);
Result<std::vector<Writer>> load_writers(Transaction& transaction);
Result<std::vector<Writer>> load_writers(Store& store, VolumeId volume);
// For the applied state of a copy. It is implemented in executor.cpp.
Result<Attachment> load_attachment(Store& store, VolumeId volume);
// Fails with `fenced` if the writer is and has `has_attached`, or if it would exceed kMaxWriterCount.
Status record_writer(Transaction& transaction, Writer writer);
// As RemoveWriter.
Status remove_writer(Transaction& transaction, const Writer& writer);
// For a change of the holders. Fences the shared writers that it excludes, and ends the records of the holders that
// it fences: that of a process at once, and that of an address when the holder is readmitted.
Status exclude_writers(Transaction& transaction, const Attachment& previous, const Attachment& current);
// As ResetWriters.
Status reset_writers(Transaction& transaction);

// Fails with `busy` if one of `writers` is not fenced, or if `attachment` may have an unrecorded writer.
Status check_writers_closed(const Attachment& attachment, const std::vector<Writer>& writers,
                            const std::string& volume_name);
// The same for the applied state of a copy. It is implemented in executor.cpp.
Status check_no_writers(Store& store, VolumeId volume, const std::string& volume_name);
// True if a client that its gateway cannot bind to the volume, as in is_bound, may not have closed the
// disk. It is implemented in executor.cpp.
Result<bool> may_have_unbound_client(Store& store, VolumeId volume);

}  // namespace fhv::block
