#pragma once

#include "gateway/s3/operations.h"

namespace fhv::s3 {

enum class Resource : std::uint8_t { service, bucket, object, copy };  // `copy` is an object with x-amz-copy-source.

struct Route {
  std::string_view name;
  std::string_view method;
  Resource resource;
  std::string_view selector;    // A query parameter that must be present, or empty.
  std::string_view parameters;  // The other parameters that the handler implements, separated by spaces.
  Handler handler;
  std::string_view action;          // In a policy. Without one, only the owner's keys are admitted.
  std::string_view version_action;  // Replaces `action` if the request names a version.
};

S3Result<const Route*> find_route(const S3Request& request);
void count_request(const Route& route);

}  // namespace fhv::s3
