#pragma once

// The documents about S3 keys that the command line and the HTTP API share.

#include "gateway/s3/access_key.h"
#include "orchestrator/json.h"
#include "rpc/cluster_secret.h"

namespace fhv {

// {"access_key", "secret_key"}.
Json format_new_key(const s3::AccessKey& key, const ClusterSecret& cluster_secret);
// {"keys"}, without their secrets.
Json format_keys(const std::vector<bucket::KeyEntry>& entries);

}  // namespace fhv
