#pragma once

// Lifecycle rules must not run at the target of a backup, and an import pauses them. When the direction of the backups
// is reversed twice, a bucket whose content the first reversal has not changed gets its running rules back.

#include "client/client.h"

namespace fhv::backup {

// Precedes an import into the bucket `root`. Running rules count as interrupted if that import changes no content.
Task<Status> prepare_lifecycle_pause(VolumeClient& root, bool is_content_equal);
// For a bucket that was the target of a backup, and is now its source. It never ends the pause of imported content.
Task<Status> resume_interrupted_rules(VolumeClient& root);

}  // namespace fhv::backup
