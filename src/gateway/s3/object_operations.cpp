#include "base/log.h"
#include "base/metrics.h"
#include "gateway/s3/headers.h"
#include "gateway/s3/multi_range_commands.h"
#include "gateway/s3/operations.h"
#include "gateway/s3/text.h"
#include "gateway/s3/transfer.h"

namespace fhv::s3 {
namespace {

using ObjectResult = bucket::ClientResult<bucket::ObjectReply>;

constexpr std::size_t kMaxBatchDeleteCount = 1000;

S3Result<bucket::GetObject> parse_get_command(const S3Request& request) {
  bucket::GetObject command{.key = request.key, .includes_data = request.http->method == "GET"};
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
  ObjectCache& cache = *context.gateway.options.cache;
  const std::string name = context.request.bucket + '/' + context.request.key;
  const std::shared_ptr<const ObjectCache::Entry> cached = cache.find_entry(name);
  if (cached) command.cached_version = bucket::get_content_version(cached->volume, cached->info);
  const bool selects_all_data = command.includes_data && !command.range && command.part_number == 0;
  if (cached && selects_all_data) {
    FHV_TRY_VALUE(co_return, is_current, co_await context.bucket.check_version(command.key, command.cached_version));
    if (is_current) co_return make_cached_result(*cached, {.info = cached->info, .selection = {0, cached->info.size}});
  }
  S3Result<ObjectResult> object = co_await open_object(context.bucket, std::move(command));
  if (object && cached && object->reply.is_cached) co_return make_cached_result(*cached, std::move(object->reply));
  if (cached && selects_all_data) cache.erase_entry(name);
  if (object && object->reply.info.blob != 0 && object->data.size() == object->reply.info.size) {
    cache.store_entry(name,
                      {context.bucket.get_volume()->get_configuration().volume, object->reply.info, object->data});
  }
  co_return object;
}

// RFC 9110, section 13.1.5. Two versions can share a date, so only the ETag is a strong validator.
bool is_range_outdated(const S3Request& request, const bucket::ObjectInfo& info) {
  const auto validator = request.find_header("if-range");
  return validator && strip_quotes(*validator) != info.attributes.etag;
}

HttpResponse describe_object(const Context& context, const bucket::GetObject& command,
                             const bucket::ObjectReply& object) {
  const bucket::ObjectInfo& info = object.info;
  const auto [offset, length] = object.selection;
  const bool is_partial = (command.range || command.part_number != 0) && length != 0;
  HttpResponse response = context.create_response(is_partial ? 206 : 200);
  add_object_headers(response, context.request, info);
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
Task<> stream_object(Context& context, ObjectResult& object) {
  ObjectReader reader(context.bucket, context.request.key, object);
  while (true) {
    S3Result<Bytes> chunk = co_await reader.read_chunk(bucket::kChunkSize);
    if (!chunk) {
      log_message(LogLevel::warning, "S3 request {} was cut short: {}", context.request_id, chunk.error().message);
      context.exchange.abort_response();
    }
    if (!chunk || chunk->empty() || !co_await send_chunk(context.exchange, std::move(*chunk))) co_return;
  }
}

struct Deletion {
  std::string key;
  bucket::Condition condition;
  S3Status status;
};

Deletion parse_deletion(const pugi::xml_node& object) {
  Deletion deletion{.key = get_element_text(object.child("Key"))};
  deletion.status = validate_object_key(deletion.key);
  if (const pugi::xml_node etag = object.child("ETag"))
    deletion.condition.if_match = strip_quotes(get_element_text(etag));
  if (const pugi::xml_node version = object.child("VersionId"); version && deletion.status) {
    deletion.status = check_version_id(get_element_text(version));
  }
  if (object.child("LastModifiedTime") || object.child("Size")) {
    deletion.status = make_s3_error(kNotImplemented, "Conditions on LastModifiedTime and Size are not supported.");
  }
  return deletion;
}

struct DeletionBatch {
  std::vector<Deletion> deletions;
  bool is_quiet = false;
};

// The result takes over the body's memory. That of the response is added before anything is deleted.
Task<S3Result<DeletionBatch>> read_deletions(Context& context) {
  FHV_TRY_VALUE(co_return, text, co_await context.read_document());
  FHV_TRY_VALUE(co_return, document, parse_xml(text, "Delete"));
  const auto objects = document.first_child().children("Object");
  const std::size_t object_count = std::distance(objects.begin(), objects.end());
  if (object_count == 0 || object_count > kMaxBatchDeleteCount) {
    co_return make_s3_error(kMalformedXml, "Delete has {} objects; it must have 1 to {}.", object_count,
                            kMaxBatchDeleteCount);
  }
  DeletionBatch batch{.is_quiet = document.first_child().child("Quiet").text().as_bool()};
  std::size_t size = 0;
  for (const pugi::xml_node& object : objects) {
    const Deletion& deletion = batch.deletions.emplace_back(parse_deletion(object));
    size += sizeof deletion + get_max_escaped_size(deletion.key);
    if (!deletion.status) size += get_max_escaped_size(deletion.status.error().message);
  }
  FHV_TRY(co_return, context.memory.add_bytes(size));
  co_return batch;
}

// Each conditional deletion is a command of its own. Adjacent others form one group.
std::vector<std::vector<Deletion*>> group_deletions(std::span<Deletion> deletions) {
  std::vector<std::vector<Deletion*>> groups(1);  // An empty group still checks the access key.
  for (Deletion& deletion : deletions) {
    if (!deletion.status) continue;
    const std::vector<Deletion*>& last = groups.back();
    const bool is_shareable = last.empty() || (!last.front()->condition.if_match && !deletion.condition.if_match);
    if (!is_shareable) groups.emplace_back();
    groups.back().push_back(&deletion);
  }
  return groups;
}

// Sets the status of each deletion. A failure that concerns the whole bucket fails the request, so that clients retry.
Task<S3Status> execute_deletions(BucketHandle& bucket, std::span<Deletion> deletions) {
  bool has_deleted = false;
  for (const std::vector<Deletion*>& group : group_deletions(deletions)) {
    bucket::DeleteObjects command;
    for (const Deletion* deletion : group) command.keys.push_back(deletion->key);
    if (!group.empty()) command.condition = group.front()->condition;
    S3Status result = co_await delete_keys(bucket, std::move(command), has_deleted);
    if (result) continue;
    if (result.error().has_kind(kPreconditionFailed) || result.error().has_kind(kNoSuchKey)) {
      group.front()->status = std::unexpected(std::move(result.error()));
    } else {
      // SlowDown would say that nothing was deleted.
      if (has_deleted && result.error().has_kind(kSlowDown)) result.error().kind = kInternalError;
      co_return std::unexpected(std::move(result.error()));
    }
  }
  co_return S3Status();
}

}  // namespace

Task<S3Status> get_object(Context& context) {
  FHV_TRY_VALUE(co_return, command, parse_get_command(context.request));
  auto object = co_await fetch_object(context, command);
  if (object && command.range && is_range_outdated(context.request, object->reply.info)) {
    command.range.reset();
    object = co_await fetch_object(context, command);
  }
  if (!object) co_return std::unexpected(std::move(object.error()));

  const bucket::ObjectInfo& info = object->reply.info;
  const ReadCondition condition = evaluate_read_condition(context.request, "", info);
  if (condition == ReadCondition::failed) co_return translate_outcome(bucket::Outcome::precondition_failed, "");
  if (condition == ReadCondition::not_modified) {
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
  context.exchange.start_response(describe_object(context, command, object->reply), object->reply.selection.length);
  if (!object->reply.remainder.empty() || object->data.size() > kSmallChunkSize) {
    co_await stream_object(context, *object);
  } else if (!object->data.empty()) {
    co_await send_chunk(context.exchange, std::move(object->data));
  }
  co_return S3Status();
}

Task<S3Status> delete_object(Context& context) {
  FHV_TRY_VALUE(co_return, condition, parse_write_condition(context.request));
  FHV_TRY(co_return,
          co_await context.bucket.execute(bucket::DeleteObjects{{context.request.key}, std::move(condition)}));
  co_return co_await context.send_response(context.create_response(204));
}

Task<S3Status> delete_objects(Context& context) {
  FHV_TRY(co_return, co_await context.bucket.open_volume());
  FHV_TRY_VALUE(co_return, batch, co_await read_deletions(context));
  std::vector<std::string> keys;
  for (const Deletion& deletion : batch.deletions) {
    if (deletion.status) keys.push_back(deletion.key);
  }
  FHV_TRY_VALUE(co_return, needs_proof,
                co_await offer_range_bases(context.bucket, context.connection, std::move(keys)));
  if (needs_proof) {
    if (const Status confirmed = co_await context.confirm_connection(); !confirmed)
      co_return translate_error(confirmed.error(), context.request.bucket, false);
  }
  FHV_TRY(co_return, co_await execute_deletions(context.bucket, batch.deletions));

  XmlWriter writer("DeleteResult");
  for (const auto& [key, condition, status] : batch.deletions) {
    if (status && batch.is_quiet) continue;
    writer.open_element(status ? "Deleted" : "Error").add_text("Key", key);
    if (!status) writer.add_text("Code", status.error().kind.code).add_text("Message", status.error().message);
    writer.close_element();
  }
  co_return co_await context.send_xml(writer);
}

}  // namespace fhv::s3
