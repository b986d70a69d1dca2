#pragma once

#include "base/metrics.h"
#include "gateway/fuse/cached_inode.h"

namespace fhv::file {

struct MountState;

// The mount's lookup grant, which it holds while it opens many files for reading. It gives each file that the mount
// looks up Capability::attributes, so that an open needs no durable write. It lasts briefly, and each file that is then
// still open gets a grant of its own first.
class LookupGrant {
 public:
  // Returns 0 unless the grant covers a lookup that starts now.
  GrantId get_id() const { return id_; }
  // Call it for the attributes of a lookup that started under `grant`, provided that no update of `file` was dropped.
  void record_lookup(CachedInode& file, GrantId grant) const;
  // Call it for each read-only open, while `file` counts as opening. Returns false if the file needs its own grant.
  bool cover_open(const InodePointer& file);
  // Call it when the mount's grants are lost.
  void discard() { id_ = 0; }

  // Acquires and releases the grant, until it is cancelled.
  Task<> run_acquisitions(MountState& mount);

 private:
  Task<> wait_for_frequent_opens();
  Task<> acquire_file_grants(MountState& mount);

  GrantId id_ = 0;
  std::vector<InodePointer> covered_files_;
  std::size_t open_count_ = 0;  // In the current period.
  Signal opened_;
  Metric& covered_count_ = get_metric(MetricType::counter, "fhv_mount_covered_opens_total",
                                      "Opens that stored no capability, since a lookup grant covered the file.");
};

}  // namespace fhv::file
