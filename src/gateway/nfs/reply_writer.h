#pragma once

#include "io/reply_prefix.h"
#include "io/stream.h"

namespace fhv::file {

inline constexpr std::uint32_t kLastFragmentBit = 1U << 31;  // Of a record mark.

// Sends RPC replies with their record marks, and the probes of a LivenessProof.
//
// Only the first two bytes of the next record mark serve as probes, since each reply stays one fragment.
class ReplyWriter {
 public:
  explicit ReplyWriter(Stream& stream) : stream_(stream), writer_(stream) {}

  // `reply` starts with its transaction id.
  void send_reply(ByteChain reply);
  // A ProbeSender. If it has no byte left and no reply follows, it closes the connection, for the client to resend.
  bool send_probe(ProbeKind kind);
  std::size_t get_backlog_size() const { return writer_.get_backlog_size(); }

 private:
  void send_record(ByteChain record);

  Stream& stream_;
  BatchWriter writer_;
  ReplyPrefix prefix_{{"\x80\0", 2}};
  bool has_replied_ = false;
  Instant last_probe_time_;
};

}  // namespace fhv::file
