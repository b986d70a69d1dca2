#pragma once

#include "client/client.h"
#include "volume/snapshot/commands.h"

namespace fhv::backup {

// Reads `range` of a file as of `cut`, wherever its bytes are stored. Fails unless the file has all of it.
Task<Result<Bytes>> read_file_range(std::shared_ptr<VolumeClient> root, snapshot::CutNumber cut, ExtentRange range);

// Yields true if the tree has the same content at both cuts, apart from change times.
Task<Result<bool>> compare_tree(std::shared_ptr<VolumeClient> root, snapshot::CutNumber earlier_cut,
                                snapshot::CutNumber later_cut);

}  // namespace fhv::backup
