#pragma once

#include <expected>
#include <string>
#include <string_view>

namespace fhv::model {

struct Options {
  int node_count = 4;
  int generation_limit = 3;
  int write_limit = 1;
  int handoff_limit = 1;
  int ballot_limit = 2;   // Recovery ballots only.
  int restart_limit = 1;  // Without the restarts from an old disk.
  int old_disk_limit = 1;
  int discards = 0;  // Adds backfill sources, committed writes and the discard of a lost tail (R18).
  int confirms = 0;  // With `discards`: a commit awaits the mirror's confirmation, and a mirror discards the rest.
  int data_loss_limit = 0;  // Restarts that lose a node's writes but not its votes. Two losses exceed the fault budget.
  int keepers = 0;          // Adds the catch-up without the witness, between copies whose keepers confirm them (R28).
  int skips = 0;            // Adds the catch-up without any one member, if neither of the others is reverted (R33).
  int names = 0;            // Searches NameProtocol instead.
  int rack_count = 0;       // Unless 0, searches RackProtocol instead.
  int revival = 0;          // Searches RevivalProtocol instead.
  int loss_limit = 1;       // Its old disks between two passes of an orchestrator.
  int offload_limit = 0;    // Unless 0, searches OffloadProtocol instead, with that many mutations.
  int slice_limit = 0;      // Unless 0, searches SplitProtocol instead, with that many slices.
  int keeper_drains = 0;    // Searches KeeperProtocol instead.
  int images = 0;           // Searches OldDiskProtocol instead, which has replacement_limit too.
  int fork = 0;             // Searches ForkProtocol instead. replacement_limit disks return, at generation_limit.
  int lineage = 0;          // Searches LineageProtocol instead.
  int replacement_limit = 3;   // Its restarts with another disk.
  int client_count = 1;        // Its clients that survive and present their position.
  int retired_count = 0;       // Unless 0, searches RetirementProtocol instead.
  int unresponsive_count = 0;  // Its further nodes, which the retirement does not reach.
  int is_plain_retirement =
      0;                  // Its operator does not pass --powered-off. Otherwise that assertion is made, and false.
  int builder_count = 0;  // Unless 0, searches NameIndexProtocol instead.
  int inventory_ballot_limit = 0;  // Unless 0, searches InventoryProtocol instead.
  int credit_capacity = 0;         // Unless 0, searches CreditProtocol instead.
  int table_bits = 26;             // The table of visited states has 2^table_bits slots.
  int depth_first = 0;             // Needs less memory, but gives no trace.

  // Each switch removes one rule, to show that the search then finds a violation. docs/internals/testing.md lists them.
  int no_witness = 0;
  int no_seal = 0;
  int no_read_confirmation = 0;
  int no_catch_up = 0;
  int no_r3_check = 0;
  int no_adopted_sequence = 0;
  int final_omits_start = 0;
  int rollback_on_timeout = 0;
  int generation_survives_restart = 0;
  int acceptor_learns = 0;
  int count_adopted_votes = 0;
  int catch_up_once = 0;
  int catch_up_without_seal = 0;
  int ballot_zero_after_restart = 0;
  int r15_ignores_boot = 0;
  int commits_unconfirmed = 0;
  int no_discard = 0;
  int discard_ignores_sources = 0;
  int discard_ignores_commits = 0;
  int commits_not_adopted = 0;
  int discard_after_restart = 0;
  int acknowledges_after_discard = 0;
  int no_query_after_claim = 0;
  int no_audit = 0;
  int quorums_share_one_voter = 0;
  int votes_on_any_version = 0;
  int spreads_accepted_edit = 0;
  int ignores_accepted_edit = 0;
  int audit_ignores_missing_records = 0;
  int audit_confirms_later_boot = 0;
  int no_own_claim_check = 0;
  int no_claim_spread = 0;
  int no_rack_majority = 0;
  int relearned_records_suffice = 0;
  int no_deletion_copies = 0;
  int one_listed_peer_suffices = 0;
  int converts_with_new_stamp = 0;
  int converts_without_check = 0;
  int no_tombstone_renewal = 0;
  int gap_ignores_offload_stamp = 0;
  int sweep_ignores_layers = 0;
  int sweep_ignores_offloads = 0;
  int sweep_without_confirmation = 0;
  int shard_serves_holes = 0;
  int timeout_returns_slice = 0;
  int forgets_refusals = 0;
  int serves_after_loss = 0;
  int repairs_without_fence = 0;
  int attaches_in_any_epoch = 0;
  int repair_ignores_versions = 0;
  int no_open_history = 0;
  int no_branch_points = 0;
  int no_branch_summary = 0;
  int no_client_position = 0;
  int follows_higher_generation = 0;
  int forgotten_copy_follows = 0;
  int any_acceptance_releases = 0;
  int witness_follows_alone = 0;
  int keeps_forked_copy = 0;
  int loss_is_one_write = 0;
  int loss_is_recounted = 0;
  int cover_ignores_own_loss = 0;
  int no_recorder = 0;
  int recorder_only_answers = 0;
  int recorder_not_inherited = 0;
  int no_recorder_after_move = 0;
  int scan_before_ban = 0;
  int learns_from_banned = 0;
  int no_ban_fetch = 0;
  int trusts_partial_scan = 0;
  // The operator's inventory lacks the unresponsive nodes, and the retired ones are powered off.
  int has_unlisted_nodes = 0;
  int no_last_member_query = 0;
  int quorum_ignores_restarts = 0;
  int registers_after_promise = 0;
  int ignores_proposals = 0;
  int only_operator_checks = 0;
  int survivor_ignores_assertion = 0;
  int declares_before_publication = 0;
  int proposes_before_publication = 0;
  int one_confirmed_copy_suffices = 0;
  int drained_keeper_confirms = 0;
  int uncordoned_keeper_confirms = 0;
  int releases_unresponsive_keeper = 0;
  int skips_with_reverted_copy = 0;
  int skips_with_reverted_witness = 0;
  int ignores_credits = 0;
  int ignores_tails = 0;
  int ignores_reservations = 0;
  int reports_unsent_writes = 0;
  int lowers_grants = 0;
  int credit_outlasts_generation = 0;
};

// `text` holds words of the form name=value, or name for name=1.
std::expected<Options, std::string> parse_options(std::string_view text);

}  // namespace fhv::model
