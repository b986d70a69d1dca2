#pragma once

// Commands whose keys can belong to several ranges. `bucket` must outlive each task.

#include "gateway/s3/bucket_handle.h"

namespace fhv::s3 {

// Yields a page of command.max_count entries, or the last one.
Task<S3Result<bucket::ListReply>> list_entries(BucketHandle& bucket, bucket::ListEntries command);

// Sets `has_deleted` once a part of `command` has taken effect. Sorted keys need the fewest commands.
Task<S3Status> delete_keys(BucketHandle& bucket, bucket::DeleteObjects command, bool& has_deleted);

}  // namespace fhv::s3
