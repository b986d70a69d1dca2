// What the handshake refuses. tls_records_test.cpp runs it against OpenSSL.

#include "rpc/tls_handshake.h"

#include <gtest/gtest.h>

#include "io/event_loop.h"
#include "rpc/hmac.h"
#include "rpc/tls_stream.h"

namespace fhv {
namespace {

using namespace std::string_literals;

constexpr Block256 kSharedKey{1, 2, 3};

// One end of a connection in memory. A read yields the end of the stream if the peer cannot write any more.
class MemoryStream final : public Stream {
 public:
  Task<Result<std::size_t>> read_some(std::span<char> buffer) override {
    is_waiting = true;
    while (input.empty() && !(peer->is_waiting && peer->input.empty()) && !peer->is_closed) co_await changed.wait();
    is_waiting = false;
    const std::size_t count = input.copy(buffer.data(), buffer.size());
    input.erase(0, count);
    co_return count;
  }
  Task<Status> write_all(ByteChain chain) override {
    std::string bytes(Bytes::concatenate(chain).view());
    if (alter_write) alter_write(write_sizes.size(), bytes);
    write_sizes.push_back(bytes.size());
    peer->input += bytes;
    peer->changed.notify_all();
    co_return Status{};
  }
  void shut_down() override {
    is_closed = true;
    peer->changed.notify_all();
  }
  std::string get_peer_host() const override { return {}; }
  int get_descriptor() const override { return -1; }

  MemoryStream* peer = nullptr;
  std::function<void(std::size_t write_index, std::string& bytes)> alter_write;
  std::vector<std::size_t> write_sizes;
  std::string input;
  bool is_waiting = false;
  bool is_closed = false;
  Signal changed;
};

// Yields the error's message, or an empty one.
Task<std::string> run_handshake(MemoryStream& stream, TlsRole role, Block256 key) {
  const auto tls_stream = create_shared_key_tls_stream(stream, role, key);
  const Status status = co_await tls_stream->complete_handshake();
  stream.shut_down();
  co_return status ? "" : status.error().message;
}

struct Connection {
  Connection() {
    client.peer = &server;
    server.peer = &client;
  }

  // Returns the results of the client and of the server.
  std::pair<std::string, std::string> run_handshakes(EventLoop& loop, const Block256& server_key = kSharedKey) {
    TaskScope scope;
    const Future<std::string> client_result = start_task(scope, run_handshake(client, TlsRole::client, kSharedKey));
    const Future<std::string> server_result = start_task(scope, run_handshake(server, TlsRole::server, server_key));
    loop.run(scope.join());
    return {client_result.get_value(), server_result.get_value()};
  }

  MemoryStream client;
  MemoryStream server;
};

std::string make_record(char type, std::string_view content) {
  return std::string{type, 3, 3, static_cast<char>(content.size() >> 8), static_cast<char>(content.size())}.append(
      content);
}

class TlsHandshakeTest : public testing::Test {
 protected:
  std::string run_with_client_hello(const std::function<void(std::string& record)>& alter_record) {
    Connection connection;
    connection.client.alter_write = [&](std::size_t write_index, std::string& bytes) {
      if (write_index == 0) alter_record(bytes);
    };
    return connection.run_handshakes(loop_).second;
  }

  // Answers the client as a server that has the key. `alter_messages` receives those that it encrypts.
  std::string run_with_server_messages(const std::function<void(std::string& messages)>& alter_messages,
                                       std::optional<Block256> public_key = {}) {
    Connection connection;
    TaskScope scope;
    const auto result = start_task(scope, run_handshake(connection.client, TlsRole::client, kSharedKey));
    std::string transcript(4096, '\0');
    transcript.resize(loop_.run(connection.server.read_some(transcript)).value());
    transcript.erase(0, tls::kHeaderSize);
    const X25519Key key;
    const Block256 exchanged = key.derive_secret(tls::parse_client_hello(transcript).value().public_key).value();
    const std::string hello = tls::encode_server_hello(public_key.value_or(key.get_public_key()), {});
    transcript += hello;
    const Block256 early_secret = compute_hmac({}, {view_as_bytes(kSharedKey)});
    const Block256 salt = tls::expand_secret(early_secret, "derived", view_as_bytes(compute_digest("")));
    const Block256 secret = tls::expand_secret(compute_hmac(salt, {view_as_bytes(exchanged)}), "s hs traffic",
                                               view_as_bytes(compute_digest(transcript)));
    std::string messages = tls::encode_message(tls::MessageType::encrypted_extensions, "\0\0"s);
    const Block256 verify_data =
        compute_hmac(tls::expand_secret(secret, "finished"), {view_as_bytes(compute_digest(transcript + messages))});
    messages += tls::encode_message(tls::MessageType::finished, view_as_bytes(verify_data));
    alter_messages(messages);
    std::string record = std::string(tls::kHeaderSize, '\0') + messages + std::string(1 + AesGcm::kTagSize, '\0');
    TlsTrafficKey(secret).seal_record(record.data(), messages.size(), tls::kHandshakeType);
    loop_.run(connection.server.write_all({Bytes::copy_from(make_record(22, hello) + record)})).value();
    connection.server.shut_down();
    loop_.run(scope.join());
    return result.get_value();
  }

  EventLoop loop_;
};

#define EXPECT_CONTAINS(expression, expected_text) \
  EXPECT_PRED2([](const std::string& text, const char* part) { return text.contains(part); }, expression, expected_text)

TEST_F(TlsHandshakeTest, ServerRefusesAnotherKeyBeforeItAnswers) {
  Connection connection;
  const auto [client_error, server_error] = connection.run_handshakes(loop_, {1, 2, 4});
  EXPECT_CONTAINS(server_error, "binder");
  EXPECT_CONTAINS(client_error, "connection closed");
  EXPECT_TRUE(connection.server.write_sizes.empty());
}

// The version of an unencrypted record is the only field that TLS does not authenticate.
TEST_F(TlsHandshakeTest, EveryAlteredOrTruncatedByteFailsIt) {
  Connection unaltered;
  ASSERT_EQ(unaltered.run_handshakes(loop_), std::pair(""s, ""s));
  for (MemoryStream Connection::* const sender : {&Connection::client, &Connection::server}) {
    const std::vector<std::size_t>& sizes = (unaltered.*sender).write_sizes;
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      for (std::size_t offset = 0; offset < sizes[index]; ++offset) {
        for (const int mask : {0x01, 0x80, 0}) {
          Connection connection;
          (connection.*sender).alter_write = [&](std::size_t write_index, std::string& bytes) {
            if (write_index != index) return;
            bytes[offset] = static_cast<char>(bytes[offset] ^ mask);
            if (mask == 0) bytes.resize(offset);
          };
          const auto [client_error, server_error] = connection.run_handshakes(loop_);
          const bool is_version = index == 0 && (offset == 1 || offset == 2) && mask != 0;
          ASSERT_EQ(server_error.empty(), is_version) << index << " " << offset << " " << mask;
          const bool is_last_write = index == 1;
          ASSERT_EQ(client_error.empty(), is_version || is_last_write) << index << " " << offset << " " << mask;
        }
      }
    }
  }
}

TEST_F(TlsHandshakeTest, AcceptsAHelloInRecordsOfOneByte) {
  const auto split_record = [](std::string& record) {
    for (const char byte : std::exchange(record, {}).substr(tls::kHeaderSize)) record += make_record(22, {&byte, 1});
  };
  EXPECT_EQ(run_with_client_hello(split_record), "");
}

TEST_F(TlsHandshakeTest, ServerNamesWhatItRefuses) {
  const auto replace_bytes = [&](const std::string& old_bytes, const std::string& new_bytes) {
    // The search starts after the random value.
    return run_with_client_hello(
        [&](std::string& record) { record.replace(record.find(old_bytes, 43), old_bytes.size(), new_bytes); });
  };
  const auto append_bytes = [&](const std::string& bytes) {
    return run_with_client_hello([&](std::string& record) { record += bytes; });
  };
  const auto send_record = [&](const std::string& bytes) {
    return run_with_client_hello([&](std::string& record) { record = bytes; });
  };
  EXPECT_CONTAINS(replace_bytes("\x13\x01", "\x13\x02"), "cipher_suites");
  EXPECT_CONTAINS(replace_bytes("\x02\x03\x04", "\x02\x03\x03"), "supported_versions");
  EXPECT_CONTAINS(replace_bytes("\0\x02\0\x1d"s, "\0\x02\0\x17"s), "supported_groups");
  // A key exchange without forward secrecy.
  EXPECT_CONTAINS(replace_bytes("\0\x2d\0\x02\x01\x01"s, "\0\x2d\0\x02\x01\0"s), "psk_key_exchange_modes");
  EXPECT_CONTAINS(replace_bytes("\0\x29\0\x2e"s, "\0\x28\0\x2e"s), "pre_shared_key");
  EXPECT_EQ(append_bytes(make_record(20, "\x01")), "");
  EXPECT_CONTAINS(append_bytes(make_record(20, "\x01") + make_record(20, "\x01")), "record of type 20");
  EXPECT_CONTAINS(append_bytes(make_record(22, "\x14\0\0\0"s)), "record of type 22 failed authentication");
  EXPECT_CONTAINS(append_bytes(make_record(23, "short")), "record of type 23 failed authentication");
  EXPECT_CONTAINS(send_record(make_record(22, "")), "record of 5 bytes");
  EXPECT_CONTAINS(send_record(make_record(22, "\x01\xff\xff\xff")), "16777219 bytes");
  EXPECT_CONTAINS(send_record(make_record(21, "\x02\x28")), "alert 40");
  const auto extend_record = [](std::string& record) {
    record = make_record(22, record.substr(tls::kHeaderSize) + "\x14");
  };
  EXPECT_CONTAINS(run_with_client_hello(extend_record), "1 unencrypted bytes");
}

TEST_F(TlsHandshakeTest, ClientChecksTheMessagesOfAServerThatHasTheKey) {
  constexpr std::size_t kExtensionsSize = 6;
  EXPECT_EQ(run_with_server_messages([](std::string&) {}), "");
  EXPECT_CONTAINS(run_with_server_messages([](std::string& messages) { messages.back() ^= 1; }), "does not match");
  EXPECT_CONTAINS(run_with_server_messages([](std::string& messages) { messages[5] ^= 1; }), "does not match");
  EXPECT_CONTAINS(run_with_server_messages([](std::string& messages) { messages += '\x04'; }), "1 bytes follow");
  EXPECT_CONTAINS(run_with_server_messages([](std::string& messages) { messages.erase(0, kExtensionsSize); }),
                  "not of type 20");
  const auto empty_finished = [](std::string& messages) { messages.replace(kExtensionsSize, SIZE_MAX, "\x14\0\0\0"s); };
  EXPECT_CONTAINS(run_with_server_messages(empty_finished), "does not match");
  for (const Block256& small_order_key : {Block256{0}, Block256{1}})
    EXPECT_CONTAINS(run_with_server_messages([](std::string&) {}, small_order_key), "X25519 key of 32 bytes");
}

TEST(X25519Key, EachKeyIsNewAndAgreesWithItsPeer) {
  const X25519Key first, second, third;
  const auto derive_secret = [](const X25519Key& own, const X25519Key& peer) {
    return own.derive_secret(view_as_bytes(peer.get_public_key())).value();
  };
  EXPECT_EQ(derive_secret(first, second), derive_secret(second, first));
  EXPECT_NE(derive_secret(first, second), derive_secret(first, third));
  EXPECT_FALSE(first.derive_secret(view_as_bytes(second.get_public_key()).substr(1)));
}

}  // namespace
}  // namespace fhv
