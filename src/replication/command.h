#pragma once

// Runs a client's request against the volume kind's logic, at most once for each request id (R10).

#include "protocol/client_messages.h"
#include "replication/owner_transaction.h"
#include "volume/request_records.h"

namespace fhv {

// Deletes the expired ones among a bounded number of records from `cursor` on, which is empty at first. Returns the
// next cursor, or an empty one at the end.
std::string expire_record_page(Transaction& transaction, RequestRecordType type, const std::string& cursor);

// Returns the request's result. A repeated mutation returns its stored result and leaves `transaction` without
// operations; a new one adds some, unless KindTraits::is_result_stored is false. A repeat whose slot has been reused
// fails with `fenced`.
Result<Bytes> run_command(OwnerTransaction& transaction, const Configuration& configuration, const IoRequest& request);

}  // namespace fhv
