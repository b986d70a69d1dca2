#pragma once

// Like backup::import_stream, under the rules of the volume's tenant: a new volume inherits a suspension, and what the
// stream adds counts towards the quota. An access key that this cluster has revoked stays revoked.

#include "backup/import.h"

namespace fhv {

// Fails with `no_space` if the stream exceeds the quota.
Task<Result<backup::StreamHeader>> import_user_stream(Transport& transport, backup::StreamInput& input, VolumeSpec spec,
                                                      backup::ImportOptions options);

// For a standby's copy, which no rule refuses.
Task<Result<backup::StreamHeader>> import_backup_stream(Transport& transport, backup::StreamInput& input,
                                                        VolumeSpec spec, backup::ImportOptions options);

}  // namespace fhv
