#pragma once

#include "volume/transaction.h"

namespace fhv::bucket {

// Fails with `busy` if the bucket has objects or uploads that an access key reaches. An S3 client opens nothing, so
// its key is the only record of it.
Status check_no_accessible_objects(Transaction& transaction);

}  // namespace fhv::bucket
