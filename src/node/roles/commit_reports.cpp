#include "node/roles/commit_reports.h"

#include "node/roles/owner_role.h"

namespace fhv {
namespace {

constexpr Duration kReportInterval = 10ms;
// Limits the witness's disk writes.
constexpr Duration kSaveInterval = 5s;

}  // namespace

void CommitReporter::schedule_report() {
  if (!std::exchange(is_running_, true)) volume_.spawn(run_reports());
}

Task<> CommitReporter::run_reports() {
  NodeContext& node = volume_.get_node();
  const Configuration& configuration = volume_.get_configuration();
  const Target witness{configuration.volume, configuration.witness.id, configuration.generation};
  const auto get_expected_sequence = [&] {
    return volume_.get_owner()->is_active() ? volume_.get_copy().get_last_sequence() : volume_.get_copy().applied;
  };
  const Backoff initial_backoff(kReportInterval, kSaveInterval);
  for (Backoff backoff = initial_backoff;
       reported_sequence_ < get_expected_sequence() && !node.is_banned(witness.node);) {
    const ReportCommitRequest request{witness, volume_.get_copy().applied};
    Duration delay = kReportInterval;
    if (request.committed > reported_sequence_) {
      const Result<ReportCommitReply> reply = co_await node.transport.call(configuration.witness.name, request);
      if (reply) {
        reported_sequence_ = request.committed;
        backoff = initial_backoff;
        volume_.get_owner()->get_pipeline()->observe_witness_space(reply->is_full);
      } else {
        if (is_connection_failure(reply.error().code)) co_await node.monitor.wait_for_answer(configuration.witness);
        delay = backoff.draw_delay();
      }
    }
    co_await sleep_for(delay);
  }
  is_running_ = false;
}

void CommitReceiver::handle_report(Sequence committed) {
  if (volume_.raise_committed_sequence(committed) && scope_.is_empty()) scope_.spawn(run_saves());
}

Task<> CommitReceiver::run_saves() {
  for (Sequence saved = 0; saved < volume_.get_record().committed_sequence;) {
    volume_.update_record([&](const Record& record) { saved = record.committed_sequence; });
    static_cast<void>(volume_.get_node().store.sync());
    co_await sleep_for(kSaveInterval);
  }
}

}  // namespace fhv
