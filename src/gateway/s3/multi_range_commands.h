#pragma once

// Commands whose keys can belong to several ranges. `bucket` must outlive each task.

#include "gateway/s3/bucket_handle.h"

namespace fhv::s3 {

// Yields a page of command.max_count entries, or the last one.
Task<S3Result<bucket::ListReply>> list_entries(BucketHandle& bucket, bucket::ListEntries command);

// Precedes a request's mutations of `keys`. A connection needs a base in each range that it writes to, and has few
// probes for their proofs (R11). This offers all of them, and yields true if they are several, for which the caller
// then obtains one proof.
Task<S3Result<bool>> offer_range_bases(BucketHandle& bucket, CallerConnection& connection,
                                       std::vector<std::string> keys);

using DeletionResult = S3Result<bucket::DeleteObjects::Result>;

// Sets `has_deleted` once a part of `command` has taken effect. It can have any number of keys, and the ranges run
// their parts concurrently. A key whose delete marker would exceed a quota has that error as its result.
// Precondition: the keys are sorted, and each has an element in command.versions.
Task<S3Result<std::vector<DeletionResult>>> delete_keys(BucketHandle& bucket, bucket::DeleteObjects command,
                                                        bool& has_deleted);

}  // namespace fhv::s3
