#pragma once

#include "gateway/s3/gateway.h"

namespace fhv::s3 {

// Finds the buckets in which a stopped gateway has left data to free, or whose lifecycle rules are due, and starts that
// work. It scans a minute after its start and then hourly, until it is cancelled. In a large fleet it skips a
// scan if another gateway has just made one.
Task<> run_expiry_scans(Gateway& gateway);

}  // namespace fhv::s3
