#include "options.h"

#include <charconv>
#include <map>
#include <sstream>

#include "state.h"

namespace fhv::model {
namespace {

struct OptionField {
  int Options::* field;
  int minimum = 0;
  int maximum = 1;
};

const std::map<std::string, OptionField> kFields = {
    {"nodes", {&Options::node_count, 3, kMaxNodes}},
    {"generations", {&Options::generation_limit, 1, 2 * kMaxGeneration}},
    {"writes", {&Options::write_limit, 0, 8}},
    {"handoffs", {&Options::handoff_limit, 0, 8}},
    {"ballots", {&Options::ballot_limit, 0, 7}},
    {"restarts", {&Options::restart_limit, 0, kMaxBoot}},
    {"old_disk", {&Options::old_disk_limit}},
    {"discards", {&Options::discards}},
    {"confirms", {&Options::confirms}},
    {"data_losses", {&Options::data_loss_limit, 0, 2}},
    {"keepers", {&Options::keepers}},
    {"skips", {&Options::skips}},
    {"names", {&Options::names}},
    {"racks", {&Options::rack_count, 2, 4}},
    {"revival", {&Options::revival}},
    {"losses", {&Options::loss_limit, 1, 3}},
    {"offload", {&Options::offload_limit, 1, 12}},
    {"slices", {&Options::slice_limit, 1, 8}},
    {"keeper_drains", {&Options::keeper_drains}},
    {"images", {&Options::images}},
    {"fork", {&Options::fork}},
    {"lineage", {&Options::lineage}},
    {"replacements", {&Options::replacement_limit, 0, 8}},
    {"clients", {&Options::client_count}},
    {"retired", {&Options::retired_count, 1, 3}},
    {"unresponsive", {&Options::unresponsive_count}},
    {"builders", {&Options::builder_count, 1, 3}},
    {"inventory_ballots", {&Options::inventory_ballot_limit, 1, 4}},
    {"capacity", {&Options::credit_capacity, 1, 8}},
    {"table_bits", {&Options::table_bits, 10, 34}},
    {"depth_first", {&Options::depth_first}},
    {"no_witness", {&Options::no_witness}},
    {"no_seal", {&Options::no_seal}},
    {"no_read_confirmation", {&Options::no_read_confirmation}},
    {"no_catch_up", {&Options::no_catch_up}},
    {"no_r3_check", {&Options::no_r3_check}},
    {"no_adopted_sequence", {&Options::no_adopted_sequence}},
    {"final_omits_start", {&Options::final_omits_start}},
    {"rollback_on_timeout", {&Options::rollback_on_timeout}},
    {"generation_survives_restart", {&Options::generation_survives_restart}},
    {"acceptor_learns", {&Options::acceptor_learns}},
    {"count_adopted_votes", {&Options::count_adopted_votes}},
    {"catch_up_once", {&Options::catch_up_once}},
    {"catch_up_without_seal", {&Options::catch_up_without_seal}},
    {"ballot_zero_after_restart", {&Options::ballot_zero_after_restart}},
    {"r15_ignores_boot", {&Options::r15_ignores_boot}},
    {"commits_unconfirmed", {&Options::commits_unconfirmed}},
    {"no_discard", {&Options::no_discard}},
    {"discard_ignores_sources", {&Options::discard_ignores_sources}},
    {"discard_ignores_commits", {&Options::discard_ignores_commits}},
    {"commits_not_adopted", {&Options::commits_not_adopted}},
    {"discard_after_restart", {&Options::discard_after_restart}},
    {"acknowledges_after_discard", {&Options::acknowledges_after_discard}},
    {"no_query_after_claim", {&Options::no_query_after_claim}},
    {"quorums_share_one_voter", {&Options::quorums_share_one_voter}},
    {"votes_on_any_version", {&Options::votes_on_any_version}},
    {"spreads_accepted_edit", {&Options::spreads_accepted_edit}},
    {"ignores_accepted_edit", {&Options::ignores_accepted_edit}},
    {"no_audit", {&Options::no_audit}},
    {"audit_ignores_missing_records", {&Options::audit_ignores_missing_records}},
    {"audit_confirms_later_boot", {&Options::audit_confirms_later_boot}},
    {"no_own_claim_check", {&Options::no_own_claim_check}},
    {"no_claim_spread", {&Options::no_claim_spread}},
    {"no_rack_majority", {&Options::no_rack_majority}},
    {"relearned_records_suffice", {&Options::relearned_records_suffice}},
    {"one_listed_peer_suffices", {&Options::one_listed_peer_suffices}},
    {"no_deletion_copies", {&Options::no_deletion_copies}},
    {"converts_with_new_stamp", {&Options::converts_with_new_stamp}},
    {"converts_without_check", {&Options::converts_without_check}},
    {"no_tombstone_renewal", {&Options::no_tombstone_renewal}},
    {"gap_ignores_offload_stamp", {&Options::gap_ignores_offload_stamp}},
    {"sweep_ignores_layers", {&Options::sweep_ignores_layers}},
    {"sweep_ignores_offloads", {&Options::sweep_ignores_offloads}},
    {"sweep_without_confirmation", {&Options::sweep_without_confirmation}},
    {"shard_serves_holes", {&Options::shard_serves_holes}},
    {"timeout_returns_slice", {&Options::timeout_returns_slice}},
    {"forgets_refusals", {&Options::forgets_refusals}},
    {"serves_after_loss", {&Options::serves_after_loss}},
    {"repairs_without_fence", {&Options::repairs_without_fence}},
    {"attaches_in_any_epoch", {&Options::attaches_in_any_epoch}},
    {"repair_ignores_versions", {&Options::repair_ignores_versions}},
    {"no_open_history", {&Options::no_open_history}},
    {"no_branch_points", {&Options::no_branch_points}},
    {"no_branch_summary", {&Options::no_branch_summary}},
    {"no_client_position", {&Options::no_client_position}},
    {"follows_higher_generation", {&Options::follows_higher_generation}},
    {"forgotten_copy_follows", {&Options::forgotten_copy_follows}},
    {"any_acceptance_releases", {&Options::any_acceptance_releases}},
    {"witness_follows_alone", {&Options::witness_follows_alone}},
    {"keeps_forked_copy", {&Options::keeps_forked_copy}},
    {"loss_is_one_write", {&Options::loss_is_one_write}},
    {"loss_is_recounted", {&Options::loss_is_recounted}},
    {"cover_ignores_own_loss", {&Options::cover_ignores_own_loss}},
    {"no_recorder", {&Options::no_recorder}},
    {"recorder_only_answers", {&Options::recorder_only_answers}},
    {"recorder_not_inherited", {&Options::recorder_not_inherited}},
    {"no_recorder_after_move", {&Options::no_recorder_after_move}},
    {"scan_before_ban", {&Options::scan_before_ban}},
    {"learns_from_banned", {&Options::learns_from_banned}},
    {"no_ban_fetch", {&Options::no_ban_fetch}},
    {"trusts_partial_scan", {&Options::trusts_partial_scan}},
    {"quorum_ignores_restarts", {&Options::quorum_ignores_restarts}},
    {"registers_after_promise", {&Options::registers_after_promise}},
    {"ignores_proposals", {&Options::ignores_proposals}},
    {"only_operator_checks", {&Options::only_operator_checks}},
    {"survivor_ignores_assertion", {&Options::survivor_ignores_assertion}},
    {"declares_before_publication", {&Options::declares_before_publication}},
    {"proposes_before_publication", {&Options::proposes_before_publication}},
    {"one_confirmed_copy_suffices", {&Options::one_confirmed_copy_suffices}},
    {"drained_keeper_confirms", {&Options::drained_keeper_confirms}},
    {"uncordoned_keeper_confirms", {&Options::uncordoned_keeper_confirms}},
    {"releases_unresponsive_keeper", {&Options::releases_unresponsive_keeper}},
    {"skips_with_reverted_copy", {&Options::skips_with_reverted_copy}},
    {"skips_with_reverted_witness", {&Options::skips_with_reverted_witness}},
    {"ignores_credits", {&Options::ignores_credits}},
    {"ignores_tails", {&Options::ignores_tails}},
    {"ignores_reservations", {&Options::ignores_reservations}},
    {"reports_unsent_writes", {&Options::reports_unsent_writes}},
    {"lowers_grants", {&Options::lowers_grants}},
    {"credit_outlasts_generation", {&Options::credit_outlasts_generation}},
    {"plain", {&Options::is_plain_retirement}},
    {"unlisted", {&Options::has_unlisted_nodes}},
    {"no_last_member_query", {&Options::no_last_member_query}},
};

}  // namespace

std::expected<Options, std::string> parse_options(std::string_view text) {
  Options options;
  std::istringstream words{std::string(text)};
  for (std::string word; words >> word;) {
    const std::size_t separator = word.find('=');
    const auto entry = kFields.find(word.substr(0, separator));
    if (entry == kFields.end()) return std::unexpected("unknown option '" + word + "'");
    const auto& [field, minimum, maximum] = entry->second;
    const std::string digits = separator == std::string::npos ? "1" : word.substr(separator + 1);
    int& value = options.*field;
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value);
    if (error != std::errc() || *end != '\0' || value < minimum || value > maximum) {
      return std::unexpected("'" + word + "' needs a value from " + std::to_string(minimum) + " to " +
                             std::to_string(maximum));
    }
  }
  if (options.restart_limit + options.old_disk_limit + options.data_loss_limit > kMaxBoot) {
    return std::unexpected("restarts + old_disk + data_losses must not exceed " + std::to_string(kMaxBoot));
  }
  if (options.generation_limit > kMaxGeneration && !options.lineage)
    return std::unexpected("only 'lineage' allows more than " + std::to_string(kMaxGeneration) + " generations");
  return options;
}

}  // namespace fhv::model
