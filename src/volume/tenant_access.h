#pragma once

#include "protocol/client_messages.h"

namespace fhv {

// Fails with `permission_denied` unless a tenant's credential may send `request` to a volume of `kind` that it covers,
// and with `invalid_argument` if the command is malformed. A command is denied unless it is listed as permitted.
Status check_tenant_command(VolumeKind kind, const IoRequest& request);

}  // namespace fhv
