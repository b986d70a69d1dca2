#pragma once

// Runs a client's request against the volume kind's logic, at most once for each request id (R10).

#include "protocol/client_messages.h"
#include "replication/owner_transaction.h"

namespace fhv {

// Returns the request's result. A repeated mutation returns its stored result and leaves `transaction` without
// operations; a new one always adds some.
Result<Bytes> run_command(OwnerTransaction& transaction, const IoRequest& request);

}  // namespace fhv
