#include "store/extent_reader.h"

#include "base/try.h"
#include "store/cached_reads.h"
#include "store/change_scan.h"
#include "store/snapshots.h"

namespace fhv::store {
namespace {

// About 3 ms of the event loop. The largest read of 4 KiB extents is one step.
constexpr std::size_t kMaxStepExtentCount = 16384;

}  // namespace

ExtentRange clamp_range(ExtentRange range) {
  range.offset = std::min(range.offset, kMaxObjectSize);
  range.length = std::min(range.length, kMaxObjectSize - range.offset);
  return range;
}

Task<Result<Bytes>> ExtentReader::read_extent(ContentView view, ExtentRange range) {
  Read read{view, range, Bytes::allocate(range.length), catalog_.get_copy(view.volume).state.applied};
  FHV_TRY_VALUE(co_return, pieces, plan_step(read));
  if (read.planned_size == range.length)
    co_return co_await streams_.read_pieces(std::move(pieces), std::move(read.output));
  if (view.snapshot != kHead) co_return co_await read_in_steps(std::move(read), std::move(pieces));
  const auto entry = stepped_reads_.emplace(view.volume, Future<Done>());
  Result<Bytes> result = co_await read_in_steps(std::move(read), std::move(pieces));
  stepped_reads_.extract(entry).mapped().set_value({});
  co_return result;
}

std::optional<Future<Done>> ExtentReader::find_stepped_read(VolumeId volume) const {
  const auto entry = stepped_reads_.find(volume);
  return entry == stepped_reads_.end() ? std::nullopt : std::optional(entry->second);
}

Status ExtentReader::visit_step(ContentView view, ExtentRange& range, const auto& visit) {
  const Copy& copy = catalog_.get_copy(view.volume);
  FHV_TRY(return, check_snapshot(copy.state, view.snapshot));
  const ExtentList extents = loader_.run_read([&] {
    return copy.layers.find_visible_extents(index_.get_extent_index(), copy.content.id, view.snapshot, range,
                                            kMaxStepExtentCount);
  });
  FHV_TRY(return, index_.take_status());
  ExtentOverlay overlay = copy.punches.select_range(range, view.snapshot);
  if (std::ranges::all_of(extents, [&](const Extent& stored) { return overlay.visit_through(stored, visit); }))
    overlay.visit_hole(kMaxObjectSize, visit);
  return {};
}

Result<std::vector<RemoteExtent>> ExtentReader::list_remote_extents(ContentView view, ExtentRange range) {
  std::vector<RemoteExtent> extents;
  for (range = clamp_range(range); range.length > 0;) {
    ExtentRange step = range;
    FHV_TRY(return, visit_step(view, step, [&](const Extent& extent) {
                    if (extent.is_remote()) append_remote_extent(extents, extent.get_remote_extent());
                    return true;
                  }));
    range = {range.object, range.offset + step.length, range.length - step.length};
  }
  return extents;
}

Result<std::vector<ReadPiece>> ExtentReader::plan_step(Read& read) {
  const ExtentRange remainder =
      clamp_range({read.range.object, read.range.offset + read.planned_size, read.range.length - read.planned_size});
  ExtentRange step = remainder;
  char* const output = read.output.mutable_data();
  std::vector<ReadPiece> pieces;
  std::uint64_t filled_size = read.planned_size;
  Status status;
  const auto add_piece = [&](const Extent& extent) {
    // The caller of a stepped read of a snapshot has not seen this extent as remote.
    if (read.planned_size > 0 && extent.offload_stamp > read.start_sequence) {
      status = make_error(ErrorCode::busy, "data was offloaded during a read of {} bytes", read.range.length);
      return false;
    }
    if (extent.is_remote() && read.view.skips_remote_extents) return true;
    if (!extent.has_data()) {
      status = extent.is_remote() ? make_remote_read_error(extent.range) : make_lost_extent_error(extent.range);
      return false;
    }
    const std::uint64_t offset = extent.range.offset - read.range.offset;
    std::fill(output + filled_size, output + offset, 0);
    filled_size = offset + extent.range.length;
    pieces.push_back({{extent.position, extent.range.length}, offset});
    return true;
  };
  FHV_TRY(return, visit_step(read.view, step, add_piece));
  FHV_TRY(return, status);
  read.planned_size = step.length == remainder.length ? read.range.length : read.planned_size + step.length;
  std::fill(output + filled_size, output + read.planned_size, 0);
  return pieces;
}

Task<Result<Bytes>> ExtentReader::read_in_steps(Read read, std::vector<ReadPiece> pieces) {
  const auto get_version = [&] {
    const Copy& copy = catalog_.get_copy(read.view.volume);
    return std::pair(copy.content.id, std::min(copy.state.applied, read.view.snapshot));
  };
  const auto plan_next_step = [&, version = get_version()]() -> Result<std::vector<ReadPiece>> {
    if (get_version() == version) return plan_step(read);
    return make_error(ErrorCode::busy, "the copy changed during a read of {} bytes", read.range.length);
  };
  while (true) {
    Result<Bytes> result = co_await streams_.read_pieces(std::move(pieces), read.output);
    if (!result || read.planned_size == read.range.length) co_return result;
    co_await sleep_for(0s);
    FHV_TRY_VALUE(co_return, next_pieces, co_await run_cached_read(store_, plan_next_step));
    pieces = std::move(next_pieces);
  }
}

}  // namespace fhv::store
