#pragma once

#include "gateway/fuse/request.h"

namespace fhv::file {

// Receives the owner's recalls and updates and answers them, until it is cancelled.
Task<> run_notice_polls(MountState& mount);

}  // namespace fhv::file
