#include "gateway/nfs/reply_writer.h"

#include "base/metrics.h"
#include "gateway/nfs/xdr.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxPrefixedSize = 0xffff;
constexpr Duration kReplyTimeout = 1s;

// A client ignores a reply whose transaction id it does not await. This id is 2^31 calls away from that of `reply`, in
// either byte order.
Bytes make_unawaited_reply(const ByteChain& reply) {
  std::string record(reply.front().view().substr(0, sizeof(std::uint32_t)));
  record.front() ^= '\x80';
  record.back() ^= '\x80';
  append_words(record, {REPLY, MSG_ACCEPTED, AUTH_NONE, 0, SUCCESS});
  return Bytes::copy_from(record);
}

}  // namespace

void ReplyWriter::send_reply(ByteChain reply) {
  if (prefix_.has_sent_bytes() && get_total_size(reply) > kMaxPrefixedSize) send_record({make_unawaited_reply(reply)});
  send_record(std::move(reply));
  has_replied_ = true;
}

void ReplyWriter::send_record(ByteChain record) {
  std::string mark;
  append_words(mark, {static_cast<unsigned>(get_total_size(record)) | kLastFragmentBit});
  record.insert(record.begin(), prefix_.remove_sent_bytes(Bytes::copy_from(mark)));
  writer_.enqueue(std::move(record));
}

bool ReplyWriter::send_probe(ProbeKind kind) {
  static Metric& byte_count = get_metric(MetricType::counter, "fhv_nfs_probe_bytes_total",
                                         "Bytes of replies that were sent early, to prove that a connection is open.");
  if (writer_.get_backlog_size() > 0) return true;
  // A connection's first mutation can need two proofs. Linux acknowledges a new connection's first segment at once.
  if (kind == ProbeKind::acceleration && !has_replied_) return false;
  std::optional<Bytes> byte = prefix_.take_byte(ProbeKind::required);
  if (!byte) {
    if (kind == ProbeKind::required && get_time() - last_probe_time_ >= kReplyTimeout) stream_.shut_down();
    return false;
  }
  ++byte_count;
  last_probe_time_ = get_time();
  writer_.enqueue({std::move(*byte)});
  return true;
}

}  // namespace fhv::file
