#pragma once

#include <algorithm>

#include "client/client.h"
#include "ownership/shards.h"
#include "volume/snapshot/commands.h"

namespace fhv::block {

// The client of a gateway that a connection belongs to.
struct WriterIdentity {
  WriterId writer;  // None for a stream without a socket.
  PeerId peer;
  ProcessId process;  // Only on a Unix socket, for a process in the gateway's PID namespace.
  ConnectionGroupId group;
  // As in Writer.
  bool is_reader = false;
  bool states_export_id = false;
  // A TCP client can reconnect to another gateway, so its modifications name `peer` as their writer.
  bool is_tcp_client = false;
};

// Identifies a modification across the processes that execute it in turn, so that it takes effect at most once (R10).
struct ModificationId {
  // The numbers that one modification may use. An attempt whose epoch was rejected has used one.
  static constexpr std::uint64_t kNumberCount = AttemptRange::kNumberCount;

  RequestId first_request;  // Of the first attempt of the first part. Each further part has the next odd client id.
  // The highest number that any part has sent. It starts at that of `first_request`, and must outlast the process.
  std::uint64_t* last_number = nullptr;
  WriteTag tag;                               // For DiskClient::find_tag.
  bool* is_repeat = nullptr;                  // If not null, it is set when a part succeeds with IoReply::is_repeat.
  std::optional<AttemptRange> previous_part;  // As in Write.
};

struct DiskRange {
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  Sequence sequence = 0;  // As in TagSearch.
};

// One writer's access to a block volume, such as one NBD connection. Any number of calls may be in progress. Errors are
// those of VolumeClient::execute, and `fenced` after a restore, or for a modification while another holder has the
// volume. A request that spans shards is split, so a failure can leave some of its parts applied.
class DiskClient {
 public:
  // Fails with `invalid_argument` if `name` is not a block volume, and with `wrong_state` if it is not attached within
  // `attach_timeout`. `holder` is empty for shared access. Opening changes nothing on the volume. `name` can be
  // NAME@SNAPSHOT, which opens that snapshot for reading. Without `waits_if_detached`, it fails at once if the owner
  // reports that the volume is detached, as in an offline move. A live handoff is always awaited, since opening is no
  // I/O under P5, and a client that starts does not retry.
  static Task<Result<std::unique_ptr<DiskClient>>> open_disk(Client& client, std::string name, std::string holder,
                                                             Duration attach_timeout, bool waits_if_detached = true);

  // Opens the disk that `volume` is known to be. Errors are those of VolumeClient::execute.
  static Task<Result<std::unique_ptr<DiskClient>>> open_disk(std::shared_ptr<VolumeClient> volume, std::string holder);

  VolumeId get_volume_id() const { return volume_->get_configuration().volume; }
  // The handle of the root, for commands such as snapshot::fetch_catalog.
  VolumeClient& get_root() const { return *volume_; }
  const std::optional<snapshot::SnapshotInfo>& get_snapshot() const { return snapshot_; }
  // The size is the one seen when the disk was opened.
  const DiskDescription& get_description() const { return description_; }
  // Whether the disk is now larger than that. It sends nothing: the members report each generation to an open disk.
  bool has_grown() const {
    return !snapshot_ && volume_->get_configuration().properties.size_bytes > description_.size_bytes;
  }
  // False if the holder's name is not admitted, or has not been at some time since the disk was opened.
  bool is_writable() const {
    return !snapshot_ && admits_writer(description_.attachment, holder_, identity_.process, open_epoch_);
  }
  std::uint64_t get_open_epoch() const { return open_epoch_; }
  // Makes every fence since `open_epoch`, a predecessor's, apply to this client too. Precondition: it has not attached.
  void inherit_fences(std::uint64_t open_epoch) { open_epoch_ = std::min(open_epoch_, open_epoch); }
  // Asks every further shard for its position, so that bind_connection can give the connection a base in each. Yields
  // after `timeout` at the latest, and continues in the background.
  Task<> prepare_shards(Duration timeout);
  // Makes the volume count as open. Modifications then carry `connection`, which must outlive them (see IoCall).
  void bind_connection(CallerConnection& connection, const WriterIdentity& identity = {},
                       HoldMode mode = HoldMode::open);
  // Lets this object outlive the connection. Precondition: no modification is in progress.
  void unbind_connection();
  // The volume no longer counts as open on behalf of this object. The writer stays recorded.
  void release_lease() { open_hold_.reset(); }
  // A deletion then waits for release_lease or the lease's expiry, instead of being refused.
  void stop_lease_renewals() {
    if (open_hold_) open_hold_ = volume_->hold_open(HoldMode::closing);
  }
  // Records the bound writer before it can cache any data. Fails if the disk is unavailable for `timeout`. Yields false
  // if the writer stays without a record, as on a full node: it may then only read.
  Task<Result<bool>> record_writer(Duration timeout, bool waits_if_detached);
  // Records the bound identity, and fails unless that succeeds within `timeout`.
  Task<Status> store_client_record(Duration timeout, bool waits_if_detached);
  // Records the bound identity, which has `is_reader`. A disk must stay readable while it takes no writes, so
  // this fails only with `not_found`, and otherwise continues in the background until unbind_connection.
  Task<Status> record_reader();
  // Removes the record of the bound writer, if `is_closed` holds after the record has been read.
  Task<Status> remove_writer(std::function<bool()> is_closed);

  // Raises the epoch, and claims a volume that has no holder. The first modification calls this unless the caller has.
  Task<Status> attach_writer();
  // Fences every other holder, or all of them if this client's holder name is empty. Success means that every shard
  // has. Any failure after the root's change is `unknown`. Fails with `fenced` if a holder has changed after
  // `known_epoch`.
  Task<Status> take_volume(std::optional<std::uint64_t> known_epoch = {});
  // Runs ResetWriters, with the results of take_volume.
  Task<Status> reset_writers();
  // Makes this client's holder the second one.
  Task<Status> share_volume();

  Task<Result<Bytes>> read_range(std::uint64_t offset, std::uint64_t length);
  // The attempts of `precedents` are those of a first part. Its sequence requires a range within one shard.
  Task<Status> write_range(std::uint64_t offset, Bytes data, std::optional<ModificationId> id = {},
                           std::optional<Precedents> precedents = {});
  // A long range is zeroed in parts, so a failure can leave some of them zeroed.
  Task<Status> zero_range(std::uint64_t offset, std::uint64_t length, std::optional<ModificationId> id = {},
                          std::optional<Precedents> precedents = {});
  // Yields where the modification of the range with `tag` has run, in ascending order. Precondition: it has written
  // each shard in that order. An owner of 0.5 finds nothing.
  Task<Result<std::vector<DiskRange>>> find_tag(std::uint64_t offset, std::uint64_t length, WriteTag tag,
                                                std::uint64_t ignored_bits);
  Task<Result<std::vector<Extent>>> map_extents(MapExtents command);
  // Like map_extents, for what was written or discarded since the snapshot `earlier`.
  Task<Result<std::vector<snapshot::ChangedExtent>>> map_changes(snapshot::SnapshotInfo earlier, MapExtents command);

 private:
  DiskClient(std::shared_ptr<VolumeClient> volume, std::string holder, DiskDescription description,
             std::optional<snapshot::SnapshotInfo> snapshot = std::nullopt);
  static Task<Result<std::unique_ptr<DiskClient>>> open_snapshot(std::shared_ptr<VolumeClient> root, std::string name);

  struct Shard {
    std::shared_ptr<VolumeClient> volume;  // Null until it has been located.
    std::uint64_t epoch = 0;               // Of the attachment that it is known to have.
    Generation known_loss = 0;             // As in Write.
  };

  Result<ShardRange> find_range(std::uint64_t offset, std::uint64_t length) const;
  Task<Status> open_shard(std::uint32_t index);
  Task<Status> describe_shard(std::uint32_t index);
  std::optional<std::uint64_t> get_reader_epoch() const;
  Task<Status> read_part(ShardRange range, bool is_continued, ByteChain& data);
  template <typename Modification>
  Task<Status> execute_modification(std::uint32_t index, Modification command, Bytes data,
                                    std::optional<ModificationId> id);
  Writer make_writer_record() const;
  Task<Status> send_writer_record();
  Task<> repeat_reader_record(Future<Status> first_status);
  Task<Result<bool>> has_writer_record();
  Task<Status> fence_writers(Command command);
  Task<Status> spread_attachment();
  Status check_root_exists() const;
  Task<Status> change_attachment(Command command);
  void adopt_attachment(Attachment attachment);
  std::unexpected<Error> make_fenced_error() const;

  const std::shared_ptr<VolumeClient> head_;    // The current content of the root, which has the Writer records.
  const std::shared_ptr<VolumeClient> volume_;  // The same, or its view of `snapshot_`.
  const std::string holder_;
  const std::optional<snapshot::SnapshotInfo> snapshot_;
  DiskDescription description_;
  // As of the opening. A shard that is added later gets no attachment from this client, which a takeover before that
  // growth may have fenced.
  const VolumeProperties properties_;
  std::vector<Shard> shards_;  // By index, from the root on.
  std::uint64_t open_epoch_;   // For writing. Each successful attach renews it.
  const std::uint64_t reader_epoch_;
  WriterIdentity identity_;
  bool is_attached_ = false;
  bool is_attaching_ = false;
  Signal attach_finished_;
  CallerConnection* connection_ = nullptr;
  std::shared_ptr<void> open_hold_;
  TaskScope preparation_;
  TaskScope deferred_record_;
};

}  // namespace fhv::block
