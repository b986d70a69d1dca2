#pragma once

#include "gateway/nbd/wire.h"
#include "io/reply_prefix.h"
#include "io/stream.h"

namespace fhv::nbd {

Bytes format_simple_reply(std::uint64_t cookie, ErrorValue value);

// Formats and sends the replies of the transmission phase, each as a whole, except for the bytes that probes have sent
// in advance.
class ReplyWriter {
 public:
  ReplyWriter(Stream& stream, bool uses_structured_replies);

  void send_success(std::uint64_t cookie);
  void send_error(std::uint64_t cookie, ErrorValue value, std::string_view message);
  void send_data(std::uint64_t cookie, std::uint64_t offset, Bytes data);
  // `payloads` has one element for each metadata context. Only a read-only export, which sends no probes, has several.
  void send_block_status(std::uint64_t cookie, const std::vector<std::string>& payloads);
  // A ProbeSender. Precondition: a request is unanswered.
  bool send_probe(ProbeKind kind);

  // As in BatchWriter.
  Task<> wait_for_backlog(std::size_t byte_count) { return writer_.wait_for_backlog(byte_count); }
  std::size_t get_backlog_size() const { return writer_.get_backlog_size(); }

 private:
  void send_reply(ByteChain reply);

  const bool uses_structured_replies_;
  ReplyPrefix prefix_;
  BatchWriter writer_;
};

}  // namespace fhv::nbd
