#include "node/registry/entry_service.h"

#include "base/try.h"
#include "node/node_context.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxBatchBytes = 64 * kKiB;
// A tenant's event with a later time would outlast all others of its type.
constexpr std::uint64_t kMaxClockSkewMs = 24ULL * 3600 * 1000;

}  // namespace

EntryService::EntryService(NodeContext& node, std::vector<EntrySlot> slots)
    : node_(node), table_(node.store, std::move(slots)), writer_(node.transport, node.self.name) {}

void EntryService::start(Dispatcher& dispatcher) {
  using enum Identity::Role;
  dispatcher.add_handler<StoreEntriesRequest>(administrator, [this](StoreEntriesRequest request, const Identity&) {
    return store_entries(std::move(request.entries));
  });
  dispatcher.add_handler<ReadEntriesRequest>(
      administrator, [this](ReadEntriesRequest request, const Identity&) { return read_entries(std::move(request)); });
  dispatcher.add_handler<HandOverEntriesRequest>(
      administrator, [this](HandOverEntriesRequest, const Identity&) { return hand_over_entries(); });
  dispatcher.add_handler<AppendAuditEventRequest>(tenant, std::bind_front(&EntryService::append_audit_event, this));
  scope_.spawn(run_triggers());
  scope_.spawn(run_copies());
}

void EntryService::write_entry(AdminEntry entry) {
  const std::string key = entry.key;
  table_.merge_entry(std::move(entry));
  last_write_ = node_.store.sync();
  queue_entry(key);
}

void EntryService::queue_entry(const std::string& key) {
  queued_keys_.emplace(table_.find_entry(key)->group, key);
  queued_.notify_all();
}

// A crash must not take back what a reader has seen.
Task<Result<EntriesReply>> EntryService::read_entries(ReadEntriesRequest request) {
  if (flush_) flush_();
  EntriesReply reply = table_.read_entries(request);
  co_await last_write_;
  co_return reply;
}

Task<Result<EntriesReply>> EntryService::store_entries(std::vector<AdminEntry> entries) {
  if (node_.disk_check.get_drains().is_self_leaving())
    co_return make_error(ErrorCode::wrong_state, "node {} is being drained, or is retired", node_.self.name);
  if (node_.store.get_usage().free_bytes == 0)
    co_return make_error(ErrorCode::no_space, "node {} is full", node_.self.name);
  if (std::ranges::count(entries, "", &AdminEntry::key) > 0)
    co_return make_error(ErrorCode::invalid_argument, "an entry has an empty key");
  EntriesReply reply;
  for (AdminEntry& entry : entries) {
    const AdminEntry* stored = table_.find_entry(entry.key);
    if (stored != nullptr && stored->version > entry.version) reply.entries.push_back(*stored);
    if (table_.merge_entry(std::move(entry))) has_queued_all_ = false;
  }
  co_await node_.store.sync();
  co_return reply;
}

Task<Result<EntriesReply>> EntryService::append_audit_event(AppendAuditEventRequest request, const Identity& identity) {
  AuditEvent& event = request.event;
  event.credential = identity.name;
  // It could otherwise claim the shares of other tenants.
  if (identity.role == Identity::Role::tenant) event.tenant.clear();
  const bool is_tenant = identity.role == Identity::Role::tenant || !event.tenant.empty();
  const AdminEntry entry{
      make_audit_key(is_tenant ? EntryType::tenant_audit : EntryType::operator_audit, event.unix_ms, event.id),
      event.outcome ? 2U : 1U, get_entry_group(event.id), std::move(request.subjects), encode(event)};
  if (const std::size_t size = estimate_entry_size(entry); size > kMaxAuditEventSize) {
    co_return make_error(ErrorCode::invalid_argument, "an audit event of {} bytes exceeds the limit of {}", size,
                         kMaxAuditEventSize);
  }
  if (is_tenant && event.unix_ms > get_unix_milliseconds() + kMaxClockSkewMs)
    co_return make_error(ErrorCode::invalid_argument, "the time {} ms of an audit event is in the future",
                         event.unix_ms);
  FHV_TRY(co_return, co_await store_entries({entry}));
  co_return EntriesReply{};
}

Task<Result<EmptyReply>> EntryService::hand_over_entries() {
  if (flush_) flush_();
  if (!std::exchange(has_queued_all_, true)) queue_all_entries();
  while (!queued_keys_.empty()) {
    queued_.notify_all();
    co_await batch_ended_.wait();
    // A node that lists no other one has nowhere to copy to.
    if (!last_batch_ && last_batch_.error().code == ErrorCode::unsupported) break;
    FHV_TRY(co_return, last_batch_);
  }
  co_return EmptyReply{};
}

void EntryService::queue_all_entries() {
  for (const std::string& key : table_.list_keys()) queue_entry(key);
}

Task<> EntryService::run_triggers() {
  for (Instant repair_time = get_time() + draw_jitter(node_.options.entry_repair_interval);;) {
    if (!std::exchange(has_queued_all_, node_.intent.is_draining) && node_.intent.is_draining) queue_all_entries();
    if (departure_count_ != node_.disk_check.get_drains().get_departure_count()) {
      departure_count_ = node_.disk_check.get_drains().get_departure_count();
      departure_keys_.insert(table_.list_keys().begin(), table_.list_keys().end());
      queue_all_entries();
      if (departure_keys_.empty()) node_.disk_check.get_drains().confirm_copies(departure_count_);
    }
    if (co_await node_.intent_changed.wait_until(repair_time)) continue;
    queue_all_entries();
    repair_time = get_time() + node_.options.entry_repair_interval;
  }
}

Task<> EntryService::run_copies() {
  for (Backoff backoff(1s, 60s);;) {
    while (queued_keys_.empty()) co_await queued_.wait();
    last_batch_ = co_await copy_batch();
    // A node that lists no other one has nowhere to copy to.
    if (!last_batch_ && last_batch_.error().code == ErrorCode::unsupported) departure_keys_.clear();
    if (departure_keys_.empty()) node_.disk_check.get_drains().confirm_copies(departure_count_);
    batch_ended_.notify_all();
    if (last_batch_) {
      backoff = Backoff(1s, 60s);
    } else {
      co_await queued_.wait_for(backoff.draw_delay());
    }
  }
}

// A key stays queued until its latest version is copied.
Task<Status> EntryService::copy_batch() {
  const EntryGroup group = queued_keys_.begin()->first;
  StoreEntriesRequest request;
  std::size_t byte_count = 0;
  for (auto position = queued_keys_.begin();
       position != queued_keys_.end() && position->first == group && byte_count < kMaxBatchBytes;) {
    const AdminEntry* entry = table_.find_entry(position->second);
    if (entry == nullptr) departure_keys_.erase(position->second);
    position = entry == nullptr ? queued_keys_.erase(position) : std::next(position);
    if (entry != nullptr) byte_count += estimate_entry_size(request.entries.emplace_back(*entry));
  }
  if (request.entries.empty()) co_return Status();
  co_await last_write_;
  const std::uint64_t departure_count = departure_count_;
  FHV_TRY_VALUE(co_return, superseding_entries, co_await writer_.send_request(group, request));
  // A receiver can have left since it stored the batch.
  if (departure_count != departure_count_) request.entries.clear();
  for (const AdminEntry& sent : request.entries) {
    departure_keys_.erase(sent.key);
    const AdminEntry* entry = table_.find_entry(sent.key);
    if (entry == nullptr || entry->version == sent.version) queued_keys_.erase({group, sent.key});
  }
  for (AdminEntry& entry : superseding_entries) table_.merge_entry(std::move(entry));
  co_return Status();
}

}  // namespace fhv
