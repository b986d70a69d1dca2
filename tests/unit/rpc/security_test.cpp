#include <regex>

#include "io/file.h"
#include "rpc/cluster_secret.h"
#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "unit/rpc/rpc_fixture.h"

namespace fhv {
namespace {

namespace fs = std::filesystem;

class SecurityTest : public RpcTest {
 protected:
  std::unique_ptr<Transport> open_tenant_transport(const std::string& name) {
    EXPECT_TRUE(issue_credential(directory_, {.name = name, .volumes = {"disk"}}, root_ / name));
    return open_transport(root_ / name).value();
  }

  void connect_socket() { socket_ = loop_.run(connect_stream(server_->get_address())).value(); }
  Session start_session(const Credential& credential) {
    connect_socket();
    return loop_.run(start_client_session(*socket_, credential, false)).value();
  }
  void send_bytes(ByteChain chain) { std::ignore = loop_.run(socket_->write_all(std::move(chain))); }
  void send_echo_request() { send_bytes(make_frame({.method = EchoRequest::kMethod}, encode_chain(EchoRequest{}))); }

  bool is_closed_within(Duration timeout) {
    BufferedReader reader(*socket_);
    const auto input = loop_.run(await_with_timeout(reader.read_available(SIZE_MAX), timeout));
    return input && input->value_or(Bytes()).empty();
  }

  void run_rotation_step(RotationStep step) {
    ASSERT_TRUE(rotate_root_key(directory_, step));
    run_for(kFileCheckInterval);
  }

  // Forwards one connection to the server, and records the bytes of both directions.
  Task<> relay_connection(Listener& listener, std::string& recording) {
    const auto client = co_await listener.accept_stream();
    const auto server = (co_await connect_stream(server_->get_address())).value();
    TaskScope scope;
    scope.spawn(relay_bytes(*server, *client, recording));
    co_await relay_bytes(*client, *server, recording);
  }
  static Task<> relay_bytes(Stream& source, Stream& destination, std::string& recording) {
    BufferedReader reader(source);
    for (Bytes bytes; !(bytes = (co_await reader.read_available(SIZE_MAX)).value_or(Bytes())).empty();) {
      recording += bytes.view();
      std::ignore = co_await destination.write_all({bytes});
    }
  }

  std::unique_ptr<Stream> socket_;
};

TEST_F(SecurityTest, SecretsArePrivateAndSurviveASecondCreate) {
  const Block256 key = load_credential(directory_)->key;
  const std::string secret = load_cluster_secret(directory_)->get_active();
  ASSERT_TRUE(create_credentials(directory_));
  EXPECT_FALSE(issue_credential(directory_, {.name = "host", .volumes = {"disk"}}, directory_));
  EXPECT_EQ(load_credential(directory_)->key, key);
  EXPECT_EQ(load_cluster_secret(directory_)->get_active(), secret);
  open_tenant_transport("host");
  for (const fs::path& path :
       {directory_ / kCredentialFileName, directory_ / kClusterSecretFileName, root_ / "host" / kCredentialFileName}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write) << path;
  }
  EXPECT_FALSE(load_cluster_secret(root_ / "host"));
}

TEST_F(SecurityTest, TenantCannotAdministerServeOrIssue) {
  const auto tenant = open_tenant_transport("host");
  EXPECT_EQ(call_echo(*tenant).value().caller, "host");
  EXPECT_EQ(loop_.run(tenant->call("n0", RefuseRequest{})).error().code, ErrorCode::permission_denied);
  EXPECT_FALSE(start_rpc_server(root_ / "host", "127.0.0.1:0", dispatcher_));
  EXPECT_FALSE(issue_credential(root_ / "host", {.name = "other", .volumes = {"disk"}}, root_ / "other"));
}

TEST_F(SecurityTest, ForeignAndEditedCredentialsAreDenied) {
  ASSERT_TRUE(create_credentials(root_ / "foreign"));
  open_tenant_transport("edited");
  const fs::path path = root_ / "edited" / kCredentialFileName;
  write_text(path, std::regex_replace(read_small_file(path, kMiB).value(), std::regex("disk"), "other"));
  for (const bool is_encrypted : {false, true}) {
    for (const char* name : {"foreign", "edited"}) {
      inventory_.encrypt_loopback = is_encrypted;
      ASSERT_TRUE(save_inventory(root_ / name, inventory_));
      const Error error = call_echo(*open_transport(root_ / name).value()).error();
      EXPECT_EQ(error.code, ErrorCode::permission_denied) << error.message;
    }
  }
  EXPECT_TRUE(received_.empty());
}

TEST_F(SecurityTest, ServerRejectsEveryInvalidAuthentication) {
  open_tenant_transport("host");
  const Credential tenant = load_credential(root_ / "host").value();
  Credential promoted = tenant;
  promoted.grant.role = Identity::Role::administrator;
  Credential keyless = load_credential(directory_).value();
  keyless.key = tenant.key;
  ByteChain replayed = make_authentication_frame(start_session(tenant), tenant);
  const std::function<ByteChain(const Session&)> first_frames[] = {
      [&](const Session&) { return ByteChain(); },
      [&](const Session&) { return replayed; },
      [&](const Session& session) { return make_authentication_frame(session, promoted); },
      [&](const Session& session) { return make_authentication_frame(session, keyless); },
      [&](const Session&) { return make_frame({.kind = FrameKind::authenticate}, {Bytes::copy_from("short")}); },
      [&](const Session&) {
        return ByteChain{Bytes::copy_from(view_as_bytes(FrameHeader{kMiB, FrameKind::authenticate}))};
      },
  };
  for (const auto& make_first_frame : first_frames) {
    send_bytes(make_first_frame(start_session(tenant)));
    send_echo_request();
    EXPECT_TRUE(is_closed_within(3s));
  }
  EXPECT_TRUE(received_.empty());
  send_bytes(make_authentication_frame(start_session(tenant), tenant));
  send_echo_request();
  run_until([this] { return received_.size() == 1; });
}

TEST_F(SecurityTest, MalformedOversizedAndStalledPeersAreDisconnected) {
  connect_socket();
  send_bytes({Bytes::copy_from("GET ")});
  EXPECT_TRUE(is_closed_within(3s));
  const Credential credential = load_credential(directory_).value();
  for (const FrameHeader& header :
       {FrameHeader{.body_size = kMaxFrameBodySize + 1}, FrameHeader{.kind = FrameKind{99}}}) {
    send_bytes(make_authentication_frame(start_session(credential), credential));
    send_bytes({Bytes::copy_from(view_as_bytes(header))});
    EXPECT_TRUE(is_closed_within(3s));
  }
  connect_socket();
  send_bytes({Bytes::copy_from("FHVC")});
  EXPECT_TRUE(call_echo(*transport_));
  EXPECT_TRUE(is_closed_within(20s));
}

TEST_F(SecurityTest, MalformedBodyAndUnknownMethodAreRefused) {
  const auto call_raw = [this](std::uint16_t method) {
    return loop_.run(
        Transport::decode_reply<EchoReply>(transport_->start_call("n0", method, {Bytes::copy_from("x")}, {})));
  };
  EXPECT_EQ(call_raw(EchoRequest::kMethod).error().code, ErrorCode::corrupt);
  EXPECT_EQ(call_raw(999).error().code, ErrorCode::unsupported);
}

TEST_F(SecurityTest, ServerThatRequiresEncryptionRefusesPlaintext) {
  const auto tenant = open_tenant_transport("host");
  inventory_.encrypt_loopback = true;
  ASSERT_TRUE(save_inventory(directory_, inventory_));
  EXPECT_TRUE(call_echo(*tenant).error().message.contains("requires TLS"));
  inventory_.encrypt = false;
  ASSERT_TRUE(save_inventory(directory_, inventory_));
  EXPECT_TRUE(call_echo(*tenant));
}

TEST_F(SecurityTest, EncryptionHidesDataAndNames) {
  for (const bool is_encrypted : {false, true}) {
    const auto tenant = open_tenant_transport("hypervisor");
    const auto relay = open_listener("127.0.0.1:0").value();
    ASSERT_TRUE(save_inventory(root_ / "hypervisor",
                               {.nodes = {{"n0", relay->get_address(), "r0"}}, .encrypt_loopback = is_encrypted}));
    std::string recording;
    TaskScope scope;
    scope.spawn(relay_connection(*relay, recording));
    ASSERT_TRUE(call_echo(*tenant, {Bytes::copy_from("tenant data")}));
    EXPECT_NE(recording.contains("tenant data"), is_encrypted);
    EXPECT_NE(recording.contains("hypervisor"), is_encrypted);
    EXPECT_FALSE(recording.contains(view_as_bytes(load_credential(root_ / "hypervisor")->key)));
  }
}

TEST_F(SecurityTest, RotationKeepsConnectionsAndEndsOldCredentials) {
  const auto renewed = open_tenant_transport("renewed");
  const auto outdated = open_tenant_transport("outdated");
  ASSERT_TRUE(call_echo(*renewed) && call_echo(*outdated));
  const Future<Result<Bytes>> long_call = transport_->start_call(
      "n0", EchoRequest::kMethod, encode_chain(EchoRequest{.delay_ms = 600'000}), {.timeout = Duration::max()});
  EXPECT_EQ(rotate_root_key(directory_, RotationStep::retire).error().code, ErrorCode::wrong_state);
  for (const RotationStep step : {RotationStep::add, RotationStep::activate}) {
    run_rotation_step(step);
    EXPECT_TRUE(call_echo(*transport_) && call_echo(*renewed) && call_echo(*outdated));
  }
  open_tenant_transport("renewed");
  run_rotation_step(RotationStep::retire);
  EXPECT_TRUE(call_echo(*transport_) && call_echo(*renewed));
  EXPECT_FALSE(long_call.is_ready());
  EXPECT_EQ(call_echo(*outdated).error().code, ErrorCode::permission_denied);
  EXPECT_EQ(call_echo(*open_transport(root_ / "outdated").value()).error().code, ErrorCode::permission_denied);
}

TEST_F(SecurityTest, RevocationReachesOpenConnections) {
  const auto revoked = open_tenant_transport("revoked");
  const auto other = open_tenant_transport("other");
  ASSERT_TRUE(call_echo(*revoked));
  ASSERT_TRUE(revoke_credential(directory_, "revoked"));
  run_for(kFileCheckInterval);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(call_echo(*revoked).error().message, "credential 'revoked' is revoked");
  }
  EXPECT_TRUE(call_echo(*other));
}

TEST_F(SecurityTest, ProgramBeforeTheMinimumLevelIsToldTheUpgradePath) {
  const Credential credential = load_credential(directory_).value();
  Authentication authentication{credential.reference, {.feature_level = kMinFeatureLevel}};
  EXPECT_TRUE(check_validity(authentication, credential));
  authentication.identity.feature_level = FeatureLevel::strict_fencing;
  const Status status = check_validity(authentication, credential);
  ASSERT_FALSE(status);
  EXPECT_TRUE(status.error().message.contains("upgrade every program to 0.5 first")) << status.error().message;
}

TEST_F(SecurityTest, NodeBelowTheCommonLevelGetsNoCall) {
  const std::unique_ptr<Transport> current = open_transport(directory_).value();
  const std::unique_ptr<Transport> upgraded = open_transport(directory_).value();
  current->require_node_level(kFeatureLevel);
  upgraded->require_node_level(static_cast<FeatureLevel>(std::to_underlying(kFeatureLevel) + 1));
  EXPECT_TRUE(call_echo(*current));
  const auto reply = call_echo(*upgraded);
  ASSERT_FALSE(reply);
  EXPECT_TRUE(reply.error().message.contains("upgrade fhv on that node")) << reply.error().message;
}

}  // namespace
}  // namespace fhv
