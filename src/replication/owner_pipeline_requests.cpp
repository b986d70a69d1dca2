// The owner pipeline's handling of client requests: admission, execution and replies.

#include <algorithm>

#include "base/try.h"
#include "io/scoped_amount.h"
#include "replication/command.h"
#include "replication/owner_pipeline.h"
#include "replication/space_check.h"
#include "store/cached_reads.h"
#include "store/snapshots.h"
#include "volume/request_class.h"

namespace fhv {
namespace {

// Bounds the memory of a volume's uncommitted mutations, and the time that a detach waits for them.
constexpr std::size_t kMaxUncommittedBytes = 16 * kMiB;
constexpr Sequence kMaxUncommittedCount = 4096;
constexpr std::size_t kMaxReadingBytes = 32 * kMiB;
constexpr Duration kPunchPollInterval = 1ms;
constexpr Duration kOverwritePollInterval = 10ms;  // Every queued write polls.
// After a volume's requests have executed for this long, the others wait for the next pass of the event loop.
constexpr Duration kTimeSlice = 2ms;
constexpr Duration kMirrorUsageLifetime = 100ms;
// A report of ample space lasts longer. After that it admits only a few bytes, whose commit brings a new report.
constexpr Duration kAmpleMirrorUsageLifetime = 10s;
constexpr std::size_t kMaxBytesOnExpiredUsage = 128 * kKiB;

std::unexpected<Error> make_detached_error(const Configuration& configuration) {
  return make_error(ErrorCode::wrong_state, "volume '{}' is not attached at generation {}",
                    configuration.properties.name, configuration.generation);
}

bool is_corrupt(const Result<IoReply>& reply) { return !reply && reply.error().code == ErrorCode::corrupt; }

}  // namespace

Task<Result<IoReply>> OwnerPipeline::execute(IoRequest request, const LogObserver* observe_log) {
  const bool is_mutation = request.request_id.has_value();
  neighbours_.record_request(configuration_.volume, get_copy().tail.size());
  const WriteQueue::Write write{configuration_.volume,
                                request.command.size() + request.snapshot_command.size() + request.data.size()};
  FHV_TRY_VALUE(co_return, priority, observe_request(request));
  if (priority == Priority::tenant && !request.is_background) neighbours_.record_foreground_request();
  CachedReads index_reads(store_);
  const Instant arrival_time = get_time();
  const bool uses_window = is_mutation && priority < Priority::control;
  for (bool needs_space = is_mutation, needs_link = uses_window;;) {
    FHV_TRY(co_return, check_admission(request));
    const bool may_wait = priority != Priority::cut;
    Instant start = priority == Priority::tenant ? get_next_start() : Instant::min();
    if (is_mutation) start = std::max(start, cut_hold_.find_deadline().value_or(start));
    if (may_wait && start != Instant::min() && start > get_time()) {
      needs_link = uses_window;
      co_await progress_.wait_until(start);
    } else if (may_wait && (must_wait(is_mutation, priority) ||
                            (is_mutation && priority != Priority::control && may_overfill_mirror(write.byte_count)) ||
                            (!request.data.empty() && get_copy().extent_bytes + uncommitted_bytes_ >= extent_limit_))) {
      needs_link = uses_window;
      co_await progress_.wait();
    } else if (const auto stepped_read = store_.find_stepped_read(configuration_.volume);
               stepped_read && may_wait && !is_mutation && priority == Priority::tenant) {
      co_await *stepped_read;
    } else if (may_wait && !request.data.empty() && get_copy().is_overwriting) {
      co_await progress_.wait_until(get_time() + kOverwritePollInterval);
    } else if (may_wait && is_mutation && is_mirror_usage_outdated(arrival_time, write.byte_count)) {
      schedule_flush();
      co_await progress_.wait();
    } else if (needs_link && !mirror_link_.can_send()) {
      needs_link = !co_await wait_for_link(write.byte_count);
    } else if (may_wait && std::exchange(needs_space, false) && !write_queue_.try_admit(store_, write)) {
      co_await write_queue_.wait_for_admission(store_, write, [this] { return !is_serving(); });
    } else if (!is_mutation) {
      co_return co_await execute_read(request, priority);
    } else if (std::optional<Result<IoReply>> reply =
                   co_await execute_mutation(request, priority, index_reads, observe_log)) {
      co_return std::move(*reply);
    }
  }
}

Result<OwnerPipeline::Priority> OwnerPipeline::observe_request(const IoRequest& request) {
  const RequestClass request_class = classify_request(configuration_.properties.kind, request);
  if (request.snapshot_command.empty()) {
    if (request_class == RequestClass::data) return Priority::tenant;
    last_renewal_time_ = get_time();
    return Priority::control;
  }
  FHV_TRY_VALUE(return, command, snapshot::decode_command(request.snapshot_command));
  if (request_class == RequestClass::data) return Priority::tenant;
  const bool is_part_of_cut = cut_hold_.observe_command(command, get_time());
  if (!cut_hold_.find_deadline()) progress_.notify_all();
  return is_part_of_cut ? Priority::cut : Priority::maintenance;
}

Duration OwnerPipeline::get_time_without_renewal() const {
  if (!is_active_) return 0s;
  return std::max(std::min(pause_time_, get_time()), last_renewal_time_) - last_renewal_time_;
}

// It is a task of its own, since the request's is cancelled if the connection closes.
Task<> OwnerPipeline::report_snapshot_work(Sequence sequence) {
  if (co_await wait_for_commit(sequence) && !is_stopped_ && events_.on_snapshot_work) events_.on_snapshot_work();
}

bool OwnerPipeline::must_wait(bool is_mutation, Priority priority) const {
  // Control requests have a reserve, so that they overtake the data that waits here.
  const std::size_t scale = priority == Priority::control ? 2 : 1;
  if (priority != Priority::control && (used_loop_time_ >= kTimeSlice || exceeds_fair_share(is_mutation))) return true;
  if (priority == Priority::tenant && !is_mutation && delayed_commit_count_ > 0) return true;
  if (!is_mutation) return reading_bytes_ >= scale * kMaxReadingBytes;
  // Uncommitted mutations count as forwarded. Otherwise all waiting writes would be admitted at once, and then none.
  return uncommitted_bytes_ >= scale * kMaxUncommittedBytes || get_copy().tail.size() >= kMaxUncommittedCount ||
         is_converging_ || (seed_stream_ && seed_stream_->is_congested(uncommitted_bytes_));
}

bool OwnerPipeline::exceeds_fair_share(bool is_mutation) const {
  const bool is_full = is_mutation ? shared_window_.is_full(get_copy().tail.size(), uncommitted_bytes_)
                                   : shared_window_.is_full(reading_count_, reading_bytes_);
  return is_full && ((is_mutation && has_mirror_neighbour_) || neighbours_.has_active_neighbour(configuration_.volume));
}

bool OwnerPipeline::is_mirror_usage_outdated(Instant arrival_time, std::uint64_t byte_count) const {
  if (uncommitted_bytes_ + byte_count > kMaxBytesOnExpiredUsage &&
      mirror_usage_time_ + kAmpleMirrorUsageLifetime < arrival_time)
    return true;
  return mirror_usage_.free_bytes < uncommitted_bytes_ + kMaxMutationSize &&
         mirror_usage_time_ + kMirrorUsageLifetime < arrival_time;
}

bool OwnerPipeline::may_overfill_mirror(std::uint64_t byte_count) const {
  return !is_mirror_complete_ && uncommitted_bytes_ > 0 &&
         uncommitted_bytes_ + byte_count > mirror_usage_.get_write_limit();
}

std::uint64_t OwnerPipeline::get_credit_limit() const {
  return credit_.charges_overwrites() ? mirror_usage_.get_write_limit() : mirror_usage_.free_bytes;
}

Result<std::uint64_t> OwnerPipeline::measure_credit(const std::vector<Operation>& operations) {
  if (credit_.is_within_allowance(uncommitted_bytes_ + get_payload_size(operations)) || get_credit_limit() == 0)
    return 0;
  FHV_TRY_VALUE(return, byte_count,
                      measure_allocation(store_, configuration_, operations, credit_.charges_overwrites()));
  // Only what check_space exempts can exceed the limit.
  return byte_count <= get_credit_limit() ? byte_count : 0;
}

Task<> OwnerPipeline::wait_for_credit(std::uint64_t byte_count) {
  const ScopedAmount awaited(awaited_credit_bytes_, byte_count, progress_);
  schedule_flush();
  while (is_serving() && credit_.get_balance() < byte_count && byte_count <= get_credit_limit())
    co_await progress_.wait();
  if (!is_stopped_) schedule_flush();  // Gives the credit back unless the caller spends it at once.
}

void OwnerPipeline::charge_loop_time(Instant start_time) {
  const bool was_expired = used_loop_time_ >= kTimeSlice;
  used_loop_time_ += get_time() - start_time;
  if (!was_expired && used_loop_time_ >= kTimeSlice) scope_.spawn(renew_time_slice());
}

Task<> OwnerPipeline::renew_time_slice() {
  co_await sleep_for(0s);
  used_loop_time_ = {};
  progress_.notify_all();
}

Status OwnerPipeline::check_admission(const IoRequest& request) {
  if (!is_serving()) return make_detached_error(configuration_);
  std::uint64_t& epoch = client_epochs_[request.client];
  if (request.client_epoch < epoch) {
    return make_error(ErrorCode::fenced, "client epoch {} was superseded by epoch {}", request.client_epoch, epoch);
  }
  // The client's abandoned requests would otherwise keep their data in memory for as long as a limit delays them.
  if (std::exchange(epoch, request.client_epoch) < request.client_epoch) progress_.notify_all();
  return {};
}

Task<std::optional<Result<IoReply>>> OwnerPipeline::execute_mutation(const IoRequest& request, Priority priority,
                                                                     CachedReads& index_reads,
                                                                     const LogObserver* observe_log) {
  const StoreUsage usage = get_usage();
  OwnerTransaction transaction(store_, configuration_, &pending_keys_, usage.free_bytes, &clock_);
  Mutation mutation{transaction.get_sequence()};
  const Instant start_time = get_time();
  std::uint64_t credit_bytes = 0;
  Result<Bytes> result = index_reads.try_read([&]() -> Result<Bytes> {
    FHV_TRY_VALUE(return, outcome, run_command(transaction, configuration_, request));
    mutation.operations = transaction.take_operations();
    FHV_TRY(return, check_space(store_, configuration_, mutation.operations, usage));
    FHV_TRY_VALUE(return, byte_count, measure_credit(mutation.operations));
    credit_bytes = priority == Priority::cut ? 0 : byte_count;
    return std::move(outcome);
  });
  charge_loop_time(start_time);
  if (index_reads.has_missed()) {
    co_await index_reads.get_load();
    co_return std::nullopt;
  }
  if (!result) {
    if (result.error().code == ErrorCode::no_space) schedule_flush();  // Refreshes the mirror's free space.
    if (transaction.get_damaged_read() && co_await repair_index(*transaction.get_damaged_read()))
      co_return std::nullopt;
    // The refusal can depend on the volume's state, so it is confirmed like a read.
    const Future<bool> committed = wait_for_commit(mutation.sequence - 1);
    if (!co_await confirm_generation() || !co_await committed) co_return make_detached_error(configuration_);
    co_return std::unexpected(std::move(result.error()));
  }
  if (credit_bytes > credit_.get_balance()) {
    co_await wait_for_credit(credit_bytes);
    co_return std::nullopt;
  }
  const Footprint footprint = compute_footprint(configuration_.properties.kind, request.command, mutation.operations);
  // A reserved resend would recall the new grant, whose release would await a write that awaits the reservation.
  const bool is_grant_delayed =
      recent_writes_.has_reservations() &&
      recent_writes_.must_await_reservation(compute_granted_ranges(configuration_.properties.kind, request.command),
                                            get_time());
  const auto verdict =
      is_grant_delayed ? RecentWrites::Verdict::wait
                       : recent_writes_.admit_mutation(request.base, footprint, mutation.sequence, get_time(),
                                                       compute_key_access(configuration_.properties, request.command));
  if (verdict == RecentWrites::Verdict::wait) {
    co_await progress_.wait_until(recent_writes_.get_reservation_deadline());
    co_return std::nullopt;
  }
  if (verdict == RecentWrites::Verdict::refuse) {
    co_return make_error(ErrorCode::conflict,
                         "another connection may have written the same data of volume '{}' after sequence {}",
                         configuration_.properties.name, request.base->position.sequence);
  }
  const bool has_punch = std::ranges::count(mutation.operations, Operation::Type::punch_extent, &Operation::type) > 0;
  // A refusal by the export rules logs nothing, so it is confirmed like a read.
  const bool is_repeat = mutation.operations.empty();
  const bool needs_confirmation = is_repeat && !request.request_id->is_ordered;
  if (!mutation.operations.empty()) {
    if (priority == Priority::tenant) charge_limits(request, request.data.size());
    if (observe_log != nullptr) (*observe_log)(mutation.sequence, *result);
    credit_.spend_credit(credit_bytes);
    append_mutation(std::move(mutation));
    if (priority == Priority::maintenance && snapshot::starts_work(*snapshot::decode_command(request.snapshot_command)))
      scope_.spawn(report_snapshot_work(get_copy().get_last_sequence()));
  }
  if (!co_await wait_for_commit(get_copy().get_last_sequence()) ||
      (needs_confirmation && !co_await confirm_generation())) {
    co_return make_error(ErrorCode::unknown, "generation {} of volume '{}' ended before the write was on both copies",
                         configuration_.generation, configuration_.properties.name);
  }
  // The reply waits for the store's background work, so that a client cannot send punches faster than they complete.
  while (has_punch && is_active() && get_copy().is_punching) co_await sleep_for(kPunchPollInterval);
  co_return IoReply{.result = std::move(*result),
                    .next_base = request.base ? recent_writes_.advance_base(*request.base, committed_) : Sequence{},
                    .is_repeat = is_repeat};
}

Task<Status> OwnerPipeline::commit_operations(std::function<Result<std::vector<Operation>>(Transaction&)> plan) {
  for (CachedReads index_reads(store_); is_serving();) {
    const std::optional<Instant> hold_end = cut_hold_.find_deadline();
    if (hold_end || must_wait(/*is_mutation=*/true, Priority::control)) {
      co_await progress_.wait_until(hold_end.value_or(Instant::max()));
      continue;
    }
    OwnerTransaction transaction(store_, configuration_, &pending_keys_, get_usage().free_bytes, &clock_);
    Mutation mutation{transaction.get_sequence()};
    const Status status = index_reads.try_read([&]() -> Status {
      FHV_TRY_VALUE(return, operations, plan(transaction));
      if (transaction.get_error()) return std::unexpected(*transaction.get_error());
      mutation.operations = std::move(operations);
      std::ranges::move(transaction.take_operations(), std::back_inserter(mutation.operations));
      return check_space(store_, configuration_, mutation.operations, get_usage());
    });
    if (index_reads.has_missed()) {
      co_await index_reads.get_load();
      continue;
    }
    if (!status || mutation.operations.empty()) co_return status;
    append_mutation(std::move(mutation));
    if (co_await wait_for_commit(get_copy().get_last_sequence())) co_return Status();
    co_return make_error(ErrorCode::unknown, "generation {} ended before the commit", configuration_.generation);
  }
  co_return make_detached_error(configuration_);
}

void OwnerPipeline::set_extent_limit(std::uint64_t byte_count) {
  if (std::exchange(extent_limit_, byte_count) < byte_count) progress_.notify_all();
}

void OwnerPipeline::append_mutation(Mutation mutation) {
  const std::size_t payload_bytes = get_payload_size(mutation.operations);
  uncommitted_bytes_ += payload_bytes;
  written_bytes_ += payload_bytes;
  unsent_bytes_ += payload_bytes;
  mirror_link_.reserve_bytes(payload_bytes);
  mutation.changes_snapshots = std::ranges::any_of(mutation.operations, is_snapshot_set_operation);
  pending_keys_.add_mutation(mutation);
  store_.append(configuration_.volume, std::move(mutation));
  schedule_flush();
}

Task<Result<IoReply>> OwnerPipeline::execute_read(const IoRequest& request, Priority priority) {
  const Future<bool> confirmation = confirm_generation();
  Result<IoReply> reply;
  CachedReads index_reads(store_);
  for (std::optional<RepairOutcome> repair; is_active();) {
    OwnerTransaction transaction(store_, configuration_, nullptr, get_usage().free_bytes, &clock_);
    std::vector<Future<Result<Bytes>>> reads;
    std::size_t byte_count = 0;
    const Instant start_time = get_time();
    Result<Bytes> result = index_reads.try_read([&] {
      Result<Bytes> outcome = run_command(transaction, configuration_, request);
      if (!outcome) return outcome;
      for (const ExtentRange& range : transaction.get_attached_extents()) {
        reads.push_back(store_.read_extent(transaction.get_attached_view(), range));
        byte_count += range.length;
      }
      return outcome;
    });
    charge_loop_time(start_time);
    if (index_reads.has_missed()) {
      reply = make_detached_error(configuration_);  // The result if the generation ends during the load.
      co_await index_reads.get_load();
      while (used_loop_time_ >= kTimeSlice && is_active()) co_await progress_.wait();
      continue;
    }
    if (!result) {
      reply = std::unexpected(std::move(result.error()));
      if (transaction.get_damaged_read() && co_await repair_index(*transaction.get_damaged_read())) continue;
      break;
    }
    byte_count += result->size();
    if (priority == Priority::tenant) charge_limits(request, byte_count + transaction.get_charged_bytes());
    const ScopedAmount reading(reading_bytes_, byte_count, progress_), counted(reading_count_, 1, progress_);
    reply = IoReply{.result = std::move(*result)};
    for (const Future<Result<Bytes>>& read : reads) {
      Result<Bytes> data = co_await read;
      if (!data) {
        // A lack of descriptors passes by itself, and a snapshot can be deleted. Otherwise the mirror supplies the
        // data.
        const ErrorCode code = data.error().code;
        const bool is_damage = code != ErrorCode::busy && code != ErrorCode::not_found;
        reply = make_error(is_damage ? ErrorCode::corrupt : code, "{}", data.error().message);
        break;
      }
      reply->data.push_back(std::move(*data));
    }
    if (!is_corrupt(reply)) break;
    if (!repair) {
      repair = co_await repair_extents(transaction.get_attached_extents(), priority);
      continue;
    }
    if (repair == RepairOutcome::supplied) co_await give_up_copy();
    // The data may exist on another node, so the failure is not final.
    if (repair != RepairOutcome::incomplete && is_active()) reply.error().code = ErrorCode::busy;
    break;
  }
  if (!co_await confirmation || (is_corrupt(reply) && !is_active())) co_return make_detached_error(configuration_);
  co_return reply;
}

StoreUsage OwnerPipeline::get_usage() {
  StoreUsage usage = intersect_usage(store_.get_usage(configuration_.volume), mirror_usage_);
  usage.free_bytes -= std::min<std::uint64_t>(usage.free_bytes, uncommitted_bytes_);
  return usage;
}

Instant OwnerPipeline::get_debt_end() const {
  return std::max(iops_limiter_.get_next_start(), bandwidth_limiter_.get_next_start());
}

// Like a further shard, a root does not wait for the debt that other shards have added since its last request.
Instant OwnerPipeline::get_next_start() const {
  return std::max(std::min(own_next_start_, get_debt_end()), shared_next_start_);
}

LimitDebt OwnerPipeline::get_limit_debt() const {
  return has_parent(configuration_.properties) ? LimitDebt() : LimitDebt{get_debt_end()};
}

void OwnerPipeline::inherit_debt(LimitDebt debt) {
  iops_limiter_.delay_until(debt.end);
  bandwidth_limiter_.delay_until(debt.end);
  own_next_start_ = get_debt_end();
}

void OwnerPipeline::charge_limits(const IoRequest& request, std::size_t byte_count) {
  const VolumeProperties& properties = configuration_.properties;
  if (get_limits(properties) == RateLimits{} || is_charged_by_range(properties.kind, request)) return;
  iops_limiter_.charge(1);
  bandwidth_limiter_.charge(byte_count);
  own_next_start_ = get_debt_end();
  if (events_.on_charge && !is_stopped_) events_.on_charge(byte_count);
}

Instant OwnerPipeline::charge_shard(std::uint64_t request_count, std::uint64_t byte_count) {
  iops_limiter_.charge(request_count);
  bandwidth_limiter_.charge(byte_count);
  return get_debt_end();
}

void OwnerPipeline::set_limits(RateLimits limits, Instant next_start) {
  const Instant previous_start = get_next_start();
  iops_limiter_.set_rate(limits.iops);
  bandwidth_limiter_.set_rate(limits.bandwidth);
  shared_next_start_ = next_start;
  if (get_next_start() < previous_start) progress_.notify_all();
}

}  // namespace fhv
