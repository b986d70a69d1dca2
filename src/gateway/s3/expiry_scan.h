#pragma once

#include "client/bucket_reclaimer.h"
#include "rpc/transport.h"

namespace fhv::s3 {

// Finds the buckets in which a stopped gateway has left data to free, and passes them to `reclaimer`. It scans a minute
// after its start and then hourly, until it is cancelled.
Task<> run_expiry_scans(Transport& transport, Client& client, bucket::Reclaimer& reclaimer);

}  // namespace fhv::s3
