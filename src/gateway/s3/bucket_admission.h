#pragma once

// Limits the creations and deletions of buckets, each of which involves every node and leaves records on some.

#include "gateway/s3/gateway.h"

namespace fhv::s3 {

// Waits until no other request of the owner of `key` in this process changes the bucket `name`, and few change others.
// The result holds that position until it is destroyed. Fails with SlowDown after a timeout.
Task<S3Result<std::shared_ptr<void>>> lock_bucket_name(AccessKey key, std::string name);

// Succeeds if the tenant of `key` may create another bucket now.
Task<S3Status> admit_creation(Gateway& gateway, AccessKey key);

}  // namespace fhv::s3
