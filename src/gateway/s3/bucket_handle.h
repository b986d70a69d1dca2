#pragma once

#include "gateway/s3/bucket_access.h"
#include "gateway/s3/gateway.h"
#include "gateway/s3/request_bill.h"

namespace fhv::s3 {

// A refusal of a request's first or final command goes to the S3 client (P5). One in the middle of a body is retried
// for a while, because a response that has started cannot become a 503, and a long upload could never finish between
// moves.
enum class Step : std::uint8_t { boundary, continuation };

// These publish nothing, and can run while the rest of the request's body is still in the socket.
template <typename Operation>
constexpr bool kIsStaging =
    bucket::kIsOneOf<Operation, bucket::AssignShard, bucket::StageBlob, bucket::WriteChunk, bucket::RenewBlob>;

// Succeeds if the key volume of `key`'s tenant, or the bucket of a bucket's key, lists it as active.
Task<S3Status> check_tenant_key(Gateway& gateway, const AccessKey& key);

// One request's access to one bucket, with the rights of `key` and the permissions of edit_access. The references and
// `connection`, which a request that modifies the bucket needs, must outlive it.
class BucketHandle {
 public:
  BucketHandle(Gateway& gateway, const AccessKey& key, std::string name, CallerConnection* connection = nullptr)
      : gateway_(gateway), key_(key), name_(std::move(name)), connection_(connection), access_(key) {}

  // Locates the volume and authorizes the request, as far as the cached settings show. execute does that itself when
  // needed.
  Task<S3Status> open_volume();
  // True if a stranger's permission depends on an object that it has not read yet.
  bool needs_access_check() const { return access_.needs_object() && !access_.is_owner(); }
  // Decides that by the attributes of the object that `command` names. The tenant pays nothing for this read.
  Task<S3Status> authorize_stranger(bucket::GetObject command, Step step = Step::boundary);
  // The result of a write whose `condition` names an ETag discloses that of its object, so the requester must be
  // permitted to read the object. Call it before such a write. It can make `condition` unsatisfiable.
  Task<S3Status> authorize_condition(bucket::Condition& condition, std::string_view key,
                                     std::optional<std::string_view> version_id = {});
  // These two authorize nothing. After the second, get_settings is current.
  Task<S3Status> locate_volume();
  Task<S3Status> refresh_settings(Step step = Step::boundary);

  RequestBill& edit_bill() { return bill_; }
  AccessRequest& edit_access() { return access_.edit_request(); }
  const BucketAccess& get_access() const { return access_; }
  // After a command has succeeded, these are the settings that the bucket had when it ran.
  const BucketSettings& get_settings() const { return access_.get_settings(); }

  // An outcome other than `ok` becomes an error. After the first success, all commands go to the same volume, even if
  // the bucket is deleted and created again.
  template <typename Operation>
  Task<S3Result<bucket::ClientResult<typename Operation::Reply>>> execute(Operation operation, Bytes data = {},
                                                                          Step step = Step::boundary,
                                                                          bucket::Billing billing = {}) {
    for (Attempts attempts{.step = step, .is_mutation = Operation::kIsMutation, .billing = billing};;) {
      if (!volume_) {
        FHV_TRY(co_return, co_await locate_volume());
      }
      if (!is_authorized()) FHV_TRY(co_return, co_await confirm_refusal(step));
      if (Operation::kIsMutation && !(bucket::kIsOneOf<Operation, bucket::RecordCopy> && access_.is_owner()) &&
          access_.needs_object())
        co_return make_s3_error(kAccessDenied, "Access denied.");
      if constexpr (std::is_same_v<Operation, bucket::GetObject>) {
        if (!operation.is_access_check && needs_access_check())
          FHV_TRY(co_return, co_await authorize_stranger(operation, step));
      }
      attempts.requester = get_requester();
      if (is_foreign_key()) FHV_TRY(co_return, co_await check_tenant_key(gateway_, key_));
      attempts.range = volume_.get();
      const std::optional<std::string> routing_key = has_range_shards(volume_->get_configuration().properties)
                                                         ? bucket::find_routing_key(operation)
                                                         : std::nullopt;
      if (routing_key) FHV_TRY(co_return, co_await route_key(*routing_key, attempts));
      if constexpr (std::is_same_v<Operation, bucket::PutObject>)
        operation.may_wait = gateway_.routers.may_pace(volume_->get_configuration().volume);
      CallerConnection* const connection = kIsStaging<Operation> ? nullptr : connection_;
      const std::optional<bucket::KeyId> key_id = attempts.omits_key ? std::nullopt : attempts.requester.key;
      const bucket::Billing marks = bill_.mark_command(operation, billing);
      bool may_take_effect = Operation::kIsMutation;
      auto call = bucket::execute_operation(*attempts.range, operation, data, key_id, connection,
                                            attempts.requester.settings_epoch, marks,
                                            Operation::kIsMutation ? &may_take_effect : nullptr);
      Result<bucket::ClientResult<typename Operation::Reply>> result;
      bool is_rerouted = false;
      if (routing_key) {
        auto answer = co_await await_range(std::move(call), *routing_key, attempts.range_index, &may_take_effect);
        is_rerouted = !answer;
        result = answer ? std::move(*answer) : make_error(ErrorCode::busy, "the key has left its range");
      } else {
        result = co_await std::move(call);
      }
      bill_.record_result<Operation>(marks, data.size(), result);
      if (is_rerouted) continue;
      if (result && result->outcome == bucket::Outcome::wrong_range) {
        FHV_TRY(co_return,
                co_await locate_key(bucket::find_routing_key(operation).value_or(""), result->slice_hint, attempts));
        continue;
      }
      // Only an admitted client may hold up a deletion.
      if (result && result->outcome != bucket::Outcome::key_unknown &&
          result->outcome != bucket::Outcome::key_revoked && result->outcome != bucket::Outcome::settings_differ &&
          !access_.needs_object())
        volume_->record_stateless_use();
      if constexpr (std::is_same_v<Operation, bucket::GetObject>) {
        if (result) FHV_TRY(co_return, admit_object(operation, *result));
      }
      if constexpr (bucket::kIsOneOf<Operation, bucket::StageBlob, bucket::AssignShard>) {
        if (result && result->outcome == bucket::Outcome::shards_full && !operation.may_overfill) {
          operation.may_overfill = !co_await gateway_.grower.wait_for_growth(volume_);
          continue;
        }
      }
      if (result && bucket::is_quota_refusal(result->outcome)) {
        const bool has_expired_data = result->reclaim_delay_ms == 0;
        FHV_TRY(co_return, co_await recover_quota(result->outcome, result->missing_bytes, has_expired_data, attempts));
        continue;
      }
      if (result && result->outcome == bucket::Outcome::ok) {
        is_confirmed_ = true;
        if (bucket::HasObjectKey<Operation>) last_range_ = attempts.range;
        gateway_.reclaimer.observe_result({volume_, attempts.range}, *result);
        if (bucket::kIsOneOf<Operation, bucket::PutObject, bucket::CompleteUpload, bucket::DeleteObjects>)
          resume_lifecycle();
        if constexpr (std::is_same_v<Operation, bucket::PutObject>) {
          if (result->reply.needs_shard) gateway_.grower.start_growth(volume_);
        } else if constexpr (bucket::kIsOneOf<Operation, bucket::GetObject, bucket::ReadChunk>) {
          if (result->reply.redirect) {
            FHV_TRY_VALUE(co_return, chunk, co_await follow_redirect(result->reply, operation.key, attempts));
            if (!chunk) continue;
            result->data = std::move(*chunk);
          }
        }
        co_return std::move(*result);
      }
      FHV_TRY(co_return, co_await (result ? recover_from_outcome(result->outcome, attempts)
                                          : recover_from_error(result.error(), attempts)));
    }
  }

  // The same for a command to data shard `index`. Precondition: execute has succeeded.
  template <typename Operation>
  Task<S3Result<Bytes>> execute_on_shard(std::uint32_t index, Operation operation, Bytes data, Step step,
                                         bucket::Billing billing = {}) {
    for (Attempts attempts{.step = step};;) {
      const auto shard = co_await bucket::open_bucket_shard(*volume_, index);
      Result<bucket::ClientResult<bucket::NoReply>> result;
      if (shard) {
        const bucket::Billing marks = bill_.mark_command(operation, billing);
        result = co_await bucket::execute_operation(**shard, operation, data, {}, nullptr, {}, marks);
        bill_.record_result<Operation>(marks, data.size(), result);
      } else {
        result = std::unexpected(shard.error());
      }
      if (result && result->outcome == bucket::Outcome::ok) co_return std::move(result->data);
      if (result && result->outcome == bucket::Outcome::shards_full) {
        std::ignore = co_await bucket::report_shard_usage(*volume_, **shard);
        co_return translate_outcome(result->outcome, name_);
      }
      if (result)
        co_return make_s3_error(kInternalError, "Shard {} of the bucket '{}' does not hold the data.", index, name_);
      FHV_TRY(co_return, co_await recover_from_shard_error(shard ? shard->get() : nullptr, result.error(), attempts));
    }
  }

  // Keeps `blob` readable after its object is replaced, until the task is cancelled, which releases the lease. With
  // `first_renewal`, the lease starts at once instead of after a second, and that receives whether it has.
  Task<> renew_reader_lease(bucket::BlobId blob, std::string object_key,
                            std::optional<Future<bool>> first_renewal = std::nullopt);

  // Closes the bucket, unless it has an object.
  Task<S3Status> close_bucket();

  // Yields true if the owner confirms that the key may read `object_key`, and that `cached` is its current version.
  // False calls for a GetObject, which finds the cause.
  Task<S3Result<bool>> check_version(const std::string& object_key, const ObjectCache::Entry& cached);

  Gateway& get_gateway() const { return gateway_; }
  CallerConnection* get_connection() const { return connection_; }
  // True if the volume exists, and answered that the bucket is being deleted.
  bool is_closed() const { return is_closed_; }
  // Precondition: execute has succeeded.
  const std::shared_ptr<VolumeClient>& get_volume() const { return volume_; }
  // The range that has answered the latest command for an object key. The precondition is the same.
  bucket::BucketRange get_range() const { return {volume_, last_range_ != nullptr ? last_range_ : volume_.get()}; }

 private:
  struct Attempts {
    Step step = Step::boundary;
    bool is_mutation = false;
    bucket::Billing billing;
    VolumeClient* range = nullptr;        // The receiver of the latest attempt.
    std::uint32_t range_index = 0;        // Of that receiver, after route_key.
    VersionChecker::Requester requester;  // Of the latest attempt.
    bool has_added_key = false;
    bool has_copied_settings = false;
    bool omits_key = false;  // The key volume has admitted this read, and the bucket has no space to learn the key.
    bool has_reclaimed = false;
    bool has_followed_hint = false;
    int extension_count = 0;
    std::optional<Instant> deadline;
    std::optional<Instant> range_deadline;
    std::optional<Instant> pacing_deadline;
    std::optional<bucket::ShardBlob> missing_blob;
  };

  void set_volume(std::shared_ptr<VolumeClient> volume);
  bool is_authorized() { return access_.is_authorized() || access_.authorize(volume_->get_configuration().properties); }
  // The bucket knows only its owner's keys. Any other is checked at its own volume, and left out of the command.
  bool is_foreign_key() const { return !access_.is_owner() && !key_.is_anonymous(); }
  VersionChecker::Requester get_requester() const {
    return {access_.is_owner() ? std::optional(key_.id) : std::nullopt, access_.get_epoch()};
  }
  // Succeeds if the current settings authorize what the cached ones do not.
  Task<S3Status> confirm_refusal(Step step);
  // Ends the pause of the lifecycle rules that follows an import.
  void resume_lifecycle();
  // Completes the authorization of a read. Also fails for a delete marker.
  S3Status admit_object(const bucket::GetObject& command, const bucket::CommandResult<bucket::ObjectReply>& result);
  // Runs `call` to the range `index`, which corrects no wrong guess while it is down. Cancels the call and yields
  // nullopt once another range serves `object_key`, except while `*may_take_effect`.
  template <typename T>
  Task<std::optional<T>> await_range(Task<T> call, const std::string& object_key, std::uint32_t index,
                                     const bool* may_take_effect = nullptr) {
    TaskScope scope;
    const Future<T> answer = start_task(scope, std::move(call));
    while (!co_await answer.wait_for(bucket::RangeRouter::kStallInterval)) {
      const bool has_left = gateway_.routers.get_router(volume_).has_key_left(object_key, index);
      if (has_left && (may_take_effect == nullptr || !*may_take_effect)) co_return std::nullopt;
    }
    co_return std::move(answer.get_value());
  }
  // Sets attempts.range to the range that probably has `object_key`.
  Task<S3Status> route_key(const std::string& object_key, Attempts& attempts);
  // The end of a command's wait for a slice in transit, or for the result of a closing attempt.
  Instant get_range_deadline(Attempts& attempts) const;
  // Yields true if the bucket has been deleted, and the name now opens another.
  Task<S3Result<bool>> check_root();

  // Each yields success if the command should be sent again.
  Task<S3Status> locate_key(std::string object_key, std::optional<bucket::SliceHint> hint, Attempts& attempts);
  Task<S3Status> wait_for_split(Attempts& attempts);
  Task<S3Status> wait_for_closing(Attempts& attempts);
  Task<S3Status> update_shard_settings(Attempts& attempts);
  Task<S3Status> reconcile_settings(Attempts& attempts);
  Task<S3Status> recover_from_outcome(bucket::Outcome outcome, Attempts& attempts);
  Task<S3Status> recover_quota(bucket::Outcome outcome, std::uint64_t missing_bytes, bool has_expired_data,
                               Attempts& attempts);
  Task<S3Status> recover_from_error(const Error& error, Attempts& attempts);
  // `shard` is null if it could not be located.
  Task<S3Status> recover_from_shard_error(VolumeClient* shard, const Error& error, Attempts& attempts);
  Task<S3Status> wait_before_resend(VolumeClient* volume, const Error& error, Attempts& attempts);

  // Each yields the bytes of the redirect, or nullopt if the root's command should be sent again.
  Task<S3Result<std::optional<Bytes>>> follow_redirect(const bucket::ObjectReply& reply, const std::string& object_key,
                                                       Attempts& attempts);
  Task<S3Result<std::optional<Bytes>>> follow_redirect(const bucket::ChunkReply& reply, const std::string& object_key,
                                                       Attempts& attempts);

  Gateway& gateway_;
  const AccessKey& key_;
  std::string name_;
  CallerConnection* connection_;
  BucketAccess access_;
  RequestBill bill_;
  std::shared_ptr<VolumeClient> volume_;
  // The roots of deleted buckets with this name, which own the ranges of the attempts in progress.
  std::vector<std::shared_ptr<VolumeClient>> deleted_volumes_;
  VolumeClient* last_range_ = nullptr;
  bool is_confirmed_ = false;  // The volume has answered for this key, so the handle is never reopened.
  bool is_closed_ = false;
  bool needs_closing_attempt_ = false;  // The root has refused a CloseBucket only because it has range shards.
  std::set<VolumeId> deleted_ids_;
};

}  // namespace fhv::s3
