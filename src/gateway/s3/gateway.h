#pragma once

#include <set>

#include "client/bucket_reclaimer.h"
#include "gateway/s3/anonymous_lookups.h"
#include "gateway/s3/health_check.h"
#include "gateway/s3/lifecycle_runner.h"
#include "gateway/s3/object_cache.h"
#include "gateway/s3/range_routers.h"
#include "gateway/s3/settings_cache.h"
#include "gateway/s3/shard_grower.h"
#include "gateway/s3/signature.h"
#include "gateway/s3/unavailable_shards.h"
#include "gateway/s3/version_checker.h"
#include "volume/file/export_rules.h"

namespace fhv::s3 {

struct GatewayOptions {
  ClusterSecretFile cluster_secret;
  std::vector<std::string> domains;    // In lower case. A Host of BUCKET.DOMAIN names a bucket.
  std::uint64_t default_quota = 0;     // For buckets that tenants create; 0 is unlimited.
  std::shared_ptr<ObjectCache> cache;  // Shared by the threads. Never null.
  bucket::StepObserver step_observer;
  std::uint64_t max_bucket_count = UINT64_MAX;  // Per tenant, for CreateBucket.
  bool is_website = false;                      // Serves the buckets' websites instead of the S3 protocol.
  std::vector<file::ExportRule> trusted_proxies;
  std::uint64_t lifecycle_day_ms = bucket::kDayMs;  // Only tests shorten it.
};

// One thread's S3 gateway. It has no durable state. `transport` and `client` must outlive it, and it must outlive the
// HTTP server that calls serve_request.
struct Gateway {
  Gateway(Transport& cluster_transport, Client& cluster_client, GatewayOptions gateway_options)
      : transport(cluster_transport), client(cluster_client), options(std::move(gateway_options)) {}

  Transport& transport;
  Client& client;
  const GatewayOptions options;
  Authenticator authenticator{options.cluster_secret};
  RangeRouters routers;
  bucket::Reclaimer reclaimer{options.step_observer};
  ShardGrower grower{transport, options.step_observer};
  UnavailableShards unavailable_shards;
  VersionChecker version_checker;
  SettingsCache settings;
  LifecycleRunner lifecycle{reclaimer};
  AnonymousLookups anonymous_lookups;
  HealthCheck health{transport};
  std::set<std::string> displaced_names;  // For open_bucket_volume.
};

Task<> serve_request(Gateway& gateway, HttpExchange& exchange);

}  // namespace fhv::s3
