#pragma once

#include "gateway/s3/gateway.h"

namespace fhv::s3 {

// Serves a page of the bucket's website, with the rights of an anonymous request. A success has sent its response.
Task<S3Status> serve_website(Gateway& gateway, HttpExchange& exchange, const S3Request& request,
                             std::string_view request_id);

}  // namespace fhv::s3
