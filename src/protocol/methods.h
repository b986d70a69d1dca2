#pragma once

#include <cstdint>

#include "base/ids.h"

namespace fhv {

// The values are part of the wire format: append only.
enum class Method : std::uint16_t {
  io = 1,
  locate,
  report_unresponsive,
  get_node,
  set_intent,
  scan,
  find_names,
  claim,
  resolve_claims,
  seed,
  verb,
  verify,
  inform,
  get_metrics,
  probe,
  exchange,
  start_generation,
  replicate,
  confirm,
  subscribe,
  forward,
  split_changes,
  pull_changes,
  digest,
  fetch_fragment,
  hold_flows,  // Only version 0.2 sends and serves it.
  confirm_records,
  get_file_digests,
  report_commit,
  compare_index,
  release_copy,
  renew_open_lease,
  check_open_leases,
  relay_io,
  relay_locate,
  get_window,
  sample_io,
  charge_limits,
  renew_claims,
  pull_claim,
  write_claim,
  query_names,
  rebuild_names,
  exchange_identities,
  relay_record,
  poll_volumes,
  update_leases,
  watch_leases,
  publish_hints,
  query_hints,
  keep_position,
  announce_keeper,
  count_echoes,
  bid_for_drain,
  sample_health,
  store_entries,
  read_entries,
  hand_over_entries,
  append_audit_event,
  reserve_space,
  send_blob,
  sync_fleet_state,
  vote_on_inventory,
  apply_inventory_edit,
  join_cluster,
  check_rack,
  claim_expiry_scan,
  sync_drains,
  lock_restart,
};

// Names what a request is meant for. The receiver checks all three fields.
struct Target {
  VolumeId volume;
  NodeId node;
  Generation generation = 0;
};

struct EmptyReply {};

}  // namespace fhv
