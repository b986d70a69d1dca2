#pragma once

// An operator's requests on volumes, with the checks that the command line and the HTTP API share.

#include <map>

#include "fleet/volumes.h"

namespace fhv {

// The text of name, kind, size, owner, mirror, tenant and shard_size. A missing key is empty.
using SpecFields = std::map<std::string, std::string>;

Result<VolumeSpec> make_volume_spec(SpecFields fields, std::vector<RequestedNodes> shard_nodes = {});
// `text` is a JSON object with those keys and shard_nodes. `fields` has the defaults.
Result<VolumeSpec> parse_volume_spec(std::string_view text, SpecFields fields = {});

// Refuses a reserved name and, unless `is_forced`, a volume that a client has open.
Task<Status> delete_user_volume(Transport& transport, std::string name, bool is_forced, std::string initiator);

}  // namespace fhv
