#include "base/metrics.h"
#include "client/bucket_settings.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {

CallerConnection& get_caller_connection(HttpExchange& exchange) {
  if (!exchange.connection_state) {
    auto connection = std::make_shared<SocketConnection>(exchange.watch_peer(), /*is_pipelined=*/true);
    connection->require_proof([&exchange](ProbeKind kind) {
      static Metric& byte_count =
          get_metric(MetricType::counter, "fhv_s3_probe_bytes_total",
                     "Bytes of responses that were sent early, to prove that a connection is open");
      const bool is_sent = exchange.send_probe(kind);
      if (is_sent) ++byte_count;
      return is_sent;
    });
    exchange.connection_state = std::move(connection);
  }
  return *static_cast<SocketConnection*>(exchange.connection_state.get());
}

Task<Status> Context::confirm_connection() const {
  LivenessProof::ProbeLock lock;
  bool is_open = co_await connection.confirm_open();
  if (is_open) is_open = co_await connection.await_proof(lock);
  co_return is_open ? Status() : make_error(ErrorCode::conflict, "the client has closed the connection");
}

void Context::require_permission(Permission permission) {
  AccessRequest& access = bucket.edit_access();
  access.request = &request;
  access.permissions.push_back(permission);
}

Task<S3Status> Context::admit_attributes(const bucket::Attributes& attributes) {
  const bool has_acl = attributes.acl != bucket::CannedAcl::owner_only;
  const auto require_if = [&](bool is_needed, std::string_view action) {
    if (is_needed) require_permission({.action = action, .object_key = request.key, .accompanies_put = true});
  };
  require_if(!attributes.tags.empty(), "PutObjectTagging");
  require_if(has_acl, "PutObjectAcl");
  require_if(attributes.lock && attributes.lock->retention != bucket::Retention(), "PutObjectRetention");
  require_if(attributes.lock && attributes.lock->has_legal_hold, "PutObjectLegalHold");
  bucket.edit_access().written = {.tags = attributes.tags, .acl = attributes.acl, .lock = attributes.lock};
  if (has_acl) co_return co_await enable_object_acls();
  co_return S3Status();
}

// The setting is never removed, so a cached one is current.
Task<S3Status> Context::enable_object_acls() {
  FHV_TRY(co_return, co_await bucket.open_volume());
  if (bucket.get_settings().has_object_acls) co_return S3Status();
  FHV_TRY(co_return, co_await bucket.execute(bucket::GetBucket{}));
  const BucketSettings& settings = bucket.get_settings();
  if (settings.has_object_acls) co_return S3Status();
  const bool is_first_grant = !settings.policy && settings.acl == bucket::CannedAcl::owner_only;
  // Concurrent puts all set it, so it must not count as a write of this connection (R11).
  const bucket::PutSetting command{{std::string(kObjectAclsSetting), Bytes::copy_from("1")}, is_first_grant};
  if (const auto stored = co_await bucket::run_operation(*bucket.get_volume(), command); !stored)
    co_return translate_error(stored.error(), request.bucket, false);
  co_return S3Status();
}

Task<S3Status> Context::store_setting(bucket::PutSetting command) {
  // Even the deletion of an absent setting is a command, with which that of a closed connection conflicts (R11).
  FHV_TRY_VALUE(co_return, stored, co_await bucket.execute(std::move(command)));
  if (stored.reply == bucket::SettingsEpoch()) co_return S3Status();
  co_return co_await publish_settings();
}

Task<S3Status> Context::publish_settings() {
  const Status published = co_await bucket::publish_settings(*bucket.get_volume());
  co_return published ? S3Status() : translate_error(published.error(), request.bucket, true);
}

void Context::add_version_headers(HttpResponse& response, const bucket::ObjectInfo& info, bool is_current) const {
  const BucketSettings& settings = bucket.get_settings();
  const bool is_read = request.http->method == "GET" || request.http->method == "HEAD" || !is_current;
  const bool has_versions = settings.versioning.status != bucket::VersioningStatus::never_enabled;
  if (!info.get_version_id().is_null() || (has_versions && is_read))
    response.headers.push_back({"x-amz-version-id", format_version_id(info.get_version_id())});
  if (const auto expiration = is_current ? settings.lifecycle.find_expiration(request.key, info) : std::nullopt) {
    response.headers.push_back(
        {"x-amz-expiration", fmt::format(R"(expiry-date="{}", rule-id="{}")", format_http_date(expiration->unix_ms),
                                         encode_percent(expiration->rule->id, true))});
  }
}

void Context::add_source_version_header(HttpResponse& response) const {
  if (source_version) response.headers.push_back({"x-amz-copy-source-version-id", format_version_id(*source_version)});
}

HttpResponse Context::create_response(int status) const {
  HttpResponse response{.status = status};
  response.headers.reserve(8);
  response.headers.push_back({"x-amz-request-id", std::string(request_id)});
  add_cors_headers(bucket.get_settings().cors_rules, exchange.get_request(), response.headers);
  return response;
}

Task<S3Status> Context::send_response(HttpResponse response, Bytes body) const {
  static_cast<void>(co_await exchange.send_response(response, body.empty() ? ByteChain() : ByteChain{std::move(body)}));
  co_return S3Status();
}

Task<S3Status> Context::send_document(Bytes document, HttpResponse response) {
  if (has_started_document) {
    static_cast<void>(co_await exchange.write_body({document.slice(kXmlDeclaration.size())}));
    co_return S3Status();
  }
  response.headers.push_back({"Content-Type", "application/xml"});
  if (request.http->method == "GET" && document.size() > memory.get_size()) {
    FHV_TRY(co_return, memory.add_bytes(document.size() - memory.get_size()));
  }
  co_return co_await send_response(std::move(response), std::move(document));
}

Task<> Context::send_keepalives() {
  constexpr int kPrefixByteCount = 3;
  constexpr Duration kPrefixInterval = 3s;
  constexpr Duration kInterval = 1s;                      // These bytes also serve a LivenessProof.
  constexpr std::uint64_t kOrdinalDistance = 1ULL << 40;  // Above 255 consecutive reservations of an owner.
  for (int count = 0; count < kPrefixByteCount; ++count) {
    co_await sleep_for(kPrefixInterval);
    exchange.send_probe(ProbeKind::acceleration);
  }
  co_await sleep_for(kPrefixInterval);
  while (early_headers && early_headers->state == EarlyHeaders::State::owner_chooses) co_await sleep_for(kInterval);
  if (early_headers && early_headers->state == EarlyHeaders::State::unreserved &&
      bucket.get_settings().versioning.status == bucket::VersioningStatus::enabled)
    early_headers->version = bucket::VersionId{get_unix_milliseconds() + kOrdinalDistance, draw_random() | 1U};
  has_started_document = true;
  HttpResponse response = create_response();
  if (early_headers && early_headers->version)
    response.headers.push_back({"x-amz-version-id", format_version_id(*early_headers->version)});
  add_source_version_header(response);
  response.headers.push_back({"Content-Type", "application/xml"});
  exchange.start_response(response, std::nullopt);
  if (!co_await exchange.write_body({Bytes::copy_from(kXmlDeclaration)})) co_return;
  while (co_await exchange.write_body({Bytes::copy_from(" ")})) co_await sleep_for(kInterval);
}

Task<S3Status> Context::check_access_key() {
  auto state = co_await bucket.execute(bucket::GetBucket{});
  // CreateBucket names an absent bucket, and opening it has checked a tenant's key.
  if (state || (state.error().has_kind(kNoSuchBucket) && request.http->method == "PUT" &&
                authentication.key.scope == AccessKey::Scope::tenant))
    co_return S3Status();
  co_return std::unexpected(std::move(state.error()));
}

Task<S3Result<std::string>> Context::read_document(bool has_object_checksum) {
  constexpr std::size_t kMaxDocumentSize = 8 * kMiB;  // 1,000 keys of the greatest length, with every byte escaped.
  FHV_TRY_VALUE(co_return, format, parse_body_format(request, authentication.payload_hash, has_object_checksum));
  ContentHasher hasher(format.checksum.algorithm);
  BodyReader body(exchange, format, authentication.signer);
  std::string text;
  // A revoked key must not use up the share of its tenant.
  if (format.size ? *format.size > kSmallDocumentSize : request.find_header("transfer-encoding").has_value()) {
    FHV_TRY(co_return, co_await check_access_key());
  }
  while (std::max(text.size(), format.size.value_or(0)) <= kMaxDocumentSize) {
    FHV_TRY_VALUE(co_return, chunk, co_await body.read_chunk(kSmallDocumentSize / 2));
    const std::size_t old_capacity = text.capacity();
    text += chunk.view();
    FHV_TRY(co_return, memory.add_bytes(text.capacity() - old_capacity));
    hasher.update(chunk.view());
    if (!chunk.empty()) continue;
    FHV_TRY(co_return, body.verify_digests(hasher.finish()));
    co_return text;
  }
  co_return make_s3_error(kMaxMessageLengthExceeded, "The XML body exceeds {} bytes.", kMaxDocumentSize);
}

std::string Context::get_owner_name() const {
  if (!bucket.get_volume()) return authentication.key.name;
  return bucket.get_access().get_owner_name(bucket.get_volume()->get_configuration().properties);
}

void Context::add_owner(XmlWriter& writer, std::string_view name) const {
  const std::string owner = get_owner_name();
  writer.open_element(name).add_text("ID", owner).add_text("DisplayName", owner).close_element();
}

}  // namespace fhv::s3
