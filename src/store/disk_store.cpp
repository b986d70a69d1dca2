#include "store/disk_store.h"

#include <variant>

#include "base/log.h"
#include "base/try.h"
#include "io/background.h"
#include "store/change_scan.h"
#include "store/extent_reader.h"
#include "store/index_salvage.h"
#include "store/key_scanner.h"
#include "store/merge_steps.h"
#include "store/packed_changes.h"
#include "store/part_checksums.h"
#include "store/reclaimer.h"
#include "store/recovery.h"
#include "store/snapshot_key_scanner.h"
#include "store/snapshots.h"
#include "store/write_admission.h"

namespace fhv::store {
namespace {

WriteChecksums compute_write_checksums(std::span<const Bytes> writes) {
  WriteChecksums checksums;
  for (const Bytes& bytes : writes) {
    for (std::uint64_t offset = 0; offset < bytes.size(); offset += kMaxChecksummedSize) {
      const Bytes part = bytes.slice(offset, std::min(kMaxChecksummedSize, bytes.size() - offset));
      checksums.push_back(compute_extent_checksum(compute_payload_checksum({&part, 1})));
    }
  }
  return checksums;
}

constexpr Duration kFullMergeRetryInterval = 100ms;
// A read of changes verifies parents of up to this multiple of its bytes, plus the second amount. Garbage collection
// leaves no segment that is sparser than that.
constexpr std::uint64_t kMaxParentAmplification = 8, kMinParentBudget = 2 * kMiB;

template <typename T>
Task<T> await_future(Future<T> future) {
  co_return co_await future;
}

class DiskStore final : public Store {
 public:
  DiskStore(Directory directory, std::unique_ptr<Database> database, std::uint64_t capacity_bytes)
      : directory_(std::move(directory)),
        database_(std::move(database)),
        files_(directory_, index_.get_segment_usage(), worker_, capacity_bytes) {}

  ~DiskStore() override {
    scope_.cancel();
    background_scanner_.reset();
    key_scanner_.reset();
    reclaimer_.reset();
    loader_.reset();
    checkpointer_.reset();
    streams_.reset();
    database_->cancel_compactions();
    worker_.close();
  }

  Status start(const DiskStoreOptions& options) {
    Result<RecoveryResult> recovered = recover_store(directory_, *database_, index_, catalog_);
    if (!recovered) return std::unexpected(recovered.error());
    recovered_log_offset_ = round_up(recovered->recovered_end, kBlockPayloadSize);
    damaged_tails_ = std::move(recovered->damaged_tails);
    streams_.emplace(files_, index_.get_segment_usage(), worker_,
                     StreamWriter::Options{recovered->log_segment, recovered->log_file},
                     BulkWriter::Options{recovered->bulk_segment, options.merge_write_interval});
    const Components components = get_components();
    checkpointer_.emplace(components, recovered->checkpoint_number, options);
    admission_.emplace(components, *checkpointer_);
    loader_.emplace(*database_, index_, catalog_, worker_);
    reader_.emplace(*this, catalog_, index_, *loader_, *streams_);
    key_scanner_.emplace(*this);
    background_scanner_.emplace(*database_, directory_.get_layout(), index_, catalog_, worker_);
    reclaimer_.emplace(components, *checkpointer_, *loader_, recovered->damaged_ranges);
    return {};
  }

  Future<Done> sync() override { return streams_->get_log().sync(); }
  void set_sync_observer(SyncObserver observer) override { streams_->get_log().set_sync_observer(std::move(observer)); }
  std::uint64_t get_recovered_log_offset() override { return recovered_log_offset_; }
  std::uint64_t get_modification_count() override { return modification_count_; }
  StoreUsage measure_usage() override { return admission_->get_usage(); }
  Duration admit_write(VolumeId volume, std::uint64_t byte_count) override {
    return admission_->admit_write(volume, byte_count);
  }
  Future<Done> take_checkpoint() override { return start_task(scope_, checkpointer_->require_checkpoint()); }
  void set_damage_observer(const DamageObserver& observer) override { reclaimer_->set_damage_observer(observer); }
  std::map<std::string, Bytes> load_metadata() override { return require_success(catalog_.load_metadata()); }
  std::optional<Bytes> find_metadata(const std::string& key) override {
    return require_success(catalog_.find_metadata(key));
  }
  void put_metadata(const std::string& key, Bytes value) override { modify(MetadataRecord{key, std::move(value)}); }
  const CopyState& get_copy(VolumeId volume) override { return catalog_.get_copy(volume).state; }

  void append(VolumeId volume, Mutation mutation) override {
    FHV_CHECK(mutation.sequence == get_copy(volume).get_last_sequence() + 1);
    damaged_tails_.erase(volume);
    streams_->get_scheduler().record_tenant_activity();
    LogRecord record = AppendRecord{volume, std::move(mutation)};
    Mutation& logged = std::get<AppendRecord>(record).mutation;
    for (Operation& operation : logged.operations) detach_extent_data(operation, extent_data_);
    std::get<AppendRecord>(record).checksums = compute_write_checksums(extent_data_);
    const Position data_position = streams_->get_log().write_record(record, extent_data_);
    attach_extent_data(logged, [data = extent_data_.begin()](std::size_t) mutable { return std::move(*data++); });
    extent_data_.clear();
    execute(std::move(record), data_position);
  }

  void apply(VolumeId volume, Sequence through) override {
    FHV_CHECK(through <= get_copy(volume).get_last_sequence());
    if (through > get_copy(volume).applied) modify(ApplyRecord{volume, through});
  }

  void truncate(VolumeId volume, Sequence last_kept) override {
    FHV_CHECK(last_kept >= get_copy(volume).applied);
    if (last_kept < get_copy(volume).get_last_sequence()) modify(TruncateRecord{volume, last_kept});
  }

  void skip_to(VolumeId volume, Sequence through) override {
    FHV_CHECK(get_copy(volume).tail.empty() && through > get_copy(volume).applied);
    damaged_tails_.erase(volume);
    modify(SkipRecord{volume, through});
  }

  // The mutations are merged from where their data is. After a crash in between, a transfer supplies them again.
  void apply_damaged_tail(VolumeId volume, Sequence through) override {
    const auto entry = damaged_tails_.extract(volume);
    const Sequence last_sequence = get_copy(volume).get_last_sequence();
    if (!entry || through <= last_sequence || entry.mapped().front().mutation.sequence != last_sequence + 1) return;
    through = std::min(through, entry.mapped().back().mutation.sequence);
    apply(volume, last_sequence);
    for (auto& [mutation, data] : std::span(entry.mapped()).first(through - last_sequence)) {
      MergeRecord record{volume, {}, data.get_range().position};
      for (Operation& operation : mutation.operations)
        record.changes.push_back({mutation.sequence, std::move(operation)});
      modify(std::move(record));
    }
    std::vector<Gap> gaps = get_copy(volume).gaps;
    skip_to(volume, through);
    set_gaps(volume, std::move(gaps));
  }

  void set_gaps(VolumeId volume, std::vector<Gap> gaps) override {
    if (!gaps.empty() || !get_copy(volume).gaps.empty()) modify(GapsRecord{volume, std::move(gaps)});
  }

  void raise_tombstone_horizon(VolumeId volume, Sequence horizon) override {
    if (horizon > get_copy(volume).tombstone_horizon) modify(HorizonRecord{volume, horizon});
  }

  void merge_snapshots(VolumeId volume, const SnapshotSet& snapshots) override {
    if (auto change = plan_snapshot_merge(get_copy(volume), snapshots)) modify(MergeRecord{volume, {*change}});
  }

  Future<Done> merge(VolumeId volume, std::vector<Change> changes) override {
    return start_task(scope_, run_unpacked_merge(volume, std::move(changes)));
  }

  Task<Status> merge_packed_changes(VolumeId volume, PackedChanges changes, IoClass io_class) override {
    const std::size_t size = get_total_size(changes.payload);
    return start_merge(volume, std::move(changes.batch), size,
                       Payload{std::move(changes.payload), changes.payload_checksum}, io_class);
  }

  Task<std::unique_ptr<IncomingPayload>> open_payload(VolumeId volume, std::uint64_t size, IoClass io_class) override {
    const auto token = catalog_.start_merge(volume);
    co_await wait_for_merge_space(volume, size, *token);
    Reservation reservation = co_await streams_->get_bulk().reserve_payload(size);
    co_return std::make_unique<ReservedPayload>(*this, volume, std::move(reservation), io_class);
  }

  void drop(VolumeId volume) override {
    discard_pending_changes(volume);
    if (access_copy(volume).content.id != 0) modify(DropRecord{volume});
  }

  void rename_copy(VolumeId volume, VolumeId target) override {
    FHV_CHECK(volume != target && get_copy(volume).tail.empty());
    for (const VolumeId id : {volume, target}) discard_pending_changes(id);
    modify(RenameRecord{volume, target});
  }

  Future<Done> prefetch_tail(VolumeId volume) override { return loader_->prefetch_tail(volume); }
  void begin_cached_reads() override { loader_->begin_cached_reads(); }
  std::optional<Future<Done>> end_cached_reads() override {
    const std::optional<Future<Done>> load = loader_->end_cached_reads(), scan = key_scanner_->take_awaited_scan();
    return scan ? scan : load;
  }

  Result<std::optional<Bytes>> get_value(ContentView view, std::string_view key) override {
    const Copy& copy = access_copy(view.volume);
    if (view.snapshot == kHead) return loader_->run_read([&] { return index_.get_value(copy.content.id, key); });
    FHV_TRY(return, check_snapshot(copy.state, view.snapshot));
    return loader_->run_read([&] { return index_.get_snapshot_value(copy.content, copy.layers, view, key); });
  }

  Result<std::vector<KeyValue>> scan_keys(ContentView view, std::string_view start, std::string_view end,
                                          std::size_t max_count) override {
    if (view.snapshot != kHead && loader_->is_restricted())
      return key_scanner_->scan_keys(access_copy(view.volume).content.id, view, start, end, max_count);
    if (view.snapshot != kHead) return scan_snapshot_keys(*this, view, start, end, max_count);
    return loader_->run_read(
        [&] { return index_.scan_keys(access_copy(view.volume).content.id, start, end, max_count); });
  }

  Future<Result<Bytes>> read_extent(ContentView view, ExtentRange range) override {
    streams_->get_scheduler().record_tenant_activity();
    checkpointer_->record_activity();
    return start_task(scope_, reader_->read_extent(view, range));
  }

  std::optional<Future<Done>> find_stepped_read(VolumeId volume) override { return reader_->find_stepped_read(volume); }

  Result<std::vector<ExtentRange>> list_extents(ContentView view, ExtentRange range, std::size_t max_count) override {
    if (view.snapshot != kHead) return list_changed_extents(*this, view, clamp_range(range), 0, max_count);
    const Copy& copy = access_copy(view.volume);
    return loader_->run_read(
        [&] { return index_.list_extents(copy.content.id, copy.punches, clamp_range(range), max_count); });
  }

  Result<std::vector<RemoteExtent>> list_remote_extents(ContentView view, ExtentRange range) override {
    return reader_->list_remote_extents(view, range);
  }

  Future<Result<ChangeBatch>> read_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) override {
    Result<ChangePlan> plan = plan_read(volume, range, max_bytes);
    return start_task(scope_, unpack_read_changes(read_planned_changes(std::move(plan), IoClass::repair, false)));
  }

  Task<Result<PackedChanges>> read_packed_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes,
                                                  IoClass io_class) override {
    Result<ChangePlan> plan = plan_read(volume, range, max_bytes);
    // A repair chooses among the copies by their checksums. A scrub or an offload has no use for them.
    const bool needs_checksums = io_class == IoClass::repair;
    return await_future(start_task(scope_, read_planned_changes(std::move(plan), io_class, needs_checksums)));
  }

  Task<Result<StreamedChanges>> read_streamed_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes,
                                                      IoClass io_class, ExtentFilter filter) override {
    Result<ChangePlan> plan = plan_read(volume, range, max_bytes);
    return await_future(start_task(scope_, stream_planned_changes(std::move(plan), io_class, std::move(filter))));
  }

  Result<ChangeBatch> list_changes(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) override {
    Result<ChangeBatch> batch = run_scan(store::list_changes, volume, range, max_bytes);
    if (batch && !range.is_flattened) batch->snapshots = export_snapshots(get_copy(volume));
    return batch;
  }

  Result<std::vector<ChangeChunk>> split_changes(VolumeId volume, const ChangeRange& range, std::size_t chunk_bytes,
                                                 std::size_t max_count) override {
    return run_scan(store::split_changes, volume, range, chunk_bytes, max_count);
  }

  std::optional<Future<Result<ChangeBatch>>> start_key_listing(VolumeId volume, const ChangeRange& range,
                                                               std::size_t max_bytes) override {
    checkpointer_->record_activity();
    return background_scanner_->start_key_listing(volume, range, std::max<std::size_t>(max_bytes, 1));
  }

  std::optional<Future<Result<std::vector<ChangeChunk>>>> start_key_split(VolumeId volume, const ChangeRange& range,
                                                                          std::size_t chunk_bytes,
                                                                          std::size_t max_count) override {
    checkpointer_->record_activity();
    return background_scanner_->start_key_split(volume, range, chunk_bytes, max_count);
  }

  Future<Done> run_background_job(std::move_only_function<void()> job) override {
    return EventLoop::get_current().run_background(std::move(job));
  }

 private:
  using Reservation = std::unique_ptr<BulkWriter::Reservation>;
  // The extent data of a merge.
  using MergeData = std::variant<Payload, Reservation>;

  class ReservedPayload final : public IncomingPayload {
   public:
    ReservedPayload(DiskStore& store, VolumeId volume, Reservation reservation, IoClass io_class)
        : store_(store), volume_(volume), reservation_(std::move(reservation)), io_class_(io_class) {}
    std::shared_ptr<PayloadWriter> get_writer() override { return reservation_->get_writer(); }
    Task<Status> merge_changes(ChangeBatch batch) override {
      const std::uint64_t size = reservation_->get_writer()->get_range().length;
      return store_.start_merge(volume_, std::move(batch), size, std::move(reservation_), io_class_);
    }

   private:
    DiskStore& store_;
    VolumeId volume_;
    Reservation reservation_;
    IoClass io_class_;
  };

  Components get_components() { return {*database_, index_, catalog_, files_, *streams_, worker_}; }

  Result<ChangePlan> plan_read(VolumeId volume, const ChangeRange& range, std::size_t max_bytes) {
    Result<ChangePlan> plan = run_scan(plan_changes, volume, range, max_bytes);
    if (plan && !range.is_flattened) plan->batch.snapshots = export_snapshots(get_copy(volume));
    return plan;
  }

  const Copy& access_copy(VolumeId volume) {
    checkpointer_->record_activity();
    return catalog_.get_copy(volume);
  }

  void discard_pending_changes(VolumeId volume) {
    catalog_.discard_merges(volume);
    damaged_tails_.erase(volume);
  }

  // `scan` is a function of change_scan.h.
  template <typename T, typename... Limits>
  Result<T> run_scan(Result<T> (*scan)(ContentIndex&, const ContentSummary&, const Layers&, const ChangeRange&,
                                       Limits...),
                     VolumeId volume, const ChangeRange& range, Limits... limits) {
    if (range.is_flattened) FHV_TRY(return, check_snapshot(get_copy(volume), range.through));
    FHV_TRY_VALUE(return, prefix, loader_->complete_punches(volume, range));
    const Copy& copy = access_copy(volume);
    return loader_->run_read([&] { return scan(index_, copy.content, copy.layers, prefix, limits...); });
  }

  void modify(LogRecord record) {
    const Position position = streams_->get_log().write_record(record);
    execute(std::move(record), position);
  }

  void execute(LogRecord&& record, Position data_position) {
    ++modification_count_;
    require_success(catalog_.execute_record(std::move(record), data_position));
    checkpointer_->record_activity();
  }

  Task<Done> run_unpacked_merge(VolumeId volume, std::vector<Change> changes) {
    Payload payload;
    for (Change& change : changes) detach_extent_data(change.operation, payload.parts);
    require_success(co_await run_merge(volume, std::move(changes), std::move(payload), IoClass::repair));
    co_return Done{};
  }

  Task<Status> start_merge(VolumeId volume, ChangeBatch batch, std::size_t size, MergeData data, IoClass io_class) {
    if (Status status = check_payload_size(batch, size); !status)
      return await_future(Future<Status>::make_ready(status));
    if (batch.snapshots) merge_snapshots(volume, *batch.snapshots);
    return await_future(start_task(scope_, run_merge(volume, std::move(batch.changes), std::move(data), io_class)));
  }

  Task<> wait_for_merge_space(VolumeId volume, std::size_t size, const MergeToken& token) {
    while (size > 0 && !token.is_discarded) {
      // A merge that no longer fits waits for a deletion or a drop, and leaves the reserve alone.
      const Duration delay =
          size > measure_usage().get_write_limit() ? kFullMergeRetryInterval : admit_write(volume, size);
      if (delay == Duration()) break;
      co_await sleep_for(delay);
    }
  }

  // The extent data is durable in the bulk stream before the log refers to it, so no sync of the log waits for it.
  Task<Status> run_merge(VolumeId volume, std::vector<Change> changes, MergeData data, IoClass io_class) {
    const auto token = catalog_.start_merge(volume);
    std::optional<SegmentUsage::Pin> pin;
    if (auto* reservation = std::get_if<Reservation>(&data)) {
      FHV_TRY_VALUE(co_return, written,
                    co_await streams_->get_bulk().complete_payload(std::move(*reservation), io_class));
      pin.emplace(std::move(written));
    } else if (const std::size_t size = get_total_size(std::get<Payload>(data).parts); size > 0) {
      co_await wait_for_merge_space(volume, size, *token);
      if (token->is_discarded) co_return Status();
      const auto write = streams_->get_bulk().write_payload(std::get<Payload>(std::move(data)), io_class);
      FHV_TRY_VALUE(co_return, written, co_await write);
      pin.emplace(std::move(written));
    }
    const Position data_position = pin ? pin->get_range().position : streams_->get_bulk().get_end();
    const bool uses_worker = has_many_keys(changes);
    std::vector<MergeStep> steps;
    if (uses_worker) {
      auto prepare_steps = [=, copy = catalog_.get_copy(volume).content.id, changes = std::move(changes)]() mutable {
        std::vector<MergeStep> prepared = split_merge(volume, std::move(changes), data_position);
        for (MergeStep& step : prepared) {
          prepare_merge_step(step, copy);
          yield_cpu_periodically();
        }
        return prepared;
      };
      steps = co_await worker_.run(std::move(prepare_steps), io_class);
    } else {
      steps = split_merge(volume, std::move(changes), data_position);
    }
    // Merges take turns, so that one pass of the event loop has one step, however many are in progress.
    const Future<Done> finished, previous = std::exchange(last_merge_, finished);
    if (!previous.is_ready()) {
      co_await previous;
      co_await sleep_for(0s);
    }
    for (MergeStep& step : steps) {
      co_await run_merge_step(volume, step, *token);
      if (token->is_discarded) break;
      if (&step != &steps.back()) co_await sleep_for(0s);
    }
    finished.set_value({});
    checkpointer_->record_activity();
    // Freeing the changes takes milliseconds.
    if (uses_worker) std::ignore = run_background_job([steps = std::move(steps)]() mutable { steps.clear(); });
    co_return Status();
  }

  Task<> run_merge_step(VolumeId volume, MergeStep& step, const MergeToken& token) {
    co_await checkpointer_->wait_for_capacity();
    bool adopts_keys = false;
    if (step.keys) {
      co_await loader_->load_entries(
          [&] { adopts_keys = index_.can_adopt_keys(catalog_.get_copy(volume).content, *step.keys); });
    }
    if (!adopts_keys) co_await loader_->load_merged_entries(volume, step.get_changes());
    if (token.is_discarded) co_return;
    if (step.encoded_record.empty()) step.encoded_record = encode_chain(step.record);
    const Position position = streams_->get_log().write_encoded_record(step.encoded_record);
    if (!adopts_keys) co_return execute(std::move(step.record), position);
    ++modification_count_;
    catalog_.adopt_keys(volume, std::move(*step.keys));
    checkpointer_->record_activity();
  }

  // The caller must pin the plan's pieces again before it suspends.
  Task<> add_part_checksums(ChangePlan& plan, IoClass io_class) {
    if (plan.parts.empty()) co_return;
    const auto pins = streams_->pin_segments(sort_pieces(plan.pieces, directory_.get_layout()));
    const std::uint64_t max_bytes = kMaxParentAmplification * plan.extent_bytes + kMinParentBudget;
    const std::vector<std::uint32_t> checksums =
        co_await compute_part_checksums(get_components(), std::move(plan.parts), max_bytes, io_class);
    for (std::size_t index = 0; index < checksums.size(); ++index)
      plan.batch.changes[plan.part_indexes[index]].operation.checksum = checksums[index];
  }

  Task<Result<PackedChanges>> read_planned_changes(Result<ChangePlan> plan, IoClass io_class, bool needs_checksums) {
    if (!plan) co_return std::unexpected(plan.error());
    if (needs_checksums) co_await add_part_checksums(*plan, io_class);
    FHV_TRY_VALUE(co_return, payload,
                  co_await streams_->read_payload(std::move(plan->pieces), plan->extent_bytes, io_class));
    co_return PackedChanges{std::move(plan->batch), std::move(payload.parts), *payload.checksum};
  }

  Task<Result<StreamedChanges>> stream_planned_changes(Result<ChangePlan> plan, IoClass io_class, ExtentFilter filter) {
    if (!plan) co_return std::unexpected(plan.error());
    co_await add_part_checksums(*plan, io_class);
    if (filter) plan->select_pieces(filter);
    auto reader = co_await streams_->open_reader(std::move(plan->pieces), plan->extent_bytes, io_class);
    co_return StreamedChanges{std::move(plan->batch), std::move(reader)};
  }

  static Task<Result<ChangeBatch>> unpack_read_changes(Task<Result<PackedChanges>> read) {
    FHV_TRY_VALUE(co_return, changes, co_await read);
    co_return unpack_changes(std::move(changes));
  }

  Directory directory_;
  std::unique_ptr<Database> database_;
  ContentIndex index_{*database_, directory_.get_layout()};
  Catalog catalog_{index_};
  Worker worker_;
  SegmentFiles files_;
  std::optional<Streams> streams_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<WriteAdmission> admission_;
  std::optional<IndexLoader> loader_;
  std::optional<ExtentReader> reader_;
  std::optional<SnapshotKeyScanner> key_scanner_;
  std::optional<KeyScanner> background_scanner_;
  std::optional<Reclaimer> reclaimer_;

  DamagedTails damaged_tails_;
  std::uint64_t recovered_log_offset_ = 0;
  std::uint64_t modification_count_ = 0;
  Future<Done> last_merge_ = Future<Done>::make_ready({});
  ByteChain extent_data_;  // Reused by append.
  TaskScope scope_;
};

Result<std::unique_ptr<Store>> open_store(const DiskStoreOptions& options, bool& needs_salvage) {
  FHV_TRY_VALUE(return, directory, Directory::open(options, format_index));
  const std::filesystem::path index_path = directory.get_index_path();
  const bool was_marked = Database::is_marked_damaged(index_path);
  // The store can still serve whatever does not need the damaged entries.
  if (const Status status = salvage_index(index_path, directory.get_layout()); !status) {
    log_message(LogLevel::error, "cannot salvage {}: {}", resolve_descriptor_paths(index_path), status.error().message);
  }
  auto result = [&]() -> Result<std::unique_ptr<Store>> {
    FHV_TRY_VALUE(return, database, Database::open(index_path, /*should_create=*/false));
    auto store = std::make_unique<DiskStore>(directory, std::move(database), options.capacity_bytes);
    FHV_TRY(return, store->start(options));
    return store;
  }();
  needs_salvage = !result && !was_marked && Database::is_marked_damaged(index_path);
  return result;
}

}  // namespace
}  // namespace fhv::store

namespace fhv {

Result<std::unique_ptr<Store>> open_disk_store(const DiskStoreOptions& options) {
  bool needs_salvage = false;
  Result<std::unique_ptr<Store>> result = store::open_store(options, needs_salvage);
  return needs_salvage ? store::open_store(options, needs_salvage) : std::move(result);
}

}  // namespace fhv
