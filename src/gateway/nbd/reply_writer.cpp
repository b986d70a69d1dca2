#include "gateway/nbd/reply_writer.h"

#include "base/metrics.h"

namespace fhv::nbd {
namespace {

// The magic, followed by the flags of a reply's only chunk, or by the upper three bytes of an ErrorValue.
std::string format_prefix(bool is_structured) {
  return is_structured ? pack_fields(kStructuredReplyMagic, kChunkDone)
                       : pack_fields(kSimpleReplyMagic, std::uint16_t{0}, std::uint8_t{0});
}

// By default the chunk ends its reply. The caller sends `data_size` more bytes after it.
Bytes format_chunk(std::uint64_t cookie, ChunkType type, std::string_view fields, std::size_t data_size = 0,
                   std::uint16_t flags = kChunkDone) {
  const auto length = static_cast<std::uint32_t>(fields.size() + data_size);
  return Bytes::copy_from(pack_fields(kStructuredReplyMagic, flags, type, cookie, length, fields));
}

}  // namespace

Bytes format_simple_reply(std::uint64_t cookie, ErrorValue value) {
  return Bytes::copy_from(pack_fields(kSimpleReplyMagic, value, cookie));
}

ReplyWriter::ReplyWriter(Stream& stream, bool uses_structured_replies)
    : uses_structured_replies_(uses_structured_replies),
      prefix_(format_prefix(uses_structured_replies)),
      writer_(stream) {}

void ReplyWriter::send_success(std::uint64_t cookie) {
  const bool has_started_chunk = uses_structured_replies_ && prefix_.has_sent_bytes();
  send_reply(
      {has_started_chunk ? format_chunk(cookie, ChunkType::none, {}) : format_simple_reply(cookie, ErrorValue::none)});
}

void ReplyWriter::send_error(std::uint64_t cookie, ErrorValue value, std::string_view message) {
  if (!uses_structured_replies_) return send_reply({format_simple_reply(cookie, value)});
  message = message.substr(0, kMaxStringLength);
  const auto length = static_cast<std::uint16_t>(message.size());
  send_reply({format_chunk(cookie, ChunkType::error, pack_fields(value, length, message))});
}

void ReplyWriter::send_data(std::uint64_t cookie, std::uint64_t offset, Bytes data) {
  Bytes header = uses_structured_replies_
                     ? format_chunk(cookie, ChunkType::offset_data, pack_fields(offset), data.size())
                     : format_simple_reply(cookie, ErrorValue::none);
  send_reply({std::move(header), std::move(data)});
}

void ReplyWriter::send_block_status(std::uint64_t cookie, const std::vector<std::string>& payloads) {
  ByteChain chunks;
  for (const std::string& payload : payloads) {
    const bool is_last = &payload == &payloads.back();
    chunks.push_back(format_chunk(cookie, ChunkType::block_status, payload, 0, is_last ? kChunkDone : 0));
  }
  send_reply(std::move(chunks));
}

bool ReplyWriter::send_probe(ProbeKind kind) {
  static Metric& byte_count = get_metric(MetricType::counter, "fhv_nbd_probe_bytes_total",
                                         "Bytes of replies that were sent early, to prove that a connection is open.");
  if (writer_.get_backlog_size() > 0) return true;
  std::optional<Bytes> byte = prefix_.take_byte(kind);
  if (!byte) return false;
  ++byte_count;
  writer_.enqueue({std::move(*byte)});
  return true;
}

void ReplyWriter::send_reply(ByteChain reply) {
  reply.front() = prefix_.remove_sent_bytes(std::move(reply.front()));
  writer_.enqueue(std::move(reply));
}

}  // namespace fhv::nbd
