#pragma once

// The handlers of the S3 operations. A handler that succeeds has sent its response.

#include "client/caller_connection.h"
#include "gateway/s3/body_reader.h"
#include "gateway/s3/bucket_handle.h"
#include "gateway/s3/document_memory.h"
#include "gateway/s3/xml.h"

namespace fhv::s3 {

// The state of R11 for the connection of `exchange`. Its responses give the next request a base.
CallerConnection& get_caller_connection(HttpExchange& exchange);

// A request that is authenticated or anonymous.
struct Context {
  Gateway& gateway;
  HttpExchange& exchange;
  const S3Request& request;
  const Authentication& authentication;
  std::string_view request_id;
  Instant start_time = get_time();
  CallerConnection& connection = get_caller_connection(exchange);
  BucketHandle bucket{gateway, authentication.key, request.bucket, &connection};
  DocumentMemory memory{authentication.key};
  bool has_started_document = false;  // The status 200 is sent, so an error must follow as the document.
  // What send_keepalives announces for a CopyObject, since no header can follow the document's start.
  struct EarlyHeaders {
    // `unreserved` lasts until the owner has staged the copy, and `owner_chooses` while it publishes it without an id.
    enum class State : std::uint8_t { unreserved, known, owner_chooses };
    State state = State::unreserved;
    std::optional<bucket::VersionId> version;
  };
  std::optional<EarlyHeaders> early_headers;
  std::optional<bucket::VersionId> source_version;  // Of a copy.

  // Every later command of `bucket` needs it.
  void require_permission(Permission permission);
  // Requires the permissions to give a new object the tags, the ACL and the lock of `attributes`, and prepares the
  // bucket for them.
  Task<S3Status> admit_attributes(const bucket::Attributes& attributes);
  // Precedes the first object of the bucket with an ACL other than `private`.
  Task<S3Status> enable_object_acls();
  // Changes a setting at the root, and succeeds once it holds for every range.
  Task<S3Status> store_setting(bucket::PutSetting command);
  Task<S3Status> publish_settings();

  // Adds x-amz-version-id, if the bucket has versions, and x-amz-expiration, if a rule applies and `is_current`.
  void add_version_headers(HttpResponse& response, const bucket::ObjectInfo& info, bool is_current) const;
  void add_source_version_header(HttpResponse& response) const;
  // Returns a response with the headers that every response has.
  HttpResponse create_response(int status = 200) const;
  // A client that has disconnected is not an error.
  Task<S3Status> send_response(HttpResponse response, Bytes body = {}) const;
  Task<S3Status> send_xml(XmlWriter& writer) { return send_xml(writer, create_response()); }
  Task<S3Status> send_xml(XmlWriter& writer, HttpResponse response) {
    return send_document(writer.finish(), std::move(response));
  }
  // A GET extends `memory` to the document. Any other request has had its effect, so it must do that beforehand.
  Task<S3Status> send_document(Bytes document, HttpResponse response);
  // Keeps the client's read timeout from expiring, until the task is cancelled. It sends the first bytes of the
  // status line, which leave the status open. After 12 s it answers 200 and sends white space, as Amazon S3 does.
  Task<> send_keepalives();
  Task<S3Status> check_access_key();
  // Fails with `conflict` unless the client had its connection open after this call (R11). For the operations that an
  // owner cannot compare with later writes.
  Task<Status> confirm_connection() const;
  // Reads and verifies a body of at most 8 MiB, and takes it from `memory`.
  // With `has_object_checksum`, x-amz-checksum-* is not about the body.
  Task<S3Result<std::string>> read_document(bool has_object_checksum = false);
  std::string get_owner_name() const;
  // Adds an element with that ID and DisplayName.
  void add_owner(XmlWriter& writer, std::string_view name) const;
};

using Handler = Task<S3Status> (*)(Context&);

// bucket_operations.cpp
Task<S3Status> list_buckets(Context& context);
Task<S3Status> create_bucket(Context& context);
Task<S3Status> head_bucket(Context& context);
Task<S3Status> delete_bucket(Context& context);

// setting_operations.cpp. The first four serve the setting that the query names.
Task<S3Status> get_setting(Context& context);
Task<S3Status> put_setting(Context& context);
Task<S3Status> delete_setting(Context& context);
Task<S3Status> get_fixed_setting(Context& context);
Task<S3Status> get_bucket_acl(Context& context);
Task<S3Status> put_bucket_acl(Context& context);
Task<S3Status> get_policy_status(Context& context);
Task<S3Status> get_versioning(Context& context);
Task<S3Status> put_versioning(Context& context);
Task<S3Status> get_lock_configuration(Context& context);
Task<S3Status> put_lock_configuration(Context& context);
// Returns the ACL in x-amz-acl or in the body.
Task<S3Result<bucket::CannedAcl>> read_acl(Context& context);

// attribute_operations.cpp
Task<S3Status> get_object_acl(Context& context);
Task<S3Status> put_object_acl(Context& context);
Task<S3Status> get_object_tagging(Context& context);
Task<S3Status> put_object_tagging(Context& context);
Task<S3Status> delete_object_tagging(Context& context);
Task<S3Status> get_object_retention(Context& context);
Task<S3Status> put_object_retention(Context& context);
Task<S3Status> get_legal_hold(Context& context);
Task<S3Status> put_legal_hold(Context& context);
Task<S3Status> get_object_attributes(Context& context);

// list_operations.cpp
Task<S3Status> list_objects(Context& context);
Task<S3Status> list_objects_v2(Context& context);
Task<S3Status> list_object_versions(Context& context);
Task<S3Status> list_uploads(Context& context);

// object_operations.cpp
Task<S3Status> get_object(Context& context);
// The same for a website, which follows x-amz-website-redirect-location. `status` replaces 200.
Task<S3Status> get_page(Context& context, int status);

// delete_operations.cpp
Task<S3Status> delete_object(Context& context);
Task<S3Status> delete_objects(Context& context);

// put_operations.cpp
struct Content {
  ContentSource& source;
  std::uint64_t size = 0;  // For a form, an upper bound.
  ChecksumAlgorithm algorithm = ChecksumAlgorithm::none;
};
// The source of a copy to its own key, which must be unchanged when the copy is published.
struct InPlaceSource {
  const bucket::ObjectInfo* info = nullptr;
  bool must_be_current = true;
};
// Returns the new object.
Task<S3Result<bucket::ObjectInfo>> store_object(Context& context, Content content, bucket::Attributes attributes,
                                                InPlaceSource source = {});
// Returns the response to the put of `info`.
HttpResponse describe_stored_object(const Context& context, const bucket::ObjectInfo& info, int status = 200);
Task<S3Status> put_object(Context& context);
Task<S3Status> copy_object(Context& context);
Task<S3Status> upload_part(Context& context);
Task<S3Status> copy_part(Context& context);

// upload_operations.cpp
Task<S3Status> create_upload(Context& context);
Task<S3Status> list_parts(Context& context);
Task<S3Status> complete_upload(Context& context);
Task<S3Status> abort_upload(Context& context);

// An upload id holds the volume id too, so that it means nothing in a later bucket of the same name.
std::string format_upload_id(const BucketHandle& bucket, bucket::BlobId upload);
// Returns 0 for a malformed id.
bucket::BlobId parse_upload_id(std::string_view upload_id);
// Lists a page of the upload that the request's uploadId names. By default that only prepares the request's command.
Task<S3Result<bucket::PartsReply>> fetch_parts(Context& context, std::uint32_t after, std::uint32_t max_count,
                                               bucket::Billing billing = bucket::kUnbilled);
inline bucket::BlobId get_request_upload(const Context& context) {
  return parse_upload_id(context.request.find_parameter("uploadId").value_or(""));
}
void add_checksum_element(XmlWriter& writer, const Checksum& checksum, std::uint32_t part_count = 0);

}  // namespace fhv::s3
