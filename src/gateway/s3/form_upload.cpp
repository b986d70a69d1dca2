#include "gateway/s3/form_upload.h"

#include "gateway/s3/form_policy.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/tags.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

constexpr std::string_view kFileNameVariable = "${filename}";
constexpr std::size_t kMaxFileNameSize = 1024;

// Returns the fields as the headers of a request.
S3Result<HttpRequest> resolve_fields(FormReader::Fields fields, const std::string& bucket) {
  if (fields.file_name.size() > kMaxFileNameSize)
    return make_s3_error(kKeyTooLong, "The file name has {} bytes; the limit is {}.", fields.file_name.size(),
                         kMaxFileNameSize);
  for (auto& [name, value] : fields.values) {
    for (std::size_t start = 0;
         (start = value.find(kFileNameVariable, start)) != std::string::npos && value.size() < 8 * kKiB;
         start += fields.file_name.size())
      value.replace(start, kFileNameVariable.size(), fields.file_name);
  }
  HttpRequest form{.method = "POST", .headers = std::move(fields.values)};
  if (!form.find_header("bucket")) form.headers.push_back({"bucket", bucket});
  if (form.find_header("bucket") != bucket)
    return make_s3_error(kAccessDenied, "The form is for the bucket '{}', not '{}'.", *form.find_header("bucket"),
                         bucket);
  if (!form.find_header("key")) return make_s3_error(kInvalidArgument, "The form needs a field 'key' before its file.");
  return form;
}

// Sets `key` if the form is signed, and returns the sizes that its policy allows.
S3Result<FormReader::SizeRange> authenticate_form(Authenticator& authenticator, const HttpRequest& form,
                                                  AccessKey& key) {
  const auto credential =
      form.find_header(form.find_header("x-amz-credential") ? "x-amz-credential" : "awsaccesskeyid");
  const auto signature = form.find_header(form.find_header("x-amz-signature") ? "x-amz-signature" : "signature");
  const auto policy = form.find_header("policy");
  if (!credential && !signature && !policy) return FormReader::SizeRange{};
  if (!credential || !signature || !policy)
    return make_s3_error(kInvalidArgument,
                         "A signed form needs a credential, a policy and a signature before its file.");
  FHV_TRY_VALUE(return, signer_key, authenticator.authenticate_form(*credential, *policy, *signature));
  if (signer_key.is_read_only)
    return make_s3_error(kAccessDenied, "The access key is read-only, so it does not permit PostObject.");
  key = std::move(signer_key);
  return check_form_policy(*policy, form.headers, get_unix_milliseconds());
}

// Returns the PutObject that `form` stands for. The uploader controls the headers of `http`, and the signer the fields.
S3Result<HttpRequest> convert_to_put(const HttpRequest& http, const HttpRequest& form) {
  constexpr std::string_view kSignatureFields[] = {"x-amz-algorithm", "x-amz-credential", "x-amz-signature"};
  HttpRequest put{.method = "PUT", .target = http.target};
  for (const char* name : {"referer", "user-agent"}) {
    if (const auto value = http.find_header(name)) put.headers.push_back({name, std::string(*value)});
  }
  for (const auto& [name, value] : form.headers) {
    if (name == "tagging") {
      FHV_TRY_VALUE(return, tags, parse_tag_document(value, kMaxObjectTagCount));
      put.headers.push_back({"x-amz-tagging", format_tag_header(tags)});
    } else if (std::ranges::count(kSignatureFields, name) == 0) {
      put.headers.push_back({name == "acl" ? "x-amz-acl" : name, value});
    }
  }
  return put;
}

Task<S3Status> send_result(Context& context, const HttpRequest& form, const bucket::ObjectInfo& info) {
  const S3Request& request = context.request;
  const std::string etag = format_etag(info.attributes.etag);
  std::string_view target =
      form.find_header("success_action_redirect").value_or(form.find_header("redirect").value_or(""));
  if (target.starts_with("http://") || target.starts_with("https://")) {
    const std::string_view url = take_token(target, '#');
    HttpResponse response = describe_stored_object(context, info, 303);
    response.headers.push_back(
        {"Location", fmt::format("{}{}bucket={}&key={}&etag={}{}{}", url, url.contains('?') ? '&' : '?', request.bucket,
                                 encode_percent(request.key, false), encode_percent(etag, false),
                                 target.empty() ? "" : "#", target)});
    return context.send_response(std::move(response));
  }
  const std::string_view status = form.find_header("success_action_status").value_or("");
  HttpResponse response = describe_stored_object(context, info, status == "200" ? 200 : status == "201" ? 201 : 204);
  const std::string_view path = request.http->get_path();
  const std::string location = fmt::format("{}://{}{}{}{}", request.is_secure ? "https" : "http",
                                           context.exchange.get_request().find_header("host").value_or(""), path,
                                           path.ends_with('/') ? "" : "/", encode_percent(request.key, true));
  response.headers.push_back({"Location", location});
  if (response.status != 201) return context.send_response(std::move(response));
  XmlWriter writer("PostResponse", false);
  writer.add_text("Location", location).add_text("Bucket", request.bucket).add_text("Key", request.key);
  return context.send_xml(writer.add_text("ETag", etag), std::move(response));
}

}  // namespace

Task<S3Status> receive_form(Gateway& gateway, HttpExchange& exchange, const S3Request& request,
                            Authentication authentication, std::string_view request_id) {
  const HttpRequest& http = *request.http;
  if (!authentication.key.is_anonymous())
    co_return make_s3_error(kInvalidRequest, "A form is signed in its fields, not in its headers or its query.");
  if (!http.content_length) co_return make_s3_error(kMissingContentLength, "The header Content-Length is required.");
  BodyReader body(exchange, {.size = http.content_length}, authentication.signer);
  FormReader reader(body, *http.content_length);
  FHV_TRY_VALUE(co_return, fields, co_await reader.read_fields(http.find_header("content-type").value_or("")));
  FHV_TRY_VALUE(co_return, form, resolve_fields(std::move(fields), request.bucket));
  FHV_TRY_VALUE(co_return, size_range, authenticate_form(gateway.authenticator, form, authentication.key));
  FHV_TRY_VALUE(co_return, put_http, convert_to_put(http, form));
  const S3Request put{.http = &put_http,
                      .bucket = request.bucket,
                      .key = std::string(*form.find_header("key")),
                      .client_host = request.client_host,
                      .is_secure = request.is_secure,
                      .payload_hash = kUnsignedPayload};
  FHV_TRY(co_return, validate_object_key(put.key));
  FHV_TRY(co_return, check_supported_headers(put));
  FHV_TRY_VALUE(co_return, attributes, parse_object_attributes(put));
  FHV_TRY_VALUE(co_return, format, parse_body_format(put, kUnsignedPayload));
  FHV_TRY_VALUE(co_return, size_bound, reader.start_file(size_range, format));
  Context context{gateway, exchange, put, authentication, request_id};
  context.require_permission({"PutObject", put.key});
  FHV_TRY(co_return, co_await context.admit_attributes(attributes));
  const Content content{reader, size_bound, format.checksum.algorithm};
  FHV_TRY_VALUE(co_return, info, co_await store_object(context, content, std::move(attributes)));
  co_return co_await send_result(context, form, info);
}

}  // namespace fhv::s3
