// Decodes the input as the request, reply or record type that its first byte selects.

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "ownership/record.h"
#include "protocol/admin_messages.h"
#include "protocol/claim_messages.h"
#include "protocol/client_messages.h"
#include "protocol/echo_messages.h"
#include "protocol/hint_messages.h"
#include "protocol/identity_messages.h"
#include "protocol/io_sample_messages.h"
#include "protocol/keeper_messages.h"
#include "protocol/lease_messages.h"
#include "protocol/limit_messages.h"
#include "protocol/name_index_messages.h"
#include "protocol/peer_messages.h"
#include "protocol/poll_messages.h"
#include "rpc/credential.h"

namespace fhv {
namespace {

// Whatever decodes must encode to something that decodes to the same value.
template <typename T>
void check_round_trip(const Bytes& input) {
  const Result<T> value = decode<T>(input);
  if (!value) return;
  const Bytes encoded = encode(*value);
  const Result<T> copy = decode<T>(encoded.view());
  FHV_CHECK(copy && encode(*copy) == encoded);
}

template <typename... Requests>
constexpr auto list_checks() {
  constexpr std::size_t kRetiredMethodCount = 1;
  static_assert(sizeof...(Requests) + kRetiredMethodCount == std::to_underlying(std::max({Requests::kMethod...})),
                "a method has no check");
  return std::array{check_round_trip<Record>, check_round_trip<Error>, check_round_trip<Grant>,
                    check_round_trip<Requests>..., check_round_trip<typename Requests::Reply>...};
}

constexpr auto kChecks =
    list_checks<IoRequest, LocateRequest, RelayIoRequest, RelayLocateRequest, ReportUnresponsiveRequest, GetNodeRequest,
                SetIntentRequest, ScanRequest, FindNamesRequest, ClaimRequest, ResolveClaimsRequest, SeedRequest,
                VerbRequest, VerifyRequest, InformRequest, GetMetricsRequest, GetFileDigestsRequest, ProbeRequest,
                ExchangeRequest, StartGenerationRequest, ReplicateRequest, ConfirmRequest, SubscribeRequest,
                ForwardRequest, SplitChangesRequest, PullChangesRequest, DigestRequest, FetchFragmentRequest,
                GetWindowRequest, ConfirmRecordsRequest, ReportCommitRequest, CompareIndexRequest, ReleaseCopyRequest,
                RenewOpenLeaseRequest, CheckOpenLeasesRequest, SampleIoRequest, ChargeLimitsRequest, RenewClaimsRequest,
                PullClaimRequest, WriteClaimRequest, QueryNamesRequest, RebuildNamesRequest, ExchangeIdentitiesRequest,
                RelayRecordRequest, PollVolumesRequest, UpdateLeasesRequest, WatchLeasesRequest, PublishHintsRequest,
                QueryHintsRequest, KeepPositionRequest, AnnounceKeeperRequest, CountEchoesRequest>();

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  // Every type is an aggregate, so its length prefix is supplied instead of searched for.
  const std::uint32_t length = size - 1;
  const std::string input = std::string(fhv::view_as_bytes(length)).append(data + 1, data + size);
  fhv::kChecks.at(data[0] % fhv::kChecks.size())(fhv::Bytes::copy_from(input));
  return 0;
}
