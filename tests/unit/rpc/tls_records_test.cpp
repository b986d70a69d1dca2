// Checks the record layer against OpenSSL's, which version 0.2.0 uses.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <thread>

#include "io/event_loop.h"
#include "rpc/tls_stream.h"

namespace fhv {
namespace {

using namespace std::string_literals;

constexpr Block256 kSharedKey{1, 2, 3};

std::string draw_text(std::size_t size) {
  std::string text(size, '\0');
  std::ranges::generate(text, std::minstd_rand(size + 1));
  return text;
}

TEST(AesGcm, ImplementationsAgreeAndRejectEveryChangedInput) {
  const AesGcm::Key key{9, 8, 7};
  const std::vector<std::unique_ptr<AesGcm>> ciphers = create_all_aes_gcms(key);
  for (std::size_t size = 1; size <= 16 * kKiB + 1; size += size < 2048 ? 1 : 59) {
    const AesGcm::Nonce nonce{static_cast<std::uint8_t>(size), 5};
    const std::string plaintext = draw_text(size);
    std::vector<std::string> sealed(ciphers.size());
    for (std::size_t index = 0; index < ciphers.size(); ++index) {
      sealed[index].resize(size + AesGcm::kTagSize);
      ciphers[index]->encrypt(nonce, "header", plaintext, sealed[index].data(), &sealed[index][size]);
      ASSERT_EQ(sealed[index], sealed[0]) << size << " " << index;
    }
    for (const auto& cipher : ciphers) {
      std::string output(size, '\0');
      const auto decrypt_text = [&](const std::string& input, std::string_view header) {
        return cipher->decrypt(nonce, header, {input.data(), size}, output.data(), &input[size]);
      };
      ASSERT_TRUE(decrypt_text(sealed[0], "header") && output == plaintext) << size;
      ASSERT_FALSE(decrypt_text(sealed[0], "Header"));
      for (const std::size_t offset : {size / 2, size + size % AesGcm::kTagSize}) {
        std::string changed = sealed[0];
        changed[offset] ^= 1;
        ASSERT_FALSE(decrypt_text(changed, "header")) << size << " " << offset;
      }
    }
  }
}

class TlsRecordsTest : public testing::Test {
 protected:
  TlsRecordsTest() {
    std::array<int, 2> descriptors{};
    EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    ::fcntl(descriptors[0], F_SETFL, O_NONBLOCK);
    socket_ = adopt_socket(UniqueDescriptor(descriptors[0]));
    peer_socket_ = UniqueDescriptor(descriptors[1]);
  }

  std::string read_text(Stream& stream, std::size_t size) {
    BufferedReader reader(stream);
    return std::string(loop_.run(reader.read_exactly(size)).value().view());
  }

  EventLoop loop_;
  std::unique_ptr<Stream> socket_;
  UniqueDescriptor peer_socket_;
};

// A blocking OpenSSL endpoint.
class OpenSslPeer {
 public:
  // Without `groups`, the machine's configuration selects them.
  OpenSslPeer(int descriptor, TlsRole role, const char* groups, bool has_middlebox_mode) {
    if (groups != nullptr) SSL_CTX_set1_groups_list(context_.get(), groups);
    if (!has_middlebox_mode) SSL_CTX_clear_options(context_.get(), SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
    SSL_CTX_set_ciphersuites(context_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context_.get(), 0);
    session_.reset(SSL_new(context_.get()));
    SSL_set_psk_client_callback(get(), [](SSL*, const char*, char* identity, unsigned, unsigned char* key, unsigned) {
      std::strcpy(identity, "fhv");
      return copy_key(key);
    });
    SSL_set_psk_server_callback(get(), [](SSL*, const char*, unsigned char* key, unsigned) { return copy_key(key); });
    SSL_set_msg_callback_arg(get(), this);
    SSL_set_msg_callback(get(), [](int is_write, int, int type, const void* data, std::size_t, SSL*, void* peer) {
      if (is_write == 0 && type == SSL3_RT_HANDSHAKE && *static_cast<const char*>(data) == SSL3_MT_KEY_UPDATE) {
        ++static_cast<OpenSslPeer*>(peer)->received_key_update_count;
      }
    });
    SSL_set_fd(get(), descriptor);
    EXPECT_EQ(role == TlsRole::client ? SSL_connect(get()) : SSL_accept(get()), 1);
  }

  SSL* get() const { return session_.get(); }
  void write_text(std::string_view text) const { EXPECT_EQ(SSL_write(get(), text.data(), text.size()), text.size()); }
  std::string read_text(std::size_t size) const {
    std::string text(size, '\0');
    for (std::size_t offset = 0, count = 0; offset < size; offset += count) {
      if (SSL_read_ex(get(), &text[offset], size - offset, &count) != 1) return "read failed";
    }
    return text;
  }

  int received_key_update_count = 0;

 private:
  static unsigned copy_key(unsigned char* output) { return std::ranges::copy(kSharedKey, output).out - output; }

  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, decltype(&SSL_free)> session_{nullptr, SSL_free};
};

// The parameter is the role of the stream under test.
class TlsInteroperationTest : public TlsRecordsTest, public testing::WithParamInterface<TlsRole> {
 protected:
  std::unique_ptr<TlsStream> connect_to_peer(std::function<void(OpenSslPeer&)> run_peer,
                                             std::uint64_t records_per_key) {
    peer_thread_ = std::jthread([this, run_peer = std::move(run_peer), role = GetParam()] {
      OpenSslPeer peer(peer_socket_.get(), role == TlsRole::client ? TlsRole::server : TlsRole::client, peer_groups_,
                       has_middlebox_mode_);
      run_peer(peer);
    });
    auto stream = create_shared_key_tls_stream(*socket_, GetParam(), kSharedKey, records_per_key);
    EXPECT_TRUE(loop_.run(stream->complete_handshake()));
    return stream;
  }

  void exchange_text() {
    const auto stream =
        connect_to_peer([](OpenSslPeer& peer) { peer.write_text(peer.read_text(4)); }, kTlsRecordsPerKey);
    EXPECT_TRUE(loop_.run(stream->write_all({Bytes::copy_from("ping")})));
    EXPECT_EQ(read_text(*stream, 4), "ping");
  }

  const char* peer_groups_ = nullptr;
  bool has_middlebox_mode_ = true;
  std::jthread peer_thread_;
};

TEST_P(TlsInteroperationTest, ExchangesEverySizeAcrossKeyUpdatesAndPadding) {
  static constexpr std::size_t kSizes[] = {1, 15, 4096, 16383, 16384, 16385, 65536, 300'000, 400'000, 3 * kMiB, 7};
  const auto stream = connect_to_peer(
      [](OpenSslPeer& peer) {
        for (const std::size_t size : kSizes) {
          SSL_key_update(peer.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
          SSL_set_block_padding(peer.get(), size % 2 == 0 ? 0 : 512);
          peer.write_text(draw_text(size));
          EXPECT_TRUE(peer.read_text(size) == draw_text(size)) << size;
        }
        EXPECT_GE(peer.received_key_update_count, 3 * kMiB / (16 * kKiB) / 40);
        EXPECT_EQ(SSL_shutdown(peer.get()), 0);
      },
      40);
  for (const std::size_t size : kSizes) {
    const Bytes data = Bytes::copy_from(read_text(*stream, size));
    EXPECT_TRUE(data.view() == draw_text(size)) << size;
    EXPECT_TRUE(loop_.run(stream->write_all({data.slice(0, size / 3), {}, data.slice(size / 3), {}})));
  }
  std::array<char, 1> buffer{};
  EXPECT_EQ(loop_.run(stream->read_some(buffer)), 0);
}

TEST_P(TlsInteroperationTest, UpdatesItsKeyOnRequest) {
  const auto stream = connect_to_peer(
      [](OpenSslPeer& peer) {
        SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED);
        peer.write_text("ping");
        EXPECT_EQ(peer.read_text(8), "pongpong");
        EXPECT_EQ(peer.received_key_update_count, 1);
      },
      kTlsRecordsPerKey);
  EXPECT_EQ(read_text(*stream, 4), "ping");
  for (int index = 0; index < 2; ++index) EXPECT_TRUE(loop_.run(stream->write_all({Bytes::copy_from("pong")})));
}

TEST_P(TlsInteroperationTest, ConnectsWithTheSettingsOfRelease05) {
  peer_groups_ = "X25519";
  has_middlebox_mode_ = false;
  exchange_text();
}

TEST_P(TlsInteroperationTest, ConnectsInMiddleboxCompatibilityMode) {
  peer_groups_ = "X25519";
  exchange_text();
}

// As a client, that peer gets a HelloRetryRequest.
TEST_P(TlsInteroperationTest, ConnectsToAPeerThatPrefersAnotherGroup) {
  peer_groups_ = "P-256:X25519";
  exchange_text();
}

INSTANTIATE_TEST_SUITE_P(Roles, TlsInteroperationTest, testing::Values(TlsRole::client, TlsRole::server));

std::string seal_text(TlsTrafficKey& key, std::string_view content, std::uint8_t type = 23) {
  std::string record = "12345" + std::string(content) + std::string(1 + AesGcm::kTagSize, '\0');
  key.seal_record(record.data(), content.size(), type);
  return record;
}

TEST_F(TlsRecordsTest, InvalidRecordEndsTheStreamAfterTheValidOnes) {
  struct TestCase {
    std::string expected_message;
    std::function<std::string(TlsTrafficKey& key, const std::string& first_record)> make_input;
  };
  const TestCase test_cases[] = {
      {"failed authentication", [](auto&, auto& first_record) { return first_record; }},
      {"failed authentication", [](auto& key, auto&) { return seal_text(key, "lost"), seal_text(key, "next"); }},
      {"failed authentication", [](auto& key, auto&) { return seal_text(key, "text").replace(6, 2, "??"); }},
      {"invalid header", [](auto&, auto&) { return "\x17\x03\x03\xff\xff" + std::string(50'000, 'x'); }},
      {"invalid header", [](auto&, auto&) { return "\x17\x03\x03\0\x10"s + std::string(16, 'x'); }},
      {"invalid header", [](auto& key, auto&) { return seal_text(key, "text").replace(0, 1, "\x15"); }},
      {"invalid header", [](auto& key, auto&) { return seal_text(key, std::string(16 * kKiB + 1, 'x')); }},
      {"record of type 0", [](auto& key, auto&) { return seal_text(key, "\0\0"s, 0); }},
      {"record of type 22", [](auto& key, auto&) { return seal_text(key, "", 22); }},
      {"record of type 23", [](auto& key, auto&) { return seal_text(key, "\x18", 22); }},
      {"message of type 4", [](auto& key, auto&) { return seal_text(key, "\x04\0\0\x01\0"s, 22); }},
      {"alert 40", [](auto& key, auto&) { return seal_text(key, "\x02\x28", 21); }},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.expected_message);
    TlsTrafficKey key(kSharedKey);
    std::string input = seal_text(key, "valid");
    input += test_case.make_input(key, input);
    input += seal_text(key, "unreachable");
    TlsRecordLayer records(*socket_, {}, kSharedKey, Bytes::copy_from(input), kTlsRecordsPerKey);
    std::array<char, 100> buffer{};
    EXPECT_EQ(std::string_view(buffer.data(), loop_.run(records.read_some(buffer)).value()), "valid");
    for (int attempt = 0; attempt < 2; ++attempt) {
      const Error error = loop_.run(records.read_some(buffer)).error();
      EXPECT_TRUE(error.message.contains(test_case.expected_message)) << error.message;
    }
  }
}

Task<> write_bytes_singly(int descriptor, std::string text) {
  for (const char byte : text) {
    EXPECT_EQ(::write(descriptor, &byte, 1), 1);
    co_await sleep_for(10us);
  }
}

TEST_F(TlsRecordsTest, ReadsRecordsAndAKeyUpdateThatArriveInFragments) {
  TlsTrafficKey key(kSharedKey);
  std::string input = seal_text(key, "zeros\0\0"s);
  input += seal_text(key, "");
  input += seal_text(key, "\x18\0"s, 22);
  input += seal_text(key, "\0\x01\0"s, 22);
  key.update_key();
  input += seal_text(key, "end");
  TaskScope scope;
  scope.spawn(write_bytes_singly(peer_socket_.get(), input));
  TlsRecordLayer records(*socket_, {}, kSharedKey, {}, kTlsRecordsPerKey);
  std::string output;
  for (std::array<char, 3> buffer{}; output.size() < 10;) {
    output.append(buffer.data(), loop_.run(records.read_some(buffer)).value());
  }
  EXPECT_EQ(output, "zeros\0\0end"s);
}

}  // namespace
}  // namespace fhv
