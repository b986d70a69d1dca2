#pragma once

// Tells a tenant's requests, which are billed and which a suspension refuses, from those that maintain its volume.

#include "protocol/client_messages.h"
#include "protocol/usage_entry.h"

namespace fhv {

struct TenantRequest {
  // What the usage of a request depends on, besides its reply's data.
  enum class ReplyType : std::uint8_t { unbilled, data, data_and_result, object, version_check };

  bool is_refused_if_suspended = false;
  ReplyType reply_type = ReplyType::unbilled;
  UsageCounters usage;  // Without the reply.
  bool has_bucket_outcome = false;
};

// `is_operator` lets a backup read the snapshots of a suspended volume.
TenantRequest inspect_tenant_request(VolumeKind kind, const IoRequest& request, bool is_operator);
UsageCounters measure_usage(const TenantRequest& request, const IoReply& reply);

}  // namespace fhv
