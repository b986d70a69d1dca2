#pragma once

// A node that starts may have an old or empty disk, and so may lack the record of a volume that nothing reminds it of.
// Until an audit has found three records of every volume, in two racks if there are two, the absence of a name on that
// node proves nothing (R16).

#include "fleet/view.h"
#include "protocol/admin_messages.h"

namespace fhv {

using DeletionCopies = std::vector<std::pair<std::string, InformRequest>>;

// Requests, each with the name of its receiver.
struct RecordAudit {
  DeletionCopies deletion_copies;  // Replace the lost records of deletions (R13).
  std::vector<std::pair<std::string, ConfirmRecordsRequest>> confirmations;
};

// Adds requests until three hosts store the deletion of `volume`, in further racks if there are any. Neither an
// unresponsive nor a draining node counts, since it may lack the record or be erased. Returns the number of hosts that
// then store it, which is lower if too few qualify.
std::size_t add_deletion_copies(const VolumeView& volume, const NodeTable& nodes, DeletionCopies& copies);

// `view` is a scan of the fleet, which began after each of `running_boots` had answered some request. It confirms
// nothing unless it includes the archived records.
RecordAudit plan_record_audit(const FleetView& view, const std::vector<Member>& running_boots);
Task<> send_record_audit(Transport& transport, RecordAudit audit);

// Scans the fleet and sends the audit, if all of `nodes` answered and one of them may lack records.
Task<> audit_records(Transport& transport, NodeTable nodes);

}  // namespace fhv
