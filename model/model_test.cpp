#include <gtest/gtest.h>

#include "search.h"

namespace fhv::model {
namespace {

SearchResult run_search(const std::string& text) {
  return search_states(parse_options(text + " table_bits=24").value());
}

TEST(Model, SmallBoundsHaveNoViolation) {
  for (const char* bounds : {"restarts=0 old_disk=0",
                             "nodes=3 restarts=0 ballots=1",
                             "generations=2 restarts=0 ballots=1",
                             "discards restarts=0 old_disk=0 data_losses=1 ballots=1",
                             "discards generations=2 restarts=0 old_disk=0 data_losses=2 ballots=1",
                             "discards confirms generations=2 restarts=0 ballots=1",
                             "keepers nodes=3 generations=2 restarts=0",
                             "keepers skips nodes=3 generations=2 handoffs=0 ballots=1",
                             "keepers nodes=3 generations=2 restarts=0 writes=0 handoffs=0 ballots=3",
                             "names nodes=5 restarts=0",
                             "racks=2",
                             "racks=3",
                             "racks=4",
                             "revival nodes=4",
                             "fork writes=2 replacements=3",
                             "fork generations=1 writes=2 replacements=3",
                             "offload=4",
                             "slices=2 generations=1",
                             "lineage generations=5 writes=2 replacements=5",
                             "images writes=2 replacements=5",
                             "keeper_drains writes=3",
                             "retired=2",
                             "retired=2 unresponsive generations=2",
                             "retired=2 unresponsive unlisted generations=2",
                             "retired=3 plain",
                             "retired=3 nodes=5 plain generations=2",
                             "retired=2 nodes=3 no_recorder plain",
                             "retired=2 no_recorder plain",
                             "inventory_ballots=2",
                             "capacity=2 writes=2",
                             "builders=1",
                             "builders=2 old_disk=0"}) {
    EXPECT_TRUE(run_search(bounds).is_exhaustive) << bounds;
  }
}

TEST(Model, RetirementForksIfItRunsWithAFalseAssertion) {
  for (const char* bounds : {"retired=3", "retired=2 nodes=3 no_recorder"})
    EXPECT_EQ(run_search(bounds).violation, Violation::two_authoritative) << bounds;
}

TEST(Model, RejectsInvalidOptions) {
  for (const char* text : {"nodes=9", "nodes=x", "no_such_switch", "restarts=3 old_disk=1", "generations=5"}) {
    EXPECT_FALSE(parse_options(text).has_value()) << text;
  }
}

struct SwitchCase {
  const char* name;
  const char* bounds;
  Violation expected_violation;
};

class ModelSwitch : public testing::TestWithParam<SwitchCase> {};

TEST_P(ModelSwitch, HasACounterexample) {
  const SearchResult result = run_search(std::string(GetParam().name) + " " + GetParam().bounds);
  EXPECT_EQ(result.violation, GetParam().expected_violation);
  EXPECT_FALSE(result.trace.empty());
}

const SwitchCase kSwitchCases[] = {
    {"no_witness", "restarts=0", Violation::two_successors},
    {"no_seal", "restarts=0", Violation::lost_write},
    {"no_read_confirmation", "restarts=0 old_disk=0", Violation::stale_read},
    {"no_catch_up", "restarts=0 writes=0", Violation::two_successors},
    {"no_r3_check", "restarts=0 ballots=0", Violation::lost_write},
    {"no_adopted_sequence", "restarts=0 generations=2 handoffs=0", Violation::lost_write},
    {"final_omits_start", "restarts=0 old_disk=0 handoffs=0", Violation::lost_write},
    {"rollback_on_timeout", "restarts=0 old_disk=0", Violation::lost_write},
    {"generation_survives_restart", "generations=2 old_disk=0 writes=2 handoffs=0", Violation::lost_write},
    {"acceptor_learns", "restarts=0 writes=0", Violation::two_successors},
    {"count_adopted_votes", "old_disk=0 writes=0", Violation::two_successors},
    {"catch_up_once", "restarts=0 handoffs=0", Violation::lost_write},
    {"catch_up_without_seal", "restarts=0 generations=2 handoffs=0", Violation::lost_write},
    {"ballot_zero_after_restart", "generations=2 restarts=0 handoffs=2 writes=0", Violation::two_successors},
    {"r15_ignores_boot", "nodes=5 restarts=0 writes=0 ballots=1", Violation::two_authoritative},
    {"no_discard", "discards restarts=0 old_disk=0 data_losses=1 handoffs=0", Violation::stalled_owner},
    {"discard_ignores_sources", "discards restarts=0 old_disk=0 data_losses=1 handoffs=0", Violation::lost_write},
    {"discard_ignores_commits", "discards generations=2 restarts=0 old_disk=0 data_losses=2 handoffs=0",
     Violation::lost_write},
    {"commits_not_adopted", "discards generations=2 restarts=0 old_disk=0 data_losses=2 handoffs=0",
     Violation::lost_write},
    {"discard_after_restart", "discards restarts=0 generations=2 handoffs=0", Violation::lost_write},
    {"commits_unconfirmed", "discards confirms restarts=0 old_disk=0 generations=2 handoffs=0", Violation::lost_write},
    {"acknowledges_after_discard", "discards restarts=0 generations=2 handoffs=0", Violation::lost_write},
    {"no_query_after_claim", "names nodes=5 restarts=0 old_disk=0", Violation::name_owned_twice},
    {"no_audit", "names nodes=5 restarts=0", Violation::name_owned_twice},
    {"audit_ignores_missing_records", "names nodes=5 restarts=0", Violation::name_owned_twice},
    {"audit_confirms_later_boot", "names nodes=5 restarts=0", Violation::name_owned_twice},
    {"no_own_claim_check", "names nodes=5 restarts=0", Violation::name_owned_twice},
    {"no_claim_spread", "racks=3", Violation::name_owned_twice},
    {"no_rack_majority", "racks=4", Violation::name_owned_twice},
    {"relearned_records_suffice", "revival nodes=5", Violation::two_successors},
    {"one_listed_peer_suffices", "revival nodes=5", Violation::two_successors},
    {"no_deletion_copies", "revival nodes=4 generations=2", Violation::two_successors},
    {"converts_with_new_stamp", "offload=6", Violation::lost_write},
    {"converts_without_check", "offload=6", Violation::lost_write},
    {"no_tombstone_renewal", "offload=6", Violation::diverged_copies},
    {"gap_ignores_offload_stamp", "offload=6", Violation::diverged_copies},
    {"sweep_ignores_layers", "offload=6", Violation::lost_write},
    {"sweep_ignores_offloads", "offload=6", Violation::lost_write},
    {"sweep_without_confirmation", "offload=6", Violation::lost_write},
    {"shard_serves_holes", "offload=6", Violation::stale_read},
    {"timeout_returns_slice", "slices=2 generations=1", Violation::two_authoritative},
    {"forgets_refusals", "slices=2 generations=1", Violation::two_authoritative},
    {"serves_after_loss", "slices=2 generations=1", Violation::two_authoritative},
    {"repairs_without_fence", "slices=2 generations=1", Violation::two_authoritative},
    {"attaches_in_any_epoch", "slices=2 generations=1", Violation::two_authoritative},
    {"repair_ignores_versions", "slices=2 generations=1", Violation::two_authoritative},
    {"ignores_credits", "capacity=2 writes=2", Violation::overfilled_node},
    {"ignores_tails", "capacity=2 writes=2", Violation::overfilled_node},
    {"ignores_reservations", "capacity=2 writes=2", Violation::overfilled_node},
    {"reports_unsent_writes", "capacity=2 writes=2", Violation::overfilled_node},
    {"lowers_grants", "capacity=2 writes=2", Violation::overfilled_node},
    {"credit_outlasts_generation", "capacity=2 writes=2", Violation::overfilled_node},
    {"no_open_history", "lineage generations=4 writes=2", Violation::lost_write},
    {"no_branch_points", "lineage generations=5 writes=2 clients=0", Violation::diverged_copies},
    {"no_branch_summary", "lineage generations=5 writes=2 clients=0 replacements=5", Violation::diverged_copies},
    {"no_client_position", "lineage generations=3 writes=1", Violation::stale_read},
    {"follows_higher_generation", "fork", Violation::lost_write},
    {"forgotten_copy_follows", "fork", Violation::lost_write},
    {"any_acceptance_releases", "fork generations=2", Violation::lost_write},
    {"witness_follows_alone", "fork", Violation::stalled_owner},
    {"keeps_forked_copy", "fork", Violation::diverged_copies},
    {"loss_is_one_write", "images writes=2 replacements=3", Violation::lost_write},
    {"loss_is_recounted", "images writes=1 replacements=3", Violation::stalled_owner},
    {"cover_ignores_own_loss", "images writes=1 replacements=5", Violation::lost_write},
    {"no_recorder", "retired=2", Violation::two_authoritative},
    {"recorder_only_answers", "retired=2", Violation::two_authoritative},
    {"recorder_not_inherited", "retired=2", Violation::two_authoritative},
    {"no_recorder_after_move", "retired=2", Violation::two_authoritative},
    {"scan_before_ban", "retired=2", Violation::two_authoritative},
    {"learns_from_banned", "retired=2", Violation::two_authoritative},
    {"no_ban_fetch", "retired=2 nodes=5 generations=2", Violation::two_authoritative},
    {"trusts_partial_scan", "retired=2 unresponsive generations=2", Violation::two_authoritative},
    {"quorums_share_one_voter", "inventory_ballots=2", Violation::two_successors},
    {"spreads_accepted_edit", "inventory_ballots=2", Violation::two_successors},
    {"ignores_accepted_edit", "inventory_ballots=2", Violation::two_successors},
    {"quorum_ignores_restarts", "builders=1", Violation::name_owned_twice},
    {"registers_after_promise", "builders=1", Violation::name_owned_twice},
    {"ignores_proposals", "builders=2 old_disk=0", Violation::name_owned_twice},
    {"no_last_member_query", "retired=2 unresponsive unlisted generations=2", Violation::two_authoritative},
    {"survivor_ignores_assertion", "retired=2 no_recorder plain", Violation::two_authoritative},
    {"only_operator_checks", "retired=2 unresponsive", Violation::two_authoritative},
    {"declares_before_publication", "keepers nodes=3 generations=2 restarts=0", Violation::two_successors},
    {"drained_keeper_confirms", "keeper_drains", Violation::two_successors},
    {"uncordoned_keeper_confirms", "keeper_drains", Violation::two_successors},
    {"releases_unresponsive_keeper", "keeper_drains", Violation::two_successors},
    {"skips_with_reverted_copy", "keepers skips nodes=3 generations=2 restarts=0 handoffs=0 ballots=1",
     Violation::lost_write},
    {"skips_with_reverted_witness", "keepers skips nodes=3 generations=2 restarts=0 writes=0",
     Violation::two_successors},
    {"one_confirmed_copy_suffices", "keepers nodes=3 generations=2 restarts=0", Violation::two_successors},
    {"proposes_before_publication", "keepers nodes=3 generations=2 restarts=0 writes=0 handoffs=0 ballots=3",
     Violation::two_successors},
};

INSTANTIATE_TEST_SUITE_P(, ModelSwitch, testing::ValuesIn(kSwitchCases),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace fhv::model
