#pragma once

#include "gateway/s3/gateway.h"

namespace fhv::s3 {

// Serves PostObject. `authentication` is that of the HTTP request, which must be anonymous. A success has sent its
// response.
Task<S3Status> receive_form(Gateway& gateway, HttpExchange& exchange, const S3Request& request,
                            Authentication authentication, std::string_view request_id);

}  // namespace fhv::s3
