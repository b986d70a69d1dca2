#pragma once

#include <filesystem>

#include "base/error.h"
#include "io/descriptor.h"
#include "rpc/transport.h"

namespace fhv {

// Fails if `directory` has no inventory, or a credential without `role`. The nodes enforce the role too, but a scan
// would report their refusals as timeouts.
Status check_cluster_directory(const std::filesystem::path& directory, Identity::Role role);

// Serializes the commands that change `directory`, until the result is destroyed.
Result<UniqueDescriptor> lock_cluster_directory(const std::filesystem::path& directory);

// Lets root initialize the directory of a service that runs as another user.
Status assign_files_to_directory_owner(const std::filesystem::path& directory);

}  // namespace fhv
