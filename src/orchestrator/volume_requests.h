#pragma once

// An operator's requests on volumes, with the checks that the command line and the HTTP API share.

#include <map>

#include "fleet/clones.h"
#include "volume/block/commands.h"

namespace fhv {

// The text of name, kind, size, owner, mirror, tenant, shard_size and from_snapshot. A missing key is empty.
using SpecFields = std::map<std::string, std::string>;

struct CreateRequest {
  CloneSpec spec;  // Without a source, spec.volume is complete and valid.
  std::optional<snapshot::SnapshotPath> source;
};

Result<CreateRequest> make_create_request(SpecFields fields, std::vector<RequestedNodes> shard_nodes = {});
// `text` is a JSON object with those keys and shard_nodes. `fields` has the defaults.
Result<CreateRequest> parse_create_request(std::string_view text, SpecFields fields = {});

// These three apply the tenants' quotas and suspensions.

// Yields one result per request. The clones of one snapshot are made together, and the volumes of one tenant must fit
// its quota together.
Task<std::vector<Status>> create_user_volumes(Transport& transport, std::vector<CreateRequest> requests,
                                              std::string initiator, CloneObserver observer = {});

// Like update_volume. A bucket's tenant can be set only once.
Task<Result<VolumeStatus>> update_user_volume(Transport& transport, std::string name, PropertyChange change,
                                              std::string initiator);

// Refuses a reserved name and, unless `mode` is forced, a volume or a snapshot that a client has open. `id` is as for
// find_unique_volume.
Task<Status> delete_user_volume(Transport& transport, std::string name, DeletionMode mode, std::string initiator,
                                VolumeId id = {});

// Declares that every NBD client of the disk `name` has stopped, and yields its new attachment. If the disk was deleted
// under a client, it frees the name instead, and yields nullopt. With `tenant`, it acts only on a disk of that tenant.
Task<Result<std::optional<block::Attachment>>> reset_disk_clients(Transport& transport, std::string name,
                                                                  std::string tenant = {});

}  // namespace fhv
