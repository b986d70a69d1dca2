#pragma once

// Confines an operator's connection to the volumes of one tenant.

#include "client/client.h"
#include "fleet/shards.h"
#include "fleet/volumes.h"

namespace fhv {

// A tenant that has keys, a quota or a token is named like a volume.
Status validate_tenant_name(const std::string& tenant);

// Like list_shard_sets, for the volumes of `tenant`, or the operator's list of all if that is empty.
std::vector<ShardSet> list_tenant_volumes(const FleetView& view, const std::string& tenant);

// Like find_volume. A volume of another tenant fails exactly like an absent one.
Task<Result<LocatedVolume>> find_tenant_volume(Transport& transport, std::string tenant, std::string name);

// Returns a client for which only the volumes of `tenant` and its key volume exist. An empty `tenant` admits all.
std::unique_ptr<Client> create_tenant_client(Transport& transport, std::string tenant, ClientOptions options);

}  // namespace fhv
