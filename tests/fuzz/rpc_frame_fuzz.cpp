// Parses the input as a server's hello and as a sequence of frames.

#include "base/log.h"
#include "fuzz/input_stream.h"
#include "io/event_loop.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxBodySize = kMiB;

// Frames must serialize back to the bytes that they were read from, and no input may authenticate.
Task<> check_frames(Stream& stream, std::string_view input, const Credential& credential) {
  BufferedReader reader(stream);
  while (const Result<Frame> frame = co_await read_frame(reader, kMaxBodySize)) {
    const Bytes serialized = Bytes::concatenate(make_frame(frame->header, {frame->body}));
    FHV_CHECK(input.starts_with(serialized.view()));
    input.remove_prefix(serialized.size());
    FHV_CHECK(!verify_authentication({}, credential, frame->body));
  }
}

}  // namespace
}  // namespace fhv

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static fhv::EventLoop loop;
  static const fhv::Credential credential{.key = fhv::draw_secret(), .root_keys = {fhv::draw_secret()}};
  if (size == 0) return 0;
  fhv::InputStream hello_stream(data, size);
  FHV_CHECK(!loop.run(start_client_session(hello_stream, credential, false)));
  fhv::InputStream frame_stream(data, size);
  loop.run(fhv::check_frames(frame_stream, {reinterpret_cast<const char*>(data) + 1, size - 1}, credential));
  return 0;
}
