// Three stages overlap: a task maps the volume and starts reads, the nodes serve many of those at once, and a worker
// thread hashes and writes the results in order.

#include "backup/export.h"

#include "backup/bucket_reader.h"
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

// Writes a stream whose records come from `take_items`, in batches of which the last is empty. `encode_item` runs on a
// worker thread.
template <typename TakeFunction, typename EncodeFunction>
Task<Status> write_stream(int descriptor, const StreamHeader& header, TakeFunction take_items,
                          EncodeFunction encode_item) {
  StreamEncoder encoder;
  ByteChain output;
  FHV_TRY(co_return, encoder.append_header(output, header));
  Status written = write_fully(descriptor, output);
  while (written) {
    output.clear();
    FHV_TRY_VALUE(co_return, items, co_await take_items());
    if (items.empty()) break;
    written = co_await run_on_worker([&] {
      for (auto& item : items) encode_item(encoder, output, std::move(item));
      return write_fully(descriptor, output);
    });
  }
  FHV_TRY(co_return, written);
  encoder.append_end(output);
  FHV_TRY(co_return, write_fully(descriptor, output));
  co_return sync_if_file(descriptor);
}

// Writes the extents that a subclass adds.
class Exporter {
 public:
  virtual ~Exporter() = default;

  Task<Status> export_extents(int descriptor, const StreamHeader& header, const StreamObserver& observer) {
    ReadPipeline<StreamExtent> pipeline;  // Ends the tasks before a subclass is destroyed.
    pipeline_ = &pipeline;
    pipeline.start_producer(add_extents());
    co_return co_await write_stream(
        descriptor, header, [&] { return take_extents(header, observer); },
        std::bind_front(&Exporter::encode_extent, this));
  }

 protected:
  // Calls add_pending for each extent, in order.
  virtual Task<Status> add_extents() = 0;
  // Runs on a worker thread.
  virtual void encode_extent(StreamEncoder& encoder, ByteChain& output, StreamExtent extent) const {
    encoder.append_extent(output, std::move(extent));
  }

  Task<> add_pending(StreamExtent extent) {
    const std::size_t size = extent.data.size();
    return pipeline_->add_item(std::move(extent), size);
  }
  // `read` yields the data of `extent`.
  Task<> add_pending(const StreamExtent& extent, Task<Result<Bytes>> read) {
    return pipeline_->add_read(fill_extent(extent, std::move(read)), extent.length);
  }

 private:
  static Task<Result<StreamExtent>> fill_extent(StreamExtent extent, Task<Result<Bytes>> read) {
    FHV_TRY_VALUE(co_return, data, co_await read);
    extent.data = std::move(data);
    co_return extent;
  }

  Task<Result<std::vector<StreamExtent>>> take_extents(const StreamHeader& header, const StreamObserver& observer) {
    FHV_TRY_VALUE(co_return, extents, co_await pipeline_->take_items());
    for (const StreamExtent& extent : extents) byte_count_ += extent.key.size() + extent.data.size();
    if (header.kind == VolumeKind::file) {
      observer(byte_count_, 0);
    } else if (!extents.empty()) {
      observer(extents.back().offset + extents.back().length, header.size_bytes);
    }
    co_return std::move(extents);
  }

  ReadPipeline<StreamExtent>* pipeline_ = nullptr;
  std::uint64_t byte_count_ = 0;
};

class DiskExporter final : public Exporter {
 public:
  DiskExporter(block::DiskClient& disk, std::optional<snapshot::SnapshotInfo> base)
      : disk_(disk), base_(std::move(base)) {}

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
  TreeExporter(std::shared_ptr<VolumeClient> root, snapshot::CutNumber base_cut, snapshot::CutNumber cut)
      : root_(std::move(root)), base_cut_(base_cut), cut_(cut) {}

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

Task<Result<std::vector<BucketItem>>> take_bucket_items(BucketReader& reader, const StreamObserver& observer,
                                                        std::uint64_t& byte_count) {
  FHV_TRY_VALUE(co_return, items, co_await reader.read_items());
  for (const BucketItem& item : items) byte_count += get_item_size(item);
  observer(byte_count, 0);
  co_return std::move(items);
}

Task<Status> export_bucket(VolumeClient& root, const snapshot::SnapshotInfo& exported,
                           const std::optional<snapshot::SnapshotInfo>& base, StreamHeader header, int descriptor,
                           const StreamObserver& observer) {
  BucketReader reader(root);
  FHV_TRY_VALUE(co_return, large_object_bytes, co_await reader.start_reading(exported, base));
  FHV_TRY_VALUE(co_return, settings, co_await read_bucket_settings(root));
  header.large_object_bytes = large_object_bytes;
  header.bucket_settings = std::move(settings);
  std::uint64_t byte_count = 0;
  co_return co_await write_stream(
      descriptor, header, [&] { return take_bucket_items(reader, observer, byte_count); },
      std::mem_fn(&StreamEncoder::append_item));
}

}  // namespace

Task<Status> export_snapshot(Client& client, snapshot::SnapshotPath path, std::string base_name, int descriptor,
                             StreamObserver observer) {
  FHV_TRY_VALUE(co_return, root, co_await client.open_volume(path.volume_name));
  FHV_TRY(co_return, check_volume_id(path, root->get_configuration().volume));
  const VolumeProperties properties = root->get_configuration().properties;
  const bool is_tree = properties.kind == VolumeKind::file;
  std::shared_ptr<block::DiskClient> disk;
  snapshot::SnapshotInfo exported;
  if (properties.kind != VolumeKind::block) {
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
                      .kind = properties.kind,
                      .is_kept_whole = properties.is_kept_whole};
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
  Status status;
  if (disk) {
    status = co_await DiskExporter(*disk, base).export_extents(descriptor, header, observer);
  } else if (is_tree) {
    status =
        co_await TreeExporter(root, base ? base->cut : 0, exported.cut).export_extents(descriptor, header, observer);
  } else {
    status = co_await export_bucket(*root, exported, base, header, descriptor, observer);
  }
  co_await hold.release();
  if (base_hold) co_await base_hold->release();
  co_return status;
}

}  // namespace fhv::backup
