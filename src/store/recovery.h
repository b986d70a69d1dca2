#pragma once

#include "store/catalog.h"
#include "store/directory.h"

namespace fhv::store {

struct DamagedRange {
  VolumeId volume;
  ExtentRange range;
};

// A mutation that was cut from a tail, in the form of a log record.
struct CutMutation {
  Mutation mutation;
  SegmentUsage::Pin data;
};
using DamagedTails = std::map<VolumeId, std::vector<CutMutation>>;

// Where the streams continue. They never continue in an old segment, where intact frames may follow a torn one.
struct RecoveryResult {
  std::uint64_t checkpoint_number = 0;
  SegmentId log_segment = 0;
  std::shared_ptr<File> log_file;
  SegmentId bulk_segment = 0;
  std::vector<DamagedRange> damaged_ranges;  // What the mutations with damaged extent data have written.
  DamagedTails damaged_tails;
  Position recovered_end = 0;  // Of the last record of the earlier log.
};

// Commits the buffered changes of `index`. Blocks.
Status commit_tables(Database& database, ContentIndex& index);

// Creates an index that holds the checkpoint of an empty store.
Status format_index(const std::filesystem::path& path);

// Loads the checkpoint, replays the log, and commits the result. Blocks.
Result<RecoveryResult> recover_store(const Directory& directory, Database& database, ContentIndex& index,
                                     Catalog& catalog);

}  // namespace fhv::store
