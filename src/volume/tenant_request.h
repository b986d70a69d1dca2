#pragma once

// Tells a tenant's requests, which are billed and which a suspension refuses, from those that maintain its volume.

#include "protocol/client_messages.h"
#include "protocol/usage_entry.h"

namespace fhv {

struct TenantRequest {
  // Returns what a reply adds to the usage besides its attached data, or nullopt if it is a refusal.
  using ResultMeasure = std::optional<UsageCounters> (*)(const IoReply& reply);

  bool is_refused_if_suspended = false;
  ResultMeasure measure_result = nullptr;  // Null if the request is not billed.
  UsageCounters usage;                     // Without the reply.
  bool omits_sent_bytes = false;
};

// `is_operator` lets a backup read the snapshots of a suspended volume, and makes a bucket::Billing trusted.
TenantRequest inspect_tenant_request(const VolumeProperties& properties, const IoRequest& request, bool is_operator);
UsageCounters measure_usage(const TenantRequest& request, const IoReply& reply);

}  // namespace fhv
