// Three stages overlap: a task maps the volume and starts reads, the nodes serve many of those at once, and a worker
// thread hashes and writes the results in order.

#include "backup/export.h"

#include <deque>

#include "backup/descriptor_io.h"
#include "backup/stream.h"
#include "backup/tree_changes.h"
#include "client/block_client.h"
#include "client/snapshot_client.h"
#include "io/event_loop.h"
#include "volume/block/zero_runs.h"

namespace fhv::backup {
namespace {

constexpr Duration kAttachTimeout = 30s;
constexpr std::uint64_t kMaxReadSize = kMiB;
// Of the reads that have started and are not written yet.
constexpr std::uint64_t kMaxPendingBytes = 32 * kMiB;
constexpr std::size_t kMaxPendingCount = 1024;
constexpr std::uint64_t kMaxWriteSize = 4 * kMiB;

// Writes the extents that a subclass adds.
class Exporter {
 public:
  explicit Exporter(int descriptor) : descriptor_(descriptor) {}
  virtual ~Exporter() = default;

  Task<Status> write_stream(const StreamHeader& header, const StreamObserver& observer) {
    ByteChain output;
    encoder_.append_header(output, header);
    FHV_TRY(co_return, write_fully(descriptor_, output));
    TaskScope scope;  // Ends the tasks before a subclass is destroyed.
    scope_ = &scope;
    scope.spawn(run_mapping());
    std::uint64_t byte_count = 0;
    while (true) {
      while (pending_.empty() && !mapping_result_) co_await changed_.wait();
      if (pending_.empty()) break;
      FHV_TRY_VALUE(co_return, extents, co_await take_finished_extents());
      for (const StreamExtent& extent : extents) byte_count += extent.key.size() + extent.data.size();
      const bool is_tree = header.kind == VolumeKind::file;
      observer(is_tree ? byte_count : extents.back().offset + extents.back().length, is_tree ? 0 : header.size_bytes);
      FHV_TRY(co_return, co_await run_on_worker([&] { return write_extents(std::move(extents)); }));
    }
    FHV_TRY(co_return, *mapping_result_);
    output.clear();
    encoder_.append_end(output);
    FHV_TRY(co_return, write_fully(descriptor_, output));
    co_return sync_if_file(descriptor_);
  }

 protected:
  // Calls add_pending for each extent, in order.
  virtual Task<Status> add_extents() = 0;
  // Runs on a worker thread.
  virtual void encode_extent(StreamEncoder& encoder, ByteChain& output, StreamExtent extent) const {
    encoder.append_extent(output, std::move(extent));
  }

  // `read` yields the data of `extent`.
  Task<> add_pending(StreamExtent extent, std::optional<Task<Result<Bytes>>> read = std::nullopt) {
    while (pending_bytes_ >= kMaxPendingBytes || pending_.size() >= kMaxPendingCount) co_await changed_.wait();
    const std::uint64_t read_size = read ? extent.length : extent.data.size();
    pending_.push_back({std::move(extent), read_size});
    if (read) pending_.back().data = start_task(*scope_, std::move(*read));
    pending_bytes_ += read_size;
    changed_.notify_all();
  }

 private:
  struct PendingExtent {
    StreamExtent extent;
    std::uint64_t read_size = 0;  // 0 for a hole.
    std::optional<Future<Result<Bytes>>> data;
    bool is_ready() const { return !data || data->is_ready(); }
  };

  Task<> run_mapping() {
    mapping_result_ = co_await add_extents();
    changed_.notify_all();
  }

  // Yields at least one. Precondition: pending_ is not empty.
  Task<Result<std::vector<StreamExtent>>> take_finished_extents() {
    std::vector<StreamExtent> extents;
    std::uint64_t byte_count = 0;
    do {
      PendingExtent& next = pending_.front();
      if (next.data) {
        FHV_TRY_VALUE(co_return, data, co_await *next.data);
        next.extent.data = std::move(data);
      }
      extents.push_back(std::move(next.extent));
      byte_count += next.read_size;
      pending_.pop_front();
    } while (!pending_.empty() && pending_.front().is_ready() && byte_count < kMaxWriteSize);
    pending_bytes_ -= byte_count;
    changed_.notify_all();
    co_return extents;
  }

  // Runs on a worker thread.
  Status write_extents(std::vector<StreamExtent> extents) {
    ByteChain output;
    for (StreamExtent& extent : extents) encode_extent(encoder_, output, std::move(extent));
    return write_fully(descriptor_, output);
  }

  const int descriptor_;
  StreamEncoder encoder_;
  std::deque<PendingExtent> pending_;
  std::uint64_t pending_bytes_ = 0;
  std::optional<Status> mapping_result_;
  Signal changed_;
  TaskScope* scope_ = nullptr;
};

class DiskExporter final : public Exporter {
 public:
  DiskExporter(block::DiskClient& disk, std::optional<snapshot::SnapshotInfo> base, int descriptor)
      : Exporter(descriptor), disk_(disk), base_(std::move(base)) {}

 private:
  Task<Status> add_extents() override {
    const std::uint64_t size = disk_.get_snapshot()->size_bytes;
    return base_ ? add_changed_ranges(size) : add_allocated_ranges(0, size);
  }

  Task<Status> add_changed_ranges(std::uint64_t size) {
    for (std::uint64_t offset = 0; offset < size;) {
      FHV_TRY_VALUE(co_return, extents, co_await disk_.map_changes(*base_, {offset, size - offset}));
      for (const snapshot::ChangedExtent& extent : extents) {
        // A short range is read at once, and its zeros reveal any discard. Mapping it would cost a round trip.
        if (extent.is_changed && extent.length <= kMaxReadSize) {
          co_await add_extent(offset, extent.length, /*is_allocated=*/true);
        } else if (extent.is_changed) {
          FHV_TRY(co_return, co_await add_allocated_ranges(offset, offset + extent.length));
        }
        offset += extent.length;
      }
    }
    co_return Status();
  }

  Task<Status> add_allocated_ranges(std::uint64_t offset, std::uint64_t end) {
    while (offset < end) {
      FHV_TRY_VALUE(co_return, extents, co_await disk_.map_extents({offset, end - offset}));
      for (const block::Extent& extent : extents) {
        const std::uint64_t step = extent.is_allocated ? kMaxReadSize : extent.length;
        for (std::uint64_t position = 0; position < extent.length && (extent.is_allocated || base_); position += step)
          co_await add_extent(offset + position, std::min(step, extent.length - position), extent.is_allocated);
        offset += extent.length;
      }
    }
    co_return Status();
  }

  Task<> add_extent(std::uint64_t offset, std::uint64_t length, bool is_allocated) {
    if (!is_allocated) return add_pending({offset, length});
    return add_pending({offset, length}, disk_.read_range(offset, length));
  }

  void encode_extent(StreamEncoder& encoder, ByteChain& output, StreamExtent extent) const override {
    if (extent.data.empty()) encoder.append_extent(output, extent);
    std::uint64_t position = 0;
    for (const block::Extent& run : block::split_zero_runs(extent.offset, extent.data.view())) {
      const Bytes data = run.is_allocated ? extent.data.slice(position, run.length) : Bytes();
      if (run.is_allocated || base_) encoder.append_extent(output, {extent.offset + position, run.length, data});
      position += run.length;
    }
  }

  block::DiskClient& disk_;
  const std::optional<snapshot::SnapshotInfo> base_;
};

// Zeros stay allocated, since each inode counts its allocated bytes.
class TreeExporter final : public Exporter {
 public:
  TreeExporter(std::shared_ptr<VolumeClient> root, snapshot::CutNumber base_cut, snapshot::CutNumber cut,
               int descriptor)
      : Exporter(descriptor), root_(std::move(root)), base_cut_(base_cut), cut_(cut) {}

 private:
  Task<Status> add_extents() override {
    for (Address start; start.space != Address::Space::end;) {
      const snapshot::ListTreeChanges command{base_cut_, cut_, start};
      FHV_TRY_VALUE(co_return, changes, co_await snapshot::execute_command(*root_, command));
      for (Operation& operation : changes.operations) {
        StreamExtent extent{operation.offset, operation.length, std::move(operation.data), operation.object,
                            std::move(operation.key)};
        if (operation.type != Operation::Type::write_extent) {
          co_await add_pending(std::move(extent));
          continue;
        }
        for (std::uint64_t position = 0; position < operation.length; position += kMaxReadSize) {
          extent.offset = operation.offset + position;
          extent.length = std::min(kMaxReadSize, operation.length - position);
          const ExtentRange range{extent.inode, extent.offset, extent.length};
          co_await add_pending(extent, read_file_range(root_, cut_, range));
        }
      }
      start = std::move(changes.next);
    }
    co_return Status();
  }

  const std::shared_ptr<VolumeClient> root_;
  const snapshot::CutNumber base_cut_;
  const snapshot::CutNumber cut_;
};

}  // namespace

Task<Status> export_snapshot(Client& client, snapshot::SnapshotPath path, std::string base_name, int descriptor,
                             StreamObserver observer) {
  FHV_TRY_VALUE(co_return, root, co_await client.open_volume(path.volume_name));
  const VolumeProperties properties = root->get_configuration().properties;
  const bool is_tree = properties.kind == VolumeKind::file;
  std::shared_ptr<block::DiskClient> disk;
  snapshot::SnapshotInfo exported;
  if (is_tree) {
    FHV_TRY_VALUE(co_return, found, co_await snapshot::find_snapshot(*root, path.snapshot_name));
    exported = std::move(found);
  } else {
    FHV_TRY_VALUE(co_return, opened,
                  co_await block::DiskClient::open_disk(client, format_snapshot_path(path), {}, kAttachTimeout));
    disk = std::move(opened);
    exported = *disk->get_snapshot();
  }
  StreamHeader header{.volume_name = path.volume_name,
                      .snapshot = {exported.name, exported.id.value},
                      .size_bytes = exported.size_bytes,
                      .shard_size = properties.shard_size,
                      .created_unix_ms = exported.created_unix_ms,
                      .tenant = properties.tenant,
                      .iops_limit = properties.iops_limit,
                      .bandwidth_limit = properties.bandwidth_limit,
                      .kind = properties.kind};
  if (is_tree) {
    const snapshot::ListTreeChanges command{.later_cut = exported.cut, .start = {.space = Address::Space::end}};
    FHV_TRY_VALUE(co_return, changes, co_await snapshot::execute_command(*root, command));
    header.id_bound = changes.id_bound;
  }
  std::optional<snapshot::SnapshotInfo> base;
  if (!base_name.empty()) {
    FHV_TRY_VALUE(co_return, found, co_await snapshot::find_snapshot(*root, base_name));
    if (found.cut >= exported.cut) {
      co_return make_error(ErrorCode::invalid_argument, "snapshot '{}' is not earlier than '{}'", base_name,
                           format_snapshot_path(path));
    }
    header.base = {found.name, found.id.value};
    base = std::move(found);
  }
  enlarge_pipe(descriptor);
  snapshot::OpenHold hold(root, exported.cut);
  std::optional<snapshot::OpenHold> base_hold;
  if (base) base_hold.emplace(root, base->cut);
  std::unique_ptr<Exporter> exporter;
  if (is_tree) {
    exporter = std::make_unique<TreeExporter>(root, base ? base->cut : 0, exported.cut, descriptor);
  } else {
    exporter = std::make_unique<DiskExporter>(*disk, std::move(base), descriptor);
  }
  const Status status = co_await exporter->write_stream(header, observer);
  co_await hold.release();
  if (base_hold) co_await base_hold->release();
  co_return status;
}

}  // namespace fhv::backup
