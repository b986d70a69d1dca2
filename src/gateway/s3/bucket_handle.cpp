#include "gateway/s3/bucket_handle.h"

#include "client/bucket_settings.h"
#include "gateway/s3/bucket_lookup.h"
#include "gateway/s3/settings.h"
#include "gateway/s3/tenant_quota.h"
#include "gateway/s3/text.h"

namespace fhv::s3 {
namespace {

using bucket::Outcome;

constexpr Duration kContinuationTimeout = 15s;
constexpr Duration kRetryDelay = 2ms;
constexpr Duration kLocateDelay = 100ms;
// A slice is in transit for milliseconds. Like a redirect to a new owner, that is awaited even without a retry timeout.
constexpr Duration kMinRangeTimeout = 5s;
constexpr Duration kMaxPacingDuration = 5s;
constexpr Duration kPacingDelay = 20ms;
constexpr Duration kMaxPacingDelay = 200ms;
constexpr int kMaxExtensionCount = 16;
constexpr Duration kFirstRenewalDelay = std::chrono::milliseconds(bucket::kMinRetirementGraceMs / 4);
constexpr Duration kRenewalInterval = 3s;
static_assert(kFirstRenewalDelay + kContinuationTimeout < std::chrono::milliseconds(bucket::kRetirementGraceMs));
static_assert(kRenewalInterval + kContinuationTimeout < std::chrono::milliseconds(2 * bucket::kReaderLeaseMs));

}  // namespace

Task<S3Status> check_tenant_key(Gateway& gateway, const AccessKey& key) {
  const AccessKey home_key{AccessKey::Scope::bucket, key.id, get_home_volume(key)};
  BucketHandle key_volume(gateway, home_key, home_key.name);
  auto result = co_await key_volume.execute(bucket::GetBucket{});
  if (result) co_return S3Status();
  if (!result.error().has_kind(kNoSuchBucket) && !result.error().has_kind(kAccessDenied)) {
    co_return std::unexpected(std::move(result.error()));
  }
  co_return make_s3_error(kInvalidAccessKeyId, "The {} '{}' has no such access key.",
                          key.scope == AccessKey::Scope::tenant ? "tenant" : "bucket", key.name);
}

Task<S3Status> BucketHandle::open_volume() {
  if (!volume_) FHV_TRY(co_return, co_await locate_volume());
  if (!is_authorized()) FHV_TRY(co_return, co_await confirm_refusal(Step::boundary));
  co_return S3Status();
}

Task<S3Status> BucketHandle::authorize_stranger(bucket::GetObject command, Step step) {
  const bucket::GetObject check{
      .key = std::move(command.key), .includes_data = false, .version = command.version, .is_access_check = true};
  FHV_TRY(co_return, co_await execute(check, {}, step));
  co_return S3Status();
}

Task<S3Status> BucketHandle::authorize_condition(bucket::Condition& condition, std::string_view key,
                                                 std::optional<std::string_view> version_id) {
  if (condition.if_match.value_or("*") == "*") co_return S3Status();
  FHV_TRY_VALUE(co_return, version, parse_version_id(version_id));
  AccessRequest write_access = std::move(edit_access());
  edit_access() = {.request = write_access.request,
                   .permissions = {{version ? "GetObjectVersion" : "GetObject", key, version_id}}};
  const bucket::GetObject check{
      .key = std::string(key), .includes_data = false, .version = version, .is_access_check = true};
  auto object = co_await execute(check);
  access_.forget_object();
  const bool may_read_any_object = volume_ && is_authorized() && !access_.needs_object();
  edit_access() = std::move(write_access);
  if (!object) {
    // The write itself reports a missing object, also to a requester that may not list the bucket.
    const S3Error& error = object.error();
    const bool is_missing = error.has_kind(kNoSuchKey) || error.has_kind(kNoSuchVersion) ||
                            error.has_kind(kMethodNotAllowed) || (error.has_kind(kAccessDenied) && may_read_any_object);
    if (!is_missing) co_return std::unexpected(std::move(object.error()));
  }
  // The permission covers only the object that was read, and not one that replaces it before the write.
  if (!may_read_any_object && (!object || object->reply.info.attributes.etag != condition.if_match))
    condition.if_match = "";
  co_return S3Status();
}

Task<S3Status> BucketHandle::locate_volume() {
  const bool is_named_by_key = key_.scope == AccessKey::Scope::bucket && key_.name == name_;
  if (!is_named_by_key && name_.starts_with(kKeyVolumePrefix)) co_return translate_outcome(Outcome::key_unknown, name_);
  if (auto cached = find_cached_bucket(gateway_.client, name_, gateway_.displaced_names, deleted_ids_)) {
    set_volume(std::move(cached));
    co_return S3Status();
  }
  if (const Status valid = validate_properties({.name = name_, .kind = VolumeKind::bucket}); !valid) {
    co_return make_s3_error(kInvalidBucketName, "{}", valid.error().message);
  }
  // A bucket's key for another bucket can have been revoked, so it counts as anonymous.
  const bool is_limited = key_.scope == AccessKey::Scope::bucket && !is_named_by_key;
  if (is_limited && !gateway_.anonymous_lookups.admit_lookup(name_))
    co_return make_s3_error(kSlowDown, "Too many requests name buckets that do not exist.");
  auto volume = co_await open_bucket_volume(gateway_.client, name_, gateway_.displaced_names, deleted_ids_);
  if (is_limited && (volume || volume.error().code == ErrorCode::not_found))
    gateway_.anonymous_lookups.record_result(name_, volume && is_bucket(**volume));
  if (volume && is_bucket(**volume)) {
    set_volume(std::move(*volume));
    co_return S3Status();
  }
  if (key_.scope == AccessKey::Scope::tenant) {
    FHV_TRY(co_return, co_await check_tenant_key(gateway_, key_));
  }
  const bool is_hidden = volume || (is_limited && !key_.is_anonymous() && volume.error().code == ErrorCode::not_found);
  co_return is_hidden ? translate_outcome(Outcome::key_unknown, name_) : translate_error(volume.error(), name_, false);
}

void BucketHandle::set_volume(std::shared_ptr<VolumeClient> volume) {
  volume_ = std::move(volume);
  last_range_ = nullptr;
  access_.set_settings(gateway_.settings.find_settings(volume_->get_configuration().volume));
}

Task<S3Status> BucketHandle::refresh_settings(Step step) {
  for (Attempts attempts{.step = step};;) {
    if (!volume_) FHV_TRY(co_return, co_await locate_volume());
    attempts.range = volume_.get();
    Result<SettingsCache::Settings> settings = co_await gateway_.settings.fetch_settings(volume_);
    if (settings) {
      access_.set_settings(std::move(*settings));
      co_return S3Status();
    }
    FHV_TRY(co_return, co_await recover_from_error(settings.error(), attempts));
  }
}

Task<S3Status> BucketHandle::confirm_refusal(Step step) {
  FHV_TRY(co_return, co_await refresh_settings(step));
  S3Status status = access_.authorize(volume_->get_configuration().properties);
  if (!status && key_.scope == AccessKey::Scope::tenant) FHV_TRY(co_return, co_await check_tenant_key(gateway_, key_));
  co_return status;
}

void BucketHandle::resume_lifecycle() {
  if (get_settings().is_lifecycle_paused) gateway_.lifecycle.resume_rules(volume_);
}

S3Status BucketHandle::admit_object(const bucket::GetObject& command,
                                    const bucket::CommandResult<bucket::ObjectReply>& result) {
  using enum Outcome;
  const bucket::ObjectInfo& info = result.reply.info;
  const Outcome outcome = result.outcome;
  if (outcome != ok && outcome != no_such_object && outcome != no_such_version && outcome != no_such_part) return {};
  const bool is_other_version = command.version && !info.get_version_id().matches(*command.version);
  const bool is_found = outcome == ok && !info.is_delete_marker && !is_other_version;
  if (outcome != no_such_part || access_.needs_object())
    FHV_TRY(return, access_.authorize_object(is_found ? &info : nullptr));
  if (outcome != ok || is_found) return {};
  if (is_other_version) return translate_outcome(no_such_version, name_);
  auto error = command.version ? make_s3_error(kMethodNotAllowed, "The version is a delete marker.")
                               : translate_outcome(no_such_object, name_);
  std::vector<HttpHeader>& headers = error.error().headers;
  headers = {{"x-amz-delete-marker", "true"}, {"x-amz-version-id", format_version_id(info.get_version_id())}};
  if (command.version)
    headers.insert(headers.end(), {{"Allow", "DELETE"}, {"Last-Modified", format_http_date(info.modified_unix_ms)}});
  return error;
}

Task<S3Result<bool>> BucketHandle::check_version(const std::string& object_key, const ObjectCache::Entry& cached) {
  if (!volume_) FHV_TRY(co_return, co_await locate_volume());
  // The owner bills a check that succeeds.
  if (!is_authorized() || is_foreign_key() || !access_.may_read_object(cached.info)) co_return false;
  const VersionChecker::Requester requester = get_requester();
  const bucket::ContentVersion version = bucket::get_content_version(cached.volume, cached.info);
  const Configuration& configuration = volume_->get_configuration();
  if (configuration.volume != version.volume || !bucket::allows_version_checks(configuration.properties))
    co_return false;
  Attempts attempts{.range = volume_.get()};
  const bool has_ranges = has_range_shards(configuration.properties);
  if (has_ranges) FHV_TRY(co_return, co_await route_key(object_key, attempts));
  const std::shared_ptr<VolumeClient> range(volume_, attempts.range);
  Task<Result<bool>> check = gateway_.version_checker.check_version(range, requester, {object_key, version});
  Result<bool> is_current;
  if (has_ranges) {
    is_current = (co_await await_range(std::move(check), object_key, attempts.range_index)).value_or(false);
  } else {
    is_current = co_await std::move(check);
  }
  if (!is_current && is_retryable(is_current.error())) co_return translate_error(is_current.error(), name_, false);
  if (!is_current.value_or(false)) co_return false;
  bill_.is_request_counted = true;
  FHV_TRY(co_return, access_.authorize_object(&cached.info));
  volume_->record_stateless_use();
  co_return true;
}

Task<S3Status> BucketHandle::close_bucket() {
  auto closed = co_await execute(bucket::CloseBucket{});
  if (closed) co_return S3Status();
  if (!std::exchange(needs_closing_attempt_, false)) co_return std::unexpected(std::move(closed.error()));
  const Result<Outcome> outcome = co_await bucket::close_split_bucket(*volume_, key_.id);
  if (!outcome) co_return translate_error(outcome.error(), name_, true);
  co_return *outcome == Outcome::ok ? S3Status() : translate_outcome(*outcome, name_);
}

Task<S3Status> BucketHandle::route_key(const std::string& object_key, Attempts& attempts) {
  while (true) {
    bucket::RangeRouter& router = gateway_.routers.get_router(volume_);
    router.connect_new_ranges();
    const std::uint32_t index = attempts.range_index = router.find_range(object_key);
    const auto range = co_await await_range(bucket::open_bucket_shard(*volume_, index), object_key, index);
    if (!range) continue;
    if (*range) {
      attempts.range = (*range)->get();
      co_return S3Status();
    }
    FHV_TRY(co_return, co_await recover_from_shard_error(nullptr, range->error(), attempts));
  }
}

Instant BucketHandle::get_range_deadline(Attempts& attempts) const {
  const Duration timeout = attempts.step == Step::continuation ? kContinuationTimeout : kMinRangeTimeout;
  if (!attempts.range_deadline)
    attempts.range_deadline = get_time() + std::max(timeout, gateway_.client.get_retry_timeout());
  return *attempts.range_deadline;
}

Task<S3Result<bool>> BucketHandle::check_root() {
  const VolumeId id = volume_->get_configuration().volume;
  FHV_TRY(co_return, co_await execute(bucket::GetBucket{}));
  co_return volume_->get_configuration().volume != id;
}

Task<S3Status> BucketHandle::locate_key(std::string object_key, std::optional<bucket::SliceHint> hint,
                                        Attempts& attempts) {
  const std::uint32_t index = get_shard_index(attempts.range->get_configuration().properties);
  attempts.has_copied_settings = false;
  if (hint && !std::exchange(attempts.has_followed_hint, true) &&
      gateway_.routers.get_router(volume_).follow_hint(object_key, index, *hint))
    co_return S3Status();
  const Status located =
      co_await gateway_.routers.get_router(volume_).locate_key(object_key, index, get_range_deadline(attempts));
  if (located) co_return S3Status();
  if (located.error().code == ErrorCode::not_found)
    co_return co_await recover_from_shard_error(nullptr, located.error(), attempts);
  // A range can be mid-move, or a root adopting shards, although no owner has refused the command for that.
  if (!is_retryable(located.error()) || get_time() >= get_range_deadline(attempts))
    co_return translate_error(located.error(), name_, false);
  co_await sleep_for(draw_jitter(kRetryDelay));
  co_return S3Status();
}

Task<S3Status> BucketHandle::wait_for_split(Attempts& attempts) {
  if (!attempts.pacing_deadline) attempts.pacing_deadline = get_time() + kMaxPacingDuration;
  if (get_time() >= *attempts.pacing_deadline)
    gateway_.routers.record_pacing_timeout(volume_->get_configuration().volume);
  attempts.range_deadline.reset();
  // Refusals take the owner's time from the split, so the delay doubles.
  const Duration elapsed = get_time() - (*attempts.pacing_deadline - kMaxPacingDuration);
  co_await sleep_for(draw_jitter(std::clamp(elapsed, kPacingDelay, kMaxPacingDelay)));
  co_return S3Status();
}

Task<S3Status> BucketHandle::wait_for_closing(Attempts& attempts) {
  FHV_TRY(co_return, co_await check_root());
  if (get_time() >= get_range_deadline(attempts)) co_return translate_outcome(Outcome::bucket_closing, name_);
  co_await sleep_for(draw_jitter(kPacingDelay));
  co_return S3Status();
}

// The root decides on a key that a range shard does not know.
Task<S3Status> BucketHandle::update_shard_settings(Attempts& attempts) {
  FHV_TRY_VALUE(co_return, is_replaced, co_await check_root());
  if (is_replaced) co_return S3Status();
  if (std::exchange(attempts.has_copied_settings, true)) {
    // The root has admitted the key without the space to store it.
    if (attempts.is_mutation) co_return translate_outcome(Outcome::settings_changed, name_);
    attempts.omits_key = true;
  }
  const auto copied = co_await bucket::copy_settings(*volume_, *attempts.range);
  co_return copied ? S3Status() : translate_error(copied.error(), name_, false);
}

// The receiver's settings differ from those of the attempt, so the gateway or a range shard lacks the root's.
Task<S3Status> BucketHandle::reconcile_settings(Attempts& attempts) {
  if (get_time() >= get_range_deadline(attempts)) co_return translate_outcome(Outcome::settings_differ, name_);
  const VolumeClient* const root = volume_.get();
  if (attempts.range != root) {  // The root can be down.
    Result<SettingsCache::Settings> copy = co_await gateway_.settings.fetch_settings({volume_, attempts.range});
    if (copy && *copy && (*copy)->epoch > attempts.requester.settings_epoch) {
      access_.set_settings(std::move(*copy));
      co_return S3Status();
    }
  }
  FHV_TRY(co_return, co_await refresh_settings(attempts.step));
  if (volume_.get() != root || access_.get_epoch() != attempts.requester.settings_epoch) co_return S3Status();
  if (attempts.range != root) {
    const auto copied = co_await bucket::copy_settings(*volume_, *attempts.range);
    if (!copied) co_return co_await recover_from_shard_error(attempts.range, copied.error(), attempts);
  }
  // A mutation sees a change that a read does not see yet.
  co_await sleep_for(draw_jitter(kRetryDelay));
  co_return S3Status();
}

Task<S3Status> BucketHandle::recover_from_outcome(Outcome outcome, Attempts& attempts) {
  if (outcome == Outcome::settings_differ) co_return co_await reconcile_settings(attempts);
  if (outcome == Outcome::range_full) co_return co_await wait_for_split(attempts);
  if (outcome == Outcome::bucket_closing) co_return co_await wait_for_closing(attempts);
  if (outcome == Outcome::key_unknown && attempts.range != volume_.get())
    co_return co_await update_shard_settings(attempts);
  needs_closing_attempt_ = outcome == Outcome::settings_changed;
  if (outcome == Outcome::bucket_closed) is_closed_ = is_confirmed_ = true;
  if (outcome != Outcome::key_unknown || key_.scope != AccessKey::Scope::tenant ||
      std::exchange(attempts.has_added_key, true)) {
    co_return translate_outcome(outcome, name_);
  }
  // The bucket existed before this check, so a revocation that starts after it finds the bucket. Its record then wins,
  // whether it arrives before or after the PutKey below.
  FHV_TRY(co_return, co_await check_tenant_key(gateway_, key_));
  if (volume_->get_configuration().properties.tenant != key_.name) co_return translate_outcome(outcome, name_);
  if (const Status published = co_await publish_unused_bucket(gateway_.transport, *volume_); !published) {
    co_return translate_error(published.error(), name_, false);
  }
  if (const Status applied = co_await apply_tenant_quota(gateway_.client, *volume_); !applied) {
    if (attempts.is_mutation || applied.error().code != ErrorCode::no_space)
      co_return translate_error(applied.error(), name_, false);
    attempts.omits_key = is_confirmed_ = true;
    co_return S3Status();
  }
  const auto added = co_await bucket::execute_operation(*volume_, bucket::PutKey{key_.id, format_access_key(key_)});
  if (!added) co_return translate_error(added.error(), name_, false);
  co_return S3Status();
}

Task<S3Status> BucketHandle::recover_quota(Outcome outcome, std::uint64_t missing_bytes, bool has_expired_data,
                                           Attempts& attempts) {
  const bool has_ranges = has_range_shards(volume_->get_configuration().properties);
  if (outcome == Outcome::allowance_exhausted || has_ranges) {
    // A concurrent request can use up an extension, or return it for another bucket.
    if (attempts.extension_count == kMaxExtensionCount) {
      co_return make_s3_error(kSlowDown, "Other requests compete for the rest of the quota.");
    }
    if (attempts.extension_count++ > 1) co_await sleep_for(draw_jitter(attempts.extension_count * kRetryDelay));
    const Result<Outcome> extended =
        co_await (has_ranges ? extend_range_allowance(gateway_.client, *volume_, *attempts.range, missing_bytes)
                             : extend_allowance(gateway_.client, *volume_, missing_bytes));
    if (!extended) co_return translate_error(extended.error(), name_, false);
    if (*extended == Outcome::ok) co_return S3Status();
    outcome = *extended;
    if (outcome == Outcome::allowance_exhausted &&
        co_await correct_tenant_sizes(gateway_.transport, gateway_.client, *volume_))
      co_return S3Status();
  }
  if (!has_expired_data || std::exchange(attempts.has_reclaimed, true)) co_return translate_outcome(outcome, name_);
  co_await bucket::reclaim_expired_data(*attempts.range);
  co_return S3Status();
}

Task<S3Status> BucketHandle::recover_from_error(const Error& error, Attempts& attempts) {
  if (attempts.range != volume_.get()) co_return co_await recover_from_shard_error(attempts.range, error, attempts);
  if (error.code == ErrorCode::not_found && !is_confirmed_) {
    deleted_ids_.insert(volume_->get_configuration().volume);
    deleted_volumes_.push_back(std::exchange(volume_, nullptr));
    co_return S3Status();
  }
  co_return co_await wait_before_resend(volume_.get(), error, attempts);
}

Task<S3Status> BucketHandle::recover_from_shard_error(VolumeClient* shard, const Error& error, Attempts& attempts) {
  if (is_retryable(error) && has_range_shards(volume_->get_configuration().properties))
    gateway_.routers.get_router(volume_).start_refresh();
  if (error.code != ErrorCode::not_found) co_return co_await wait_before_resend(shard, error, attempts);
  // Only the root can say that the bucket does not exist.
  FHV_TRY_VALUE(co_return, is_replaced, co_await check_root());
  if (is_replaced) co_return S3Status();
  co_return make_s3_error(kInternalError, "A shard of the bucket '{}' is missing: {}", name_, error.message);
}

Task<S3Status> BucketHandle::wait_before_resend(VolumeClient* volume, const Error& error, Attempts& attempts) {
  if (attempts.step == Step::boundary) co_return translate_error(error, name_, attempts.is_mutation);
  if (!attempts.deadline) attempts.deadline = get_time() + kContinuationTimeout;
  // Continuations are idempotent and publish nothing, so their unknown outcomes are retried and never reported.
  if (!is_retryable(error) || get_time() >= *attempts.deadline) co_return translate_error(error, name_, false);
  co_await sleep_for(draw_jitter(volume != nullptr ? kRetryDelay : kLocateDelay));
  if (volume != nullptr) static_cast<void>(co_await volume->wait_until_attached(*attempts.deadline - get_time()));
  co_return S3Status();
}

// The shard can take longer than the grace period of a replaced blob, and the caller has no reader yet.
Task<S3Result<std::optional<Bytes>>> BucketHandle::follow_redirect(const bucket::ObjectReply& reply,
                                                                   const std::string& object_key, Attempts& attempts) {
  TaskScope scope;
  scope.spawn(renew_reader_lease(reply.info.blob, object_key));
  co_return co_await follow_redirect(bucket::ChunkReply{.redirect = reply.redirect}, object_key, attempts);
}

Task<S3Result<std::optional<Bytes>>> BucketHandle::follow_redirect(const bucket::ChunkReply& reply,
                                                                   const std::string& /*object_key*/,
                                                                   Attempts& attempts) {
  const auto [blob, segment] = *reply.redirect;
  gateway_.options.step_observer.report_step("redirected");
  S3Result<Bytes> data = co_await execute_on_shard(blob.shard, bucket::ReadShardChunk{blob.id, segment}, {},
                                                   attempts.step, attempts.billing);
  if (data) co_return std::move(*data);
  // The root may have released the blob since its reply. If it names the blob again, the shard has lost it.
  if (data.error().has_kind(kInternalError) && std::exchange(attempts.missing_blob, blob) != blob)
    co_return std::nullopt;
  co_return std::unexpected(std::move(data.error()));
}

// A short get writes nothing. A longer one holds a lease before its object is replaced, so it outlasts a partition.
Task<> BucketHandle::renew_reader_lease(bucket::BlobId blob, std::string object_key,
                                        std::optional<Future<bool>> first_renewal) {
  if (!first_renewal) co_await sleep_for(kFirstRenewalDelay);
  const bucket::RenewBlob renewal{.blob = blob, .reader = draw_random(), .key = std::move(object_key)};
  bucket::BucketRange range = get_range();
  const std::shared_ptr<void> release_guard(nullptr, [&reclaimer = gateway_.reclaimer, &range, &renewal](void*) {
    if (range.root) reclaimer.release_reader(range, renewal);
  });
  while (true) {
    const auto renewed = co_await execute(renewal, {}, Step::continuation);
    range = get_range();
    if (first_renewal && !first_renewal->is_ready()) first_renewal->set_value(renewed.has_value());
    co_await sleep_for(renewed ? kRenewalInterval : kFirstRenewalDelay);
  }
}

}  // namespace fhv::s3
