#pragma once

#include "store/index_loader.h"
#include "store/streams.h"

namespace fhv::store {

// Implements Store::read_extent, Store::find_stepped_read and Store::list_remote_extents.
class ExtentReader {
 public:
  ExtentReader(Store& store, Catalog& catalog, ContentIndex& index, IndexLoader& loader, Streams& streams)
      : store_(store), catalog_(catalog), index_(index), loader_(loader), streams_(streams) {}

  // The first step is planned when the task starts.
  Task<Result<Bytes>> read_extent(ContentView view, ExtentRange range);
  std::optional<Future<Done>> find_stepped_read(VolumeId volume) const;
  Result<std::vector<RemoteExtent>> list_remote_extents(ContentView view, ExtentRange range);

 private:
  struct Read {
    ContentView view;
    ExtentRange range;
    Bytes output;
    Sequence start_sequence = 0;  // The applied one at its first step.
    std::uint64_t planned_size = 0;
  };

  // Shortens `range` to one step, and calls `visit` with each allocated extent there until it returns false.
  Status visit_step(ContentView view, ExtentRange& range, const auto& visit);
  // Advances read.planned_size, zeroes the holes up to there, and returns where the data between them is stored.
  Result<std::vector<ReadPiece>> plan_step(Read& read);
  // `pieces` are those of the first step.
  Task<Result<Bytes>> read_in_steps(Read read, std::vector<ReadPiece> pieces);

  Store& store_;
  Catalog& catalog_;
  ContentIndex& index_;
  IndexLoader& loader_;
  Streams& streams_;
  std::multimap<VolumeId, Future<Done>> stepped_reads_;
};

// Returns the part of `range` below kMaxObjectSize.
ExtentRange clamp_range(ExtentRange range);

}  // namespace fhv::store
