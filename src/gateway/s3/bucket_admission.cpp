#include "gateway/s3/bucket_admission.h"

#include <mutex>

#include "fleet/names.h"
#include "gateway/s3/bucket_lookup.h"

namespace fhv::s3 {
namespace {

using Verdict = bucket::AdmitCreation::Verdict;

constexpr std::size_t kMaxLocksPerOwner = 64;
constexpr Duration kLockTimeout = 30s;
constexpr Duration kMaxPollInterval = 200ms;

class NameLocks {
 public:
  bool try_lock(const std::string& owner, const std::string& name) {
    const std::scoped_lock lock(mutex_);
    std::set<std::string>& names = names_by_owner_[owner];
    return names.size() < kMaxLocksPerOwner && names.insert(name).second;
  }
  void release_lock(const std::string& owner, const std::string& name) {
    const std::scoped_lock lock(mutex_);
    std::set<std::string>& names = names_by_owner_.at(owner);
    names.erase(name);
    if (names.empty()) names_by_owner_.erase(owner);
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::set<std::string>> names_by_owner_;
};

Task<Result<Verdict>> request_admission(Gateway& gateway, const AccessKey& key) {
  FHV_TRY_VALUE(co_return, key_volume, co_await open_volume_with_retries(gateway.client, get_home_volume(key)));
  bucket::AdmitCreation command{gateway.options.max_bucket_count};
  auto result = co_await bucket::execute_operation(*key_volume, command);
  if (result && result->reply.verdict == Verdict::too_many) {
    FHV_TRY_VALUE(co_return, buckets, co_await list_tenant_buckets(gateway.transport, key.name));
    command.bucket_count = buckets.size();
    result = co_await bucket::execute_operation(*key_volume, command);
  }
  if (result) co_return result->reply.verdict;
  co_return std::unexpected(std::move(result.error()));
}

}  // namespace

// The holder may be on another thread, so a waiter polls.
Task<S3Result<std::shared_ptr<void>>> lock_bucket_name(AccessKey key, std::string name) {
  static NameLocks locks;
  const std::string owner = get_home_volume(key);
  const Instant deadline = get_time() + kLockTimeout;
  for (Duration delay = 2ms; !locks.try_lock(owner, name); delay = std::min(2 * delay, kMaxPollInterval)) {
    if (get_time() >= deadline) {
      co_return make_s3_error(kSlowDown,
                              "Other requests are creating or deleting the bucket '{}', or {} others. Retry later.",
                              name, kMaxLocksPerOwner);
    }
    co_await sleep_for(draw_jitter(delay));
  }
  co_return std::shared_ptr<void>(&locks, [owner, name](NameLocks* held) { held->release_lock(owner, name); });
}

Task<S3Status> admit_creation(Gateway& gateway, AccessKey key) {
  const Result<Verdict> verdict = co_await request_admission(gateway, key);
  if (!verdict) co_return translate_error(verdict.error(), get_home_volume(key), false);
  if (*verdict == Verdict::admitted) co_return S3Status();
  if (*verdict == Verdict::too_many) {
    co_return make_s3_error(
        kTooManyBuckets,
        "The tenant has reached its limit of {} buckets. Delete one, or have the gateway's --max-buckets raised.",
        gateway.options.max_bucket_count);
  }
  co_return make_s3_error(kSlowDown, "After {} buckets in quick succession, a tenant can create one every {} s.",
                          bucket::kCreationBurstCount, bucket::kCreationIntervalMs / 1000);
}

}  // namespace fhv::s3
