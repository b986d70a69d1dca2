#include "fleet/history_choice.h"

#include <fmt/ranges.h>

#include "base/try.h"
#include "fleet/volumes.h"
#include "protocol/admin_messages.h"

namespace fhv {
namespace {

constexpr CallOptions kVerbCall{.timeout = 60s};

std::string get_shard_name(const VolumeView& shard) { return get_display_name(shard.configuration.properties); }

bool is_conflicting(const RecordSummary& record) { return record.branch_state != BranchState::none; }

// Returns the record of a named node that holds a history of `shard`. Fails if the named nodes hold none, or both.
Result<const RecordSummary*> select_holder(const VolumeView& shard, const std::vector<std::string>& node_names) {
  const RecordSummary* selected = nullptr;
  for (const std::string& name : node_names) {
    const auto record =
        std::ranges::find(shard.records, name, [](const RecordSummary& held) { return held.node.name; });
    if (record == shard.records.end() || !record->has_data) continue;
    if (selected == nullptr) selected = &*record;
    if (is_conflicting(*selected) != is_conflicting(*record)) {
      return make_error(ErrorCode::invalid_argument, "nodes {} and {} hold different histories of volume '{}'",
                        selected->node.name, name, get_shard_name(shard));
    }
  }
  if (selected != nullptr) return selected;
  return make_error(ErrorCode::wrong_state,
                    "no copy of volume '{}' answers on {}: one of its histories is on {}, and the other on {}",
                    get_shard_name(shard), fmt::join(node_names, " or "), shard.configuration.owner.name,
                    fmt::join(shard.conflicting_nodes, ", "));
}

}  // namespace

Status check_default_history(const ShardSet& set) {
  for (const VolumeView* shard : set.get_shards()) {
    const bool may_be_later =
        std::ranges::count(shard->records, BranchState::revived, &RecordSummary::branch_state) > 0;
    if (shard->conflicting_nodes.empty() || (shard->lost_mutation_count > 0 && !may_be_later)) continue;
    return make_error(
        ErrorCode::wrong_state, "volume '{}' has one history on {}, and another on {}: choose one with --keep NODE",
        get_shard_name(*shard), shard->configuration.owner.name, fmt::join(shard->conflicting_nodes, ", "));
  }
  return {};
}

Task<Result<VolumeStatus>> keep_history(Transport& transport, std::string name, std::vector<std::string> node_names,
                                        bool allows_mix, std::string initiator) {
  FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, name, node_names.front()));
  const ShardSet set(located.view, located.get_volume());
  std::vector<std::pair<std::string, VerbRequest>> choices;
  const VolumeView *replaced_shard = nullptr, *unreplaced_shard = nullptr;
  for (const VolumeView* shard : set.get_shards()) {
    if (shard->conflicting_nodes.empty()) {
      unreplaced_shard = shard;
      continue;
    }
    FHV_TRY_VALUE(co_return, holder, select_holder(*shard, node_names));
    (is_conflicting(*holder) ? replaced_shard : unreplaced_shard) = shard;
    choices.emplace_back(holder->node.name,
                         VerbRequest{.target = {shard->configuration.volume, holder->node.id, holder->generation},
                                     .verb = Verb::keep_branch,
                                     .initiator = initiator});
  }
  if (choices.empty())
    co_return make_error(ErrorCode::wrong_state, "no node that answers holds another history of volume '{}'", name);
  if (replaced_shard != nullptr && unreplaced_shard != nullptr && !allows_mix) {
    co_return make_error(ErrorCode::wrong_state,
                         "'{}' would change its history, but '{}' would keep its present data: return a disk for each "
                         "shard and name its node too, or add --allow-mix",
                         get_shard_name(*replaced_shard), get_shard_name(*unreplaced_shard));
  }
  Result<VolumeStatus> reply;
  for (auto choice = choices.rbegin(); choice != choices.rend() && reply; ++choice) {
    reply = co_await transport.call(choice->first, choice->second, kVerbCall);
    if (reply || choice == choices.rbegin()) continue;
    co_return make_error(ErrorCode::unknown,
                         "only some shards have taken that history, and the others remain stopped, so repeat the "
                         "command with --allow-mix: {}",
                         reply.error().message);
  }
  co_return reply;
}

}  // namespace fhv
