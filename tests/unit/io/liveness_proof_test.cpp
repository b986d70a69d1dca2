#include "io/liveness_proof.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "io/event_loop.h"
#include "io/future.h"
#include "io/reply_prefix.h"
#include "io/stream.h"

namespace fhv {
namespace {

struct ConnectedPair {
  std::unique_ptr<Stream> client;
  std::unique_ptr<Stream> server;
};

Task<ConnectedPair> connect_pair() {
  const std::unique_ptr<Listener> listener = open_listener("127.0.0.1:0").value();
  ConnectedPair pair;
  pair.client = (co_await connect_stream(listener->get_address())).value();
  pair.server = co_await listener->accept_stream();
  co_return pair;
}

ProbeSender make_sender(BatchWriter& writer) {
  return [&writer](ProbeKind) {
    writer.enqueue({Bytes::copy_from("x")});
    return true;
  };
}

Task<Done> check_closed_socket() {
  ConnectedPair pair = co_await connect_pair();
  PeerWatch& watch = *pair.server->watch_peer();
  BatchWriter writer(*pair.server);
  pair.client.reset();
  writer.enqueue({Bytes::copy_from("x")});
  co_await sleep_for(100ms);  // Above the delay of an acknowledgement.
  EXPECT_EQ(watch.get_written_size(), 1);
  EXPECT_EQ(watch.get_acknowledged_size(), 0);
  LivenessProof proof(watch, make_sender(writer));
  LivenessProof::ProbeLock lock;
  const bool is_open = co_await proof.await_proof(lock);
  EXPECT_FALSE(is_open);
  co_return Done{};
}

Task<Done> check_probe_lock() {
  const ConnectedPair pair = co_await connect_pair();
  PeerWatch& watch = *pair.server->watch_peer();
  BatchWriter writer(*pair.server);
  LivenessProof proof(watch, make_sender(writer));
  LivenessProof::ProbeLock first_lock, second_lock;
  const bool is_open = co_await proof.await_proof(first_lock);
  EXPECT_TRUE(is_open);
  co_await writer.wait_for_backlog(0);

  TaskScope scope;
  const Future<bool> second_proof = start_task(scope, proof.await_proof(second_lock));
  const bool ends_early = co_await second_proof.wait_for(100ms);
  EXPECT_FALSE(ends_early);  // The bytes that were written before its call prove nothing.
  first_lock.reset();
  const bool is_still_open = co_await second_proof;
  EXPECT_TRUE(is_still_open);
  co_return Done{};
}

TEST(LivenessProof, ClosedSocketAcknowledgesNothing) { EventLoop().run(check_closed_socket()); }

TEST(LivenessProof, OnlyTheHolderOfTheLockSendsProbes) { EventLoop().run(check_probe_lock()); }

TEST(ReplyPrefix, KeepsItsLastBytesForRequiredProbesUntilAReply) {
  ReplyPrefix prefix("abc");
  EXPECT_EQ(prefix.take_byte(ProbeKind::acceleration).value().view(), "a");
  EXPECT_FALSE(prefix.take_byte(ProbeKind::acceleration));
  EXPECT_EQ(prefix.take_byte(ProbeKind::required).value().view(), "b");
  EXPECT_EQ(prefix.take_byte(ProbeKind::required).value().view(), "c");
  EXPECT_FALSE(prefix.take_byte(ProbeKind::required));
  EXPECT_EQ(prefix.remove_sent_bytes(Bytes::copy_from("abcd")).view(), "d");
  EXPECT_EQ(prefix.take_byte(ProbeKind::required).value().view(), "a");
}

}  // namespace
}  // namespace fhv
