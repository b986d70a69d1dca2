#pragma once

// A client's long polls of one node, for all of its stalled volumes at once.

#include "protocol/client_messages.h"

namespace fhv {

inline constexpr std::size_t kMaxPollBatchSize = 1024;

// A LocateRequest by id.
struct VolumePoll {
  VolumeId volume;
  Generation generation = 0;
  std::uint32_t wait_ms = 0;
  HistoryPosition observed;
  PositionMac observed_mac;
  std::optional<Target> report;  // If set, a ReportUnresponsiveRequest with this target precedes the poll.
};

inline LocateRequest make_locate_request(const VolumePoll& poll) {
  return {.volume = poll.volume,
          .generation = poll.generation,
          .wait_ms = poll.wait_ms,
          .observed = poll.observed,
          .observed_mac = poll.observed_mac};
}

struct PollAnswer {
  std::uint32_t index = 0;             // Into PollVolumesRequest::polls.
  std::optional<VolumeStatus> status;  // Absent if the node has no record that the credential covers.
};

struct PollVolumesReply {
  std::vector<PollAnswer> answers;
  std::uint32_t waited_ms = 0;  // The rest of the call's duration shows congestion.
  std::string padding;
};

// Answered once any poll has ended. The others are dropped, and the client repeats them.
struct PollVolumesRequest {
  static constexpr Method kMethod = Method::poll_volumes;
  using Reply = PollVolumesReply;
  std::vector<VolumePoll> polls;
  std::string padding;  // Returned in the reply. A request without polls is answered at once.
};

}  // namespace fhv
