// Three stages overlap: a task maps the disk and starts reads, the nodes serve many of those at once, and a worker
// thread hashes and writes the results in order.

#include "backup/export.h"

#include <deque>

#include "backup/descriptor_io.h"
#include "backup/stream.h"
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

class Exporter {
 public:
  Exporter(block::DiskClient& disk, std::optional<snapshot::SnapshotInfo> base, int descriptor)
      : disk_(disk), base_(std::move(base)), descriptor_(descriptor) {}

  Task<Status> write_stream(const StreamHeader& header, const StreamObserver& observer) {
    ByteChain output;
    encoder_.append_header(output, header);
    FHV_TRY(co_return, write_fully(descriptor_, output));
    scope_.spawn(run_mapping(header.size_bytes));
    while (true) {
      while (pending_.empty() && !mapping_result_) co_await changed_.wait();
      if (pending_.empty()) break;
      FHV_TRY_VALUE(co_return, extents, co_await take_finished_extents());
      observer(extents.back().offset + extents.back().length, header.size_bytes);
      Status written;
      co_await EventLoop::get_current().run_blocking([&] { written = write_extents(extents); });
      FHV_TRY(co_return, written);
    }
    FHV_TRY(co_return, *mapping_result_);
    output.clear();
    encoder_.append_end(output);
    FHV_TRY(co_return, write_fully(descriptor_, output));
    co_return sync_if_file(descriptor_);
  }

 private:
  struct PendingExtent {
    std::uint64_t offset = 0;
    std::uint64_t length = 0;
    std::uint64_t read_size = 0;  // 0 for a hole.
    Future<Result<Bytes>> data;
  };

  Task<> run_mapping(std::uint64_t size) {
    mapping_result_ = co_await (base_ ? add_changed_ranges(size) : add_allocated_ranges(0, size));
    changed_.notify_all();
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
    while (pending_bytes_ >= kMaxPendingBytes || pending_.size() >= kMaxPendingCount) co_await changed_.wait();
    pending_.push_back({offset, length, is_allocated ? length : 0,
                        is_allocated ? start_task(scope_, disk_.read_range(offset, length))
                                     : Future<Result<Bytes>>::make_ready(Bytes())});
    pending_bytes_ += pending_.back().read_size;
    changed_.notify_all();
  }

  // Yields at least one. Precondition: pending_ is not empty.
  Task<Result<std::vector<StreamExtent>>> take_finished_extents() {
    std::vector<StreamExtent> extents;
    std::uint64_t byte_count = 0;
    do {
      const PendingExtent& next = pending_.front();
      FHV_TRY_VALUE(co_return, data, co_await next.data);
      extents.push_back({next.offset, next.length, std::move(data)});
      byte_count += next.read_size;
      pending_.pop_front();
    } while (!pending_.empty() && pending_.front().data.is_ready() && byte_count < kMaxWriteSize);
    pending_bytes_ -= byte_count;
    changed_.notify_all();
    co_return extents;
  }

  // Runs on a worker thread.
  Status write_extents(const std::vector<StreamExtent>& extents) {
    ByteChain output;
    for (const StreamExtent& extent : extents) {
      if (extent.data.empty()) encoder_.append_extent(output, extent);
      std::uint64_t position = 0;
      for (const block::Extent& run : block::split_zero_runs(extent.offset, extent.data.view())) {
        const Bytes data = run.is_allocated ? extent.data.slice(position, run.length) : Bytes();
        if (run.is_allocated || base_) encoder_.append_extent(output, {extent.offset + position, run.length, data});
        position += run.length;
      }
    }
    return write_fully(descriptor_, output);
  }

  block::DiskClient& disk_;
  const std::optional<snapshot::SnapshotInfo> base_;
  const int descriptor_;
  StreamEncoder encoder_;
  std::deque<PendingExtent> pending_;
  std::uint64_t pending_bytes_ = 0;
  std::optional<Status> mapping_result_;
  Signal changed_;
  TaskScope scope_;
};

}  // namespace

Task<Status> export_snapshot(Client& client, snapshot::SnapshotPath path, std::string base_name, int descriptor,
                             StreamObserver observer) {
  FHV_TRY_VALUE(co_return, disk,
                co_await block::DiskClient::open_disk(client, format_snapshot_path(path), {}, kAttachTimeout));
  FHV_TRY_VALUE(co_return, root, co_await client.open_volume(path.volume_name));
  const snapshot::SnapshotInfo& exported = *disk->get_snapshot();
  const VolumeProperties& properties = root->get_configuration().properties;
  StreamHeader header{.volume_name = path.volume_name,
                      .snapshot = {exported.name, exported.id.value},
                      .size_bytes = exported.size_bytes,
                      .shard_size = properties.shard_size,
                      .created_unix_ms = exported.created_unix_ms,
                      .tenant = properties.tenant,
                      .iops_limit = properties.iops_limit,
                      .bandwidth_limit = properties.bandwidth_limit};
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
  const Status status = co_await Exporter(*disk, std::move(base), descriptor).write_stream(header, observer);
  co_await hold.release();
  if (base_hold) co_await base_hold->release();
  co_return status;
}

}  // namespace fhv::backup
