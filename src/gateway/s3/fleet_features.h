#pragma once

#include "gateway/s3/gateway.h"

namespace fhv::s3 {

// Succeeds once no node or gateway of release 0.4 can meet a bucket's settings, or an object's tags, ACL or lock. Until
// then it fails with NotImplemented, as that release does.
Task<S3Status> enable_fleet_features(Gateway& gateway);

}  // namespace fhv::s3
