// Sends arbitrary requests through the whole S3 gateway to an in-memory bucket.
//
// Form feeds separate requests. Each is "METHOD TARGET", header lines, an empty line and the body. A request without
// its own signature gets a valid one, so that the input reaches the code behind authentication. Fixed
// requests follow, at gateways without cached settings, so that each setting that was accepted is also loaded and used.

#include <set>

#include "gateway/s3/gateway.h"
#include "gateway/s3/text.h"
#include "support/manual_scheduler.h"
#include "support/memory_bucket.h"

namespace fhv::s3 {
namespace {

const AccessKey kKey{AccessKey::Scope::bucket, {1}, "bucket"};
constexpr std::string_view kScope = "19700101/region/s3/aws4_request";
constexpr std::string_view kTimestamp = "19700101T010000Z";  // The start of ManualScheduler's clock.

constexpr int kInternalErrorStatus = 500;
// Each is sent with and without a signature, to an S3 gateway and to a website.
constexpr std::string_view kSettingRequests[] = {
    "GET /bucket?policy\n\n",
    "GET /bucket?policyStatus\n\n",
    "GET /bucket?cors\n\n",
    "GET /bucket?lifecycle\n\n",
    "GET /bucket?website\n\n",
    "GET /bucket?tagging\n\n",
    "GET /bucket?acl\n\n",
    "GET /bucket?publicAccessBlock\n\n",
    "GET /bucket?ownershipControls\n\n",
    "GET /bucket?object-lock\n\n",
    "OPTIONS /bucket/a\norigin: https://a.example\naccess-control-request-method: GET\n\n",
    "PUT /bucket/a/used\nx-amz-tagging: a=b\n\ncontent",
    "GET /bucket/a/used\norigin: https://a.example\n\n",
    "GET /a/\nhost: bucket.localhost\n\n",
};

class SingleBucketCluster final : public Client, public Transport {
 public:
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string) override { co_return bucket; }
  Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId) override { co_return bucket; }
  Future<Result<Bytes>> start_call(const std::string&, std::uint16_t, ByteChain, CallOptions) override {
    return Future<Result<Bytes>>::make_ready(make_error(ErrorCode::unreachable, "no nodes"));
  }
  void disconnect(const std::string&) override {}
  std::vector<NodeEntry> list_nodes() override { return {}; }

  std::shared_ptr<VolumeClient> bucket = std::make_shared<MemoryBucket>();
};

class RecordedExchange final : public HttpExchange {
 public:
  explicit RecordedExchange(std::string_view text, bool is_signed = true) {
    request_.method = take_token(text, ' ');
    request_.target = take_token(text, '\n');
    for (std::string_view line; !(line = take_token(text, '\n')).empty();) {
      std::string name = convert_to_lower_case(take_token(line, ':'));
      request_.headers.push_back({std::move(name), std::string(trim_spaces(line))});
    }
    request_.content_length = text.size();
    body_ = text;
    if (is_signed && !request_.find_header("authorization") && !request_.target.contains("X-Amz-Algorithm"))
      add_signature();
  }

  const HttpRequest& get_request() const override { return request_; }
  Task<Result<Bytes>> read_body(std::size_t max_length) override {
    const Bytes data = Bytes::copy_from(body_.substr(0, max_length));
    body_.remove_prefix(data.size());
    co_return data;
  }
  void start_response(const HttpResponse& response, std::optional<std::uint64_t> content_length) override {
    status_ = response.status;
    unsent_size_ = content_length;
  }
  Task<Status> write_body(ByteChain chain) override {
    *unsent_size_ -= get_total_size(chain);
    co_return Status();
  }
  void abort_response() override {}

  int get_status() const { return status_; }
  bool is_complete() const { return unsent_size_ == 0 || (unsent_size_ && request_.method == "HEAD"); }

 private:
  void add_signature() {
    request_.headers.push_back({"x-amz-date", std::string(kTimestamp)});
    request_.headers.push_back({"x-amz-content-sha256", std::string(kUnsignedPayload)});
    std::set<std::string> names;
    for (const HttpHeader& header : request_.headers) names.insert(header.name);
    const std::string signed_headers = fmt::format("{}", fmt::join(names, ";"));
    const S3Result<S3Request> request = parse_request(request_, {});
    if (!request) return;
    const std::string access_key = format_access_key(kKey);
    Signer signer{derive_signing_key(derive_secret_key("", access_key), kScope), std::string(kTimestamp),
                  std::string(kScope)};
    const SignatureFields fields{.signed_headers = signed_headers,
                                 .payload_hash = *request_.find_header("x-amz-content-sha256")};
    const std::string signature = signer.sign_request(*request, fields, request_.get_path());
    request_.headers.push_back(
        {"authorization", fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}", access_key,
                                      kScope, signed_headers, signature)});
  }

  HttpRequest request_;
  std::string_view body_;
  std::optional<std::uint64_t> unsent_size_;
  int status_ = 0;
};

Task<> use_settings(SingleBucketCluster& cluster, bool is_website) {
  const GatewayOptions options{
      .domains = {"localhost"}, .cache = std::make_shared<ObjectCache>(kMiB), .is_website = is_website};
  Gateway gateway(cluster, cluster, options);
  for (const std::string_view text : kSettingRequests) {
    for (const bool is_signed : {true, false}) {
      RecordedExchange exchange(text, is_signed);
      co_await serve_request(gateway, exchange);
      FHV_CHECK(exchange.is_complete() && exchange.get_status() != kInternalErrorStatus);
    }
  }
}

Task<bool> serve_requests(std::string_view input) {
  SingleBucketCluster cluster;
  FHV_CHECK(co_await bucket::execute_operation(*cluster.bucket, bucket::PutKey{kKey.id}));
  Gateway gateway(cluster, cluster, {.domains = {"localhost"}, .cache = std::make_shared<ObjectCache>(kMiB)});
  while (!input.empty()) {
    RecordedExchange exchange(take_token(input, '\f'));
    co_await serve_request(gateway, exchange);
    FHV_CHECK(exchange.is_complete());
  }
  for (const bool is_website : {false, true}) co_await use_settings(cluster, is_website);
  co_return true;
}

}  // namespace
}  // namespace fhv::s3

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fhv::set_log_level(fhv::LogLevel::off);
  fhv::ManualScheduler().run_task(fhv::s3::serve_requests({reinterpret_cast<const char*>(data), size}));
  return 0;
}
