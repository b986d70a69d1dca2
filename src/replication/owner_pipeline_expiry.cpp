// The owner pipeline's removal of expired request records, which can count against a volume's quota, and its
// updates of an idle volume's stored clock.

#include "base/try.h"
#include "replication/owner_pipeline.h"
#include "replication/space_check.h"
#include "store/cached_reads.h"
#include "volume/kind_traits.h"
#include "volume/snapshot/executor.h"

namespace fhv {
namespace {

constexpr Duration kFirstSweepDelay = 2s;  // Keeps the sweep out of a handoff.
constexpr Duration kSweepInterval = 1h;
constexpr Duration kPageInterval = 5ms;

}  // namespace

Task<> OwnerPipeline::run_periodic_maintenance() {
  const auto sweep_records = [this](RequestRecordType type) {
    return commit_pages([type](OwnerTransaction& transaction, const std::string& cursor) {
      return expire_record_page(transaction, type, cursor);
    });
  };
  const bool sweeps_records = get_kind_traits(configuration_.properties.kind).charges_stored_results;
  co_await sleep_for(kFirstSweepDelay);
  while (is_serving()) {
    if (sweeps_records) co_await sweep_records(RequestRecordType::eviction);
    co_await sleep_for(kSweepInterval);
    if (sweeps_records) co_await sweep_records(RequestRecordType::slot);
    co_await commit_pages([this](OwnerTransaction& transaction, const std::string&) {
      clock_.update_stored_time(transaction);
      return std::string();
    });
  }
}

Task<> OwnerPipeline::commit_pages(std::function<std::string(OwnerTransaction&, const std::string& cursor)> run_page) {
  std::string cursor;
  for (std::optional<CachedReads> index_reads(store_); is_serving(); co_await sleep_for(kPageInterval)) {
    if (must_wait(/*is_mutation=*/true, Priority::maintenance) || cut_hold_.find_deadline() > get_time()) continue;
    OwnerTransaction transaction(store_, configuration_, &pending_keys_, get_usage().free_bytes, &clock_);
    Mutation mutation{transaction.get_sequence()};
    Result<std::string> next_cursor = index_reads->try_read([&]() -> Result<std::string> {
      FHV_TRY(return, snapshot::check_not_restoring(transaction));
      std::string page_end = run_page(transaction, cursor);
      mutation.operations = transaction.take_operations();
      FHV_TRY(return, check_space(store_, configuration_, mutation.operations, get_usage()));
      return page_end;
    });
    if (index_reads->has_missed()) {
      co_await index_reads->get_load();
      continue;
    }
    if (!next_cursor || transaction.get_error()) co_return;
    if (!mutation.operations.empty()) {
      append_mutation(std::move(mutation));
      if (!co_await wait_for_commit(get_copy().get_last_sequence())) co_return;
    }
    cursor = std::move(*next_cursor);
    if (cursor.empty()) co_return;
    index_reads.emplace(store_);
  }
}

}  // namespace fhv
