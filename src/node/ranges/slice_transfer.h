#pragma once

#include "client/bucket_client.h"

namespace fhv::bucket {

using SliceObserver = std::function<void(std::string_view step)>;

struct SliceResult {
  bool is_accepted = false;
  RangeStatus donor;
  std::uint64_t recipient_fill_percent = 0;
};

// Sends the outgoing slice in `state` from `donor` to `recipient`, and applies the verdict (R31). Without
// `sends_pages`, it only obtains the verdict, for a slice whose transfer was interrupted. After a failure the slice is
// still outgoing.
Task<Result<SliceResult>> transfer_slice(VolumeClient& donor, VolumeClient& recipient, RangeState state,
                                         bool sends_pages, const SliceObserver& observe_step);

}  // namespace fhv::bucket
