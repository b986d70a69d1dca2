#include "base/log.h"
#include "base/metrics.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/lock_formats.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"
#include "gateway/s3/transfer.h"

namespace fhv::s3 {
namespace {

using bucket::ReadVerdict;
using ObjectResult = bucket::ClientResult<bucket::ObjectReply>;

S3Result<bucket::GetObject> parse_get_command(const S3Request& request) {
  bucket::GetObject command{.key = request.key, .includes_data = request.http->method == "GET"};
  FHV_TRY_VALUE(return, version, parse_version_id(request.find_parameter("versionId")));
  command.version = version;
  command.conditions = parse_read_conditions(request);
  if (const auto range = request.find_header("range")) command.range = parse_range(*range);
  if (!request.find_parameter("partNumber")) return command;
  if (command.range) return make_s3_error(kInvalidRequest, "A request cannot have both Range and partNumber.");
  FHV_TRY_VALUE(return, part_number, parse_part_number(request));
  command.part_number = part_number;
  return command;
}

ObjectResult make_cached_result(const ObjectCache::Entry& entry, bucket::ObjectReply reply) {
  static Metric& hit_count = get_metric(MetricType::counter, "fhv_s3_cache_hits_total", "Gets whose data was cached");
  hit_count.fetch_add(1, std::memory_order_relaxed);
  Bytes data = entry.data.slice(reply.selection.offset, reply.selection.length);
  return {{.reply = std::move(reply)}, std::move(data)};
}

// Runs `command`, and takes the data from the cache if the owner confirms that the cached version is current.
Task<S3Result<ObjectResult>> fetch_object(Context& context, bucket::GetObject command) {
  if (command.version) co_return co_await open_object(context.bucket, std::move(command));
  ObjectCache& cache = *context.gateway.options.cache;
  const std::string name = context.request.bucket + '/' + context.request.key;
  const std::shared_ptr<const ObjectCache::Entry> cached = cache.find_entry(name);
  if (cached) command.cached_version = bucket::get_content_version(cached->volume, cached->info);
  const bool selects_all_data = command.includes_data && !command.range && command.part_number == 0;
  // A rollback, which the cache does not know of, can only make an object count as modified.
  if (cached && selects_all_data && !command.conditions.unmodified_since &&
      evaluate_conditions(command.conditions, cached->info, 0) == ReadVerdict::met) {
    FHV_TRY_VALUE(co_return, is_current, co_await context.bucket.check_version(command.key, *cached));
    if (is_current) co_return make_cached_result(*cached, {.info = cached->info, .selection = {0, cached->info.size}});
  }
  S3Result<ObjectResult> object = co_await open_object(context.bucket, std::move(command));
  if (object && cached && object->reply.is_cached) co_return make_cached_result(*cached, std::move(object->reply));
  if (object && object->reply.verdict != ReadVerdict::met) co_return object;
  // A stranger must not evict what the owner reads.
  if (cached && selects_all_data && (object || !object.error().has_kind(kAccessDenied))) cache.erase_entry(name);
  if (object && object->reply.info.blob != 0 && object->data.size() == object->reply.info.size) {
    cache.store_entry(name,
                      {context.bucket.get_volume()->get_configuration().volume, object->reply.info, object->data});
  }
  co_return object;
}

// A requester who lacks the permission for one of these gets the object without it.
void add_attribute_headers(HttpResponse& response, const Context& context, const bucket::Attributes& attributes) {
  const auto is_permitted = [&](std::string_view action) {
    return context.bucket.get_access().is_permitted(
        {action, context.request.key, context.request.find_parameter("versionId")});
  };
  if (!attributes.tags.empty() && is_permitted("GetObjectTagging"))
    response.headers.push_back({"x-amz-tagging-count", std::to_string(attributes.tags.size())});
  if (!attributes.lock) return;
  const auto& [retention, has_legal_hold] = *attributes.lock;
  if (retention.mode != bucket::RetentionMode::none && is_permitted("GetObjectRetention")) {
    response.headers.push_back({"x-amz-object-lock-mode", std::string(get_mode_name(retention.mode))});
    response.headers.push_back({"x-amz-object-lock-retain-until-date", format_exact_iso_date(retention.until_unix_ms)});
  }
  if (has_legal_hold && is_permitted("GetObjectLegalHold"))
    response.headers.push_back({"x-amz-object-lock-legal-hold", std::string(get_legal_hold_name(*has_legal_hold))});
}

HttpResponse describe_object(const Context& context, const bucket::GetObject& command,
                             const bucket::ObjectReply& object, int status) {
  const bucket::ObjectInfo& info = object.info;
  const auto [offset, length] = object.selection;
  const bool is_partial = (command.range || command.part_number != 0) && length != 0;
  HttpResponse response = context.create_response(is_partial ? 206 : status);
  add_object_headers(response, context.request, info);
  add_attribute_headers(response, context, info.attributes);
  context.add_version_headers(response, info, !command.version);
  response.headers.push_back({"Accept-Ranges", "bytes"});
  if (is_partial) {
    response.headers.push_back(
        {"Content-Range", fmt::format("bytes {}-{}/{}", offset, offset + length - 1, info.size)});
  }
  if (command.part_number != 0 && info.part_count != 0) {
    response.headers.push_back({"x-amz-mp-parts-count", std::to_string(info.part_count)});
  }
  const Checksum& checksum = info.attributes.checksum;
  if (!checksum.digest.empty() && length == info.size && context.request.find_header("x-amz-checksum-mode")) {
    add_checksum_header(response, checksum, info.part_count);
    response.headers.push_back({"x-amz-checksum-type", std::string(get_checksum_type(checksum))});
  }
  return response;
}

Task<bool> send_chunk(HttpExchange& exchange, Bytes chunk) {
  static Metric& sent_bytes = get_metric(MetricType::counter, "fhv_s3_sent_bytes_total", "Bytes of objects sent");
  sent_bytes.fetch_add(static_cast<std::int64_t>(chunk.size()), std::memory_order_relaxed);
  co_return (co_await exchange.write_body({std::move(chunk)})).has_value();
}

// After the first chunk, a failure can only be reported by closing the connection short of Content-Length.
Task<S3Status> stream_object(Context& context, ObjectResult& object) {
  ObjectReader reader(context.bucket, context.request.key, object);
  for (bool is_first = true;; is_first = false) {
    S3Result<Bytes> chunk = co_await reader.read_chunk(bucket::kChunkSize);
    if (!chunk && is_first) co_return std::unexpected(std::move(chunk.error()));
    if (!chunk) {
      log_message(LogLevel::warning, "S3 request {} was cut short: {}", context.request_id, chunk.error().message);
      context.exchange.abort_response();
    }
    if (!chunk || chunk->empty() || !co_await send_chunk(context.exchange, std::move(*chunk))) co_return S3Status();
  }
}

// `page_status` is present for a website.
Task<S3Status> send_object(Context& context, std::optional<int> page_status) {
  FHV_TRY_VALUE(co_return, command, parse_get_command(context.request));
  const auto is_override = [](const QueryParameter& parameter) { return parameter.name.starts_with("response-"); };
  // Otherwise a link could present anyone's public file as a page.
  if (context.authentication.key.is_anonymous() && std::ranges::any_of(context.request.query, is_override))
    co_return make_s3_error(kInvalidRequest, "The response-* parameters need a signature.");
  if (page_status == 200) command.conditions.redirect_header = kRedirectHeader;
  auto object = co_await fetch_object(context, command);
  if (object && command.range && is_range_outdated(command.conditions, object->reply.info)) {
    command.range.reset();
    if (!object->reply.is_range_ignored) object = co_await fetch_object(context, command);
  }
  if (!object) co_return std::unexpected(std::move(object.error()));

  const bucket::ObjectInfo& info = object->reply.info;
  const ReadVerdict verdict = get_read_verdict(command, object->reply);
  if (verdict == ReadVerdict::redirected) {
    const auto redirect = std::ranges::find(info.attributes.headers, kRedirectHeader, &bucket::Header::name);
    HttpResponse response = context.create_response(301);
    response.headers.push_back({"Location", redirect->value});
    co_return co_await context.send_response(std::move(response));
  }
  if (verdict == ReadVerdict::failed) co_return translate_outcome(bucket::Outcome::precondition_failed, "");
  if (verdict == ReadVerdict::not_modified) {
    HttpResponse response = context.create_response(304);
    add_object_headers(response, context.request, info);
    co_return co_await context.send_response(std::move(response));
  }
  if (!object->reply.is_satisfiable) {
    auto error = make_s3_error(kInvalidRange, "The range '{}' is outside the object's {} bytes.",
                               *context.request.find_header("range"), info.size);
    error.error().headers.push_back({"Content-Range", fmt::format("bytes */{}", info.size)});
    co_return error;
  }
  context.exchange.start_response(describe_object(context, command, object->reply, page_status.value_or(200)),
                                  object->reply.selection.length);
  if (!object->reply.remainder.empty() || object->data.size() > kSmallChunkSize)
    co_return co_await stream_object(context, *object);
  if (!object->data.empty()) co_await send_chunk(context.exchange, std::move(object->data));
  co_return S3Status();
}

}  // namespace

Task<S3Status> get_object(Context& context) { return send_object(context, std::nullopt); }

Task<S3Status> get_page(Context& context, int status) { return send_object(context, status); }

}  // namespace fhv::s3
