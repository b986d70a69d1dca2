#pragma once

#include "store/catalog.h"
#include "store/worker.h"

namespace fhv::store {

// Scans long runs of keys on low-priority threads. The event loop only takes an image of the key table, which costs a
// bounded copy of its latest changes. See journal/decisions/key-transfer.md.
class KeyScanner {
 public:
  KeyScanner(const Database& database, const Layout& layout, ContentIndex& index, const Catalog& catalog,
             Worker& worker)
      : database_(database), layout_(layout), index_(index), catalog_(catalog), worker_(worker) {}

  // These implement the methods of Store with the same names.
  std::optional<Future<Result<ChangeBatch>>> start_key_listing(VolumeId volume, const ChangeRange& range,
                                                               std::size_t max_bytes);
  std::optional<Future<Result<std::vector<ChangeChunk>>>> start_key_split(VolumeId volume, const ChangeRange& range,
                                                                          std::size_t chunk_bytes,
                                                                          std::size_t max_count);

 private:
  // The keys of one copy at one instant. `range` has no extents, and the image shows all of it.
  struct CopyImage {
    Table::Image table;
    ContentSummary content;
    Layers layers;
    ChangeRange range;
  };

  // True also if the answer would need the disk.
  bool has_many_keys(CopyId copy, const ChangeRange& range);
  // Returns nullopt if the event loop should scan `range` itself.
  std::optional<CopyImage> take_image(VolumeId volume, const ChangeRange& range);
  // Yields what `scan` returns on a worker for an index that shows `image`.
  template <typename T>
  Task<Result<T>> run_scan(CopyImage image, std::function<Result<T>(ContentIndex&, const CopyImage&)> scan);

  const Database& database_;
  const Layout& layout_;
  ContentIndex& index_;
  const Catalog& catalog_;
  Worker& worker_;
  std::size_t running_count_ = 0;
  Signal scan_ended_;
  TaskScope scope_;
};

}  // namespace fhv::store
