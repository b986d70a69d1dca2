#include "io/peer_watch.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"
#include "io/stream.h"

namespace fhv {
namespace {

Task<> write_continuously(Stream& stream) {
  const Bytes chunk = Bytes::allocate_zeroed(kMiB);
  while (co_await stream.write_all({chunk})) {
  }
}

Task<> read_after_delay(Stream& stream) {
  co_await sleep_for(500ms);
  std::vector<char> buffer(32 * kKiB);
  while (co_await stream.read_some(buffer)) co_await sleep_for(100us);
}

Task<int> count_confirmations(int attempt_count) {
  const std::unique_ptr<Listener> listener = open_listener("127.0.0.1:0").value();
  const std::unique_ptr<Stream> client = (co_await connect_stream(listener->get_address())).value();
  const std::unique_ptr<Stream> server = co_await listener->accept_stream();
  PeerWatch& watch = *server->watch_peer();
  TaskScope tasks;
  tasks.spawn(write_continuously(*client));
  tasks.spawn(read_after_delay(*server));
  int count = 0;
  for (; count < attempt_count; ++count) {
    co_await sleep_for(1ms);
    if (!co_await watch.confirm_open()) break;
  }
  co_return count;
}

TEST(PeerWatch, FullReadAheadIsNoClose) {
  EventLoop loop;
  EXPECT_EQ(loop.run(count_confirmations(16)), 16);
}

}  // namespace
}  // namespace fhv
