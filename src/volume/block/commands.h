#pragma once

// The commands of a block volume, carried in IoRequest::command. The disk is object 0, and offsets are
// relative to the shard.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/ids.h"

namespace fhv::block {

inline constexpr std::size_t kMaxHolderLength = 255;
inline constexpr std::uint32_t kMaxExtentCount = 4096;
// A client divides a longer Zero, which bounds the index changes that one command makes between two checkpoints.
inline constexpr std::uint64_t kMaxZeroLength = 256 * kMiB;
inline constexpr std::size_t kMaxListLength = 64;  // Of each list in an Attachment. The oldest entry is dropped.
inline constexpr std::size_t kMaxAttachmentSize = 32 * kKiB;  // Above that of full lists.

// A client process on a gateway's own machine.
using ProcessId = StrongId<struct ProcessIdTag>;

// An NBD client of one gateway, across its connections: a process on a Unix socket, and otherwise an address.
using WriterId = StrongId<struct WriterIdTag>;

// The same process or address at every gateway.
using PeerId = StrongId<struct PeerIdTag>;

// A writer's overlapping connections to one gateway process, which counts them in memory.
using ConnectionGroupId = StrongId<struct ConnectionGroupIdTag>;

inline constexpr std::size_t kMaxWriterCount = 1024;
inline constexpr std::size_t kMaxReaderCount = 64;         // Of the records with `is_reader`, besides the above.
inline constexpr std::size_t kMaxResetProcessCount = 512;  // ResetWriters drops the oldest records beyond this.

// A client that has not closed the disk. QEMU reconnects only at the guest's next request, so such a client can be
// without a connection and a lease for any time, and still rely on what it has cached.
struct Writer {
  WriterId id;
  std::string holder;  // With `id`, the key of an unfenced record.
  bool is_process = false;
  bool is_fenced = false;  // No writer with this `peer` and `holder` can attach.
  Sequence sequence = 0;   // Of the latest command that recorded it.
  PeerId peer;
  // The group whose close removes the record. An address has none once a second group has recorded it, since that
  // can be another client, while the first has yet to reconnect. With is_bound, it is the latest group.
  ConnectionGroupId group;
  bool has_attached = false;  // False while it has only read.
  // For an address whose holder has lost the disk since. It cannot write this disk, but could write the next one of its
  // name.
  bool is_holder_fenced = false;
  // For the clients at an address that have opened a snapshot of the disk, or the disk at a read-only gateway. The
  // record only makes a deletion reserve the name, since they could read the next disk or snapshot that has it.
  bool is_reader = false;
  bool states_export_id = false;  // Its reconnections therefore never reach another disk, nor restored content.
  Sequence first_sequence = 0;    // Of the command that created the record. An owner of version 0.4 resets it to 0.
};

// True if a gateway keeps the client's reconnections from the next disk of that name.
inline bool is_bound(const Writer& record) { return record.is_process || record.states_export_id; }

inline bool prevents_restore(const Writer& record) {
  return !record.is_fenced && !record.is_holder_fenced && !record.is_reader;
}

// Who may write (R11). It is stored in the volume's keys, so it survives restarts, moves and failovers.
//
// Every writer attaches first, which raises `epoch`, and a modification takes effect only if it names the current
// epoch. A writer whose epoch is rejected therefore learns of every change of the holders, and resends only if
// admits_writer still holds for it.
//
// On a sharded disk the root alone issues attachments. A further shard starts without one, refuses every modification
// until it has one, and replaces it only with one of a higher epoch.
struct Attachment {
  std::uint32_t format_version = 1;
  std::uint64_t epoch = 0;
  std::string holder;              // The only writer admitted; empty if the volume is shared.
  std::uint64_t holder_epoch = 0;  // The epoch at which `holder` last changed.
  // The connections of `holder` that were opened from this epoch on may write. If absent, it is `holder_epoch`.
  std::optional<std::uint64_t> admission_epoch;
  std::string second_holder;  // The destination of a live migration, which may write too.
  std::uint64_t second_admission_epoch = 0;
  // The latest holders that lost the volume, oldest first. They cannot claim it, since a fenced client reconnects.
  // A full list may have dropped some, so then no holder can.
  std::vector<std::string> fenced_holders;
  // A writer without a holder name is recognized by its process, where the gateway can tell it.
  std::vector<ProcessId> shared_processes;  // Those that have attached since the volume last had a holder.
  std::vector<ProcessId> fenced_processes;
  // If not 0, this epoch fenced a writer, and some shard may not have it yet. Whoever attaches must spread it first.
  std::uint64_t unspread_epoch = 0;
  // Only in a further shard's rejection: the generation of an accepted loss. The writer must ask the root again.
  Generation unconfirmed_loss = 0;
  // False if a writer may have attached without a record, as under a release before 0.4, until ResetWriters.
  bool are_writers_recorded = false;
  bool was_reset = false;  // By ResetWriters, once no node ran a release before 0.4.
};

// True if a connection that was opened at `open_epoch` may write, or claim the volume by writing.
bool admits_writer(const Attachment& attachment, const std::string& holder, ProcessId process,
                   std::uint64_t open_epoch);

// A holder name has 1 to kMaxHolderLength bytes.
Status validate_holder(std::string_view holder);

struct DiskDescription {
  std::uint64_t size_bytes = 0;
  Attachment attachment;
  bool tracks_admission = true;  // Only gateways of version 0.4 read it.
  // Only Describe sets the following.
  std::vector<Writer> writers;
  // No earlier restore has a higher epoch, even if an accepted loss has removed it from the root. Every later one has.
  std::uint64_t reader_epoch = 0;
  std::optional<std::uint64_t>
      restore_epoch;  // Of the latest restore or import, or 0. An owner of version 0.4 omits it.
  // The content was replaced although a release before 0.4 may have left a client unrecorded. It lasts until
  // ResetWriters.
  bool may_have_outdated_client = false;
};

// Read-only. The result is a DiskDescription.
struct Describe {
  bool is_for_close = false;  // The caller uses only `writers`.
};

// The result is a DiskDescription, which does not admit `holder` if the command was rejected.
struct Attach {
  std::string holder;                       // Empty requests shared access.
  bool takes_over = false;                  // Fences every other holder, or with an empty `holder` all of them.
  std::optional<std::uint64_t> open_epoch;  // A connection that has been fenced since then claims nothing.
  ProcessId process;
  // It is recorded if it has an id, and the command fails with `fenced` if it is.
  std::optional<Writer> writer;
};

// Makes `holder` the second holder. The result is a DiskDescription.
struct Share {
  std::string holder;
};

// Read-only. IoReply::data holds the bytes.
struct Read {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  // The epoch at which the reader opened the disk. It fails with `fenced` if a snapshot has been restored since.
  // Readers of a snapshot omit it.
  std::optional<std::uint64_t> open_epoch;
  bool is_continued = false;  // A further command has the rest of the client's request, and counts it for the bill.
};

// Identifies a modification for a gateway that does not know its request id. Each of its commands adds the offset in
// the disk at which it ends, so the stored results show how far the modification has run.
using WriteTag = StrongId<struct WriteTagTag>;

// The request ids of the attempts of one Write or Zero.
struct AttemptRange {
  static constexpr std::uint64_t kNumberCount = 1 << 20;

  ClientId client;
  std::uint32_t slot = 0;
  std::uint64_t first_number = 0;
};

// The earlier modifications of the same range, one of which a command may repeat. If any has run, the command fails
// with `exists` unless, since the latest of them, the range is unchanged or no further writer has modified the shard.
// An owner of version 0.5 ignores this.
struct Precedents {
  static constexpr std::size_t kMaxCount = 64;

  std::vector<AttemptRange> attempts;
  Sequence sequence = 0;  // Of one that FindTag has found.
};

// Writes IoRequest::data. The result is the current Attachment if `epoch` was rejected. Otherwise it is `tag` and the
// command's sequence, or empty without a `writer` and at an owner of version 0.5.
struct Write {
  std::uint64_t epoch = 0;
  std::uint64_t offset = 0;
  std::optional<Attachment> attachment;  // For a further shard that may lack `epoch`. It is applied as by Fence.
  std::optional<Generation> known_loss;  // The `unconfirmed_loss` after which the root was last asked, or 0.
  bool is_continued = false;             // As in Read.
  WriteTag tag;
  WriterId writer;
  std::optional<Precedents> precedents;
  // The command that has written the preceding bytes with the same tag. The result keeps its sequence.
  std::optional<AttemptRange> previous_part;
};

// Deallocates a range, which then reads as zeros. It serves both trim and write-zeroes. The result is that of Write.
struct Zero {
  std::uint64_t epoch = 0;
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::optional<Attachment> attachment;
  std::optional<Generation> known_loss;
  bool is_continued = false;
  WriteTag tag;
  WriterId writer;
  std::optional<Precedents> precedents;
};

// Gives a further shard an attachment that its root has issued. The result is a DiskDescription.
struct Fence {
  Attachment attachment;
};

// Tells the root that every shard has reached `epoch`. The result is a DiskDescription.
struct ConfirmFence {
  std::uint64_t epoch = 0;
};

struct Extent {
  std::uint64_t length = 0;
  bool is_allocated = false;
};

// Read-only. The result is a std::vector<Extent> that describes a non-empty prefix of the range, in whole sectors
// except at the range's ends.
struct MapExtents {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
  std::uint32_t max_count = kMaxExtentCount;
  std::optional<std::uint64_t> open_epoch;  // As in Read.
};

// Records a client at its handshake, also one that is excluded or fenced, since that can end. The result is empty.
// A `writer` without an id is a client of a gateway before version 0.4, and clears `are_writers_recorded`.
struct RecordWriter {
  Writer writer;
  std::string
      snapshot_name;  // Of a reader's export. The command fails with `fenced` if it is reserved (snapshot_names.h).
};

// Removes a record from Describe, unless it has been renewed or fenced since. The result is empty.
struct RemoveWriter {
  Writer writer;
};

// Fences every connection and every recorded process, and removes the other records. The holders stay. The result is a
// DiskDescription.
struct ResetWriters {
  bool are_nodes_upgraded = true;  // Only an owner of version 0.4 reads it.
};

// Read-only. Searches a bounded number of the stored results (R10) for tags that exceed `tag` by at most `length`.
// The result is a TagSearch.
struct FindTag {
  WriteTag tag;
  std::uint64_t length = 0;
  std::string cursor;              // Empty at first.
  std::uint64_t ignored_bits = 0;  // Of the difference.
};
struct TagSearch {
  std::uint64_t length = 0;  // The largest such difference, or 0.
  std::string cursor;        // Where to continue, or empty at the end.
  Sequence sequence = 0;     // The lowest one in those results.
};

using Command = std::variant<Describe, Attach, Read, Write, Zero, MapExtents, Share, Fence, ConfirmFence, RecordWriter,
                             RemoveWriter, ResetWriters, FindTag>;

// For the result of a Write or a Zero. Every encoded Attachment is longer than a tag and a sequence below 2^56.
inline bool is_rejection(const Bytes& result) { return result.size() > sizeof(WriteTag) + sizeof(Sequence); }

// True for the encoded commands that open and close a snapshot, which stays readable while its disk is restored.
bool is_allowed_during_restore(const Bytes& command);

}  // namespace fhv::block
