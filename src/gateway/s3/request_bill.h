#pragma once

#include "client/bucket_client.h"

namespace fhv::s3 {

// Marks the commands of one S3 request, so that the owners count the request once, and its content only when it is
// published. The commands can be concurrent.
class RequestBill {
 public:
  bool is_request_counted = false;

  // Completes `billing` for one attempt of `operation`. Call record_result afterwards.
  template <typename Operation>
  bucket::Billing mark_command(const Operation& operation, bucket::Billing billing) {
    using namespace bucket;
    if constexpr (std::is_same_v<Operation, GetObject>) billing.omits_request |= operation.is_access_check;
    if (kCountsAsRequest<Operation> && !billing.omits_request)
      billing.omits_request = std::exchange(is_request_counted, true);
    // StageBlob has no content. Its result shows whether the owner of the key will count `staged_bytes`.
    if (std::is_same_v<Operation, StageBlob>) billing.omits_bytes = true;
    if (kIsOneOf<Operation, WriteChunk, WriteShardChunk>) billing.omits_bytes = is_staging_counted_;
    if (kIsOneOf<Operation, PutObject, PutPart>) billing.staged_bytes = staged_bytes_;
    return billing;
  }

  template <typename Operation>
  void record_result(const bucket::Billing& billing, std::size_t data_size,
                     const Result<bucket::ClientResult<typename Operation::Reply>>& result) {
    using namespace bucket;
    if (!result || !is_billed_outcome(result->outcome)) {
      if (kCountsAsRequest<Operation> && !billing.omits_request) is_request_counted = false;
      return;
    }
    if constexpr (std::is_same_v<Operation, WriteChunk>) {
      if (result->reply.redirect) return;
    }
    if (std::is_same_v<Operation, StageBlob>) {
      staged_bytes_ = 0;
      is_staging_counted_ = result->has_omitted_bytes;
    }
    if (result->has_omitted_bytes) staged_bytes_ += data_size;
  }

 private:
  std::uint64_t staged_bytes_ = 0;
  bool is_staging_counted_ = false;  // An owner of release 0.5 ignores Billing.
};

}  // namespace fhv::s3
