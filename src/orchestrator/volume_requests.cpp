#include "orchestrator/volume_requests.h"

#include <nlohmann/json.hpp>

#include "base/quantity.h"
#include "base/try.h"
#include "base/visible_text.h"
#include "client/block_client.h"
#include "fleet/names.h"
#include "fleet/reserved_names.h"
#include "fleet/scan.h"
#include "fleet/tenant_scope.h"
#include "fleet/usage.h"
#include "orchestrator/draining_peers.h"
#include "orchestrator/json.h"

namespace fhv {
namespace {

constexpr std::array kSpecKeys = {"name", "kind", "size", "owner", "mirror", "tenant", "shard_size", "from_snapshot"};

Result<VolumeKind> parse_kind(std::string_view text) {
  for (const VolumeKind kind : {VolumeKind::block, VolumeKind::file, VolumeKind::bucket}) {
    if (get_kind_name(kind) == text) return kind;
  }
  if (text.empty()) return make_error(ErrorCode::invalid_argument, "the kind is required: block, file or bucket");
  return make_error(ErrorCode::invalid_argument, "kind {:?} is not block, file or bucket", text);
}

Result<std::vector<RequestedNodes>> parse_shard_nodes(const Json& list) {
  const auto error = make_error(ErrorCode::invalid_argument,
                                "shard_nodes {} is not an array of objects with the string keys owner and mirror",
                                list.dump().substr(0, 80));
  if (!list.is_array()) return error;
  std::vector<RequestedNodes> shard_nodes;
  for (const Json& element : list) {
    if (!element.is_object()) return error;
    for (const auto& [key, value] : element.items()) {
      if ((key != "owner" && key != "mirror") || !value.is_string()) return error;
    }
    shard_nodes.push_back({element.value("owner", ""), element.value("mirror", "")});
  }
  return shard_nodes;
}

}  // namespace

Result<CreateRequest> make_create_request(SpecFields fields, std::vector<RequestedNodes> shard_nodes) {
  for (const char* key : kSpecKeys) fields.try_emplace(key);
  CreateRequest request;
  if (!fields.at("from_snapshot").empty()) {
    FHV_TRY_VALUE(return, path, snapshot::parse_snapshot_path(fields.at("from_snapshot")));
    request.source = std::move(path);
  }
  std::optional<VolumeKind>& kind = request.spec.expected_kind;
  if (!request.source || !fields.at("kind").empty()) {
    FHV_TRY_VALUE(return, parsed_kind, parse_kind(fields.at("kind")));
    kind = parsed_kind;
  }
  if (!request.source && kind == VolumeKind::block && fields.at("size").empty()) {
    return make_error(ErrorCode::invalid_argument, "block volume {:?} needs a size", fields.at("name"));
  }
  const Result<std::uint64_t> size = fields.at("size").empty() ? 0 : parse_size(fields.at("size"));
  if (!size) return std::unexpected(size.error());
  FHV_TRY(return, validate_visible_text("tenant", fields.at("tenant")));
  VolumeSpec& spec = request.spec.volume;
  spec = {{fields.at("name"), kind.value_or(VolumeKind::block), *size, fields.at("tenant")},
          fields.at("owner"),
          fields.at("mirror"),
          std::move(shard_nodes)};
  if (!fields.at("shard_size").empty()) {
    FHV_TRY_VALUE(return, shard_size, parse_size(fields.at("shard_size")));
    spec.properties.shard_size = shard_size;
    spec.properties.is_kept_whole = shard_size == 0;
  }
  // The rest of a clone is validated once its source is known.
  FHV_TRY(return, validate_spec(request.source ? VolumeSpec{{.name = spec.properties.name, .size_bytes = kSectorSize}}
                                               : spec));
  if (const Status status = check_unreserved_name(spec.properties.name); !status)
    return std::unexpected(status.error());
  return request;
}

Result<CreateRequest> parse_create_request(std::string_view text, SpecFields fields) {
  const Json object = Json::parse(text, nullptr, false);
  if (!object.is_object())
    return make_error(ErrorCode::invalid_argument, "{:?} is not a JSON object", text.substr(0, 80));
  for (const auto& [key, value] : object.items()) {
    if (key == "shard_nodes") continue;
    if (std::ranges::count(kSpecKeys, key) == 0) {
      return make_error(
          ErrorCode::invalid_argument,
          "key {:?} is not name, kind, size, owner, mirror, tenant, shard_size, shard_nodes or from_snapshot", key);
    }
    if (value.is_string()) {
      fields[key] = value.get<std::string>();
    } else if (key.ends_with("size") && value.is_number()) {
      fields[key] = value.dump();
    } else if (!value.is_null()) {
      return make_error(ErrorCode::invalid_argument, "key '{}' has a value of type {}", key, value.type_name());
    }
  }
  FHV_TRY_VALUE(return, shard_nodes, parse_shard_nodes(object.value("shard_nodes", Json::array())));
  return make_create_request(std::move(fields), std::move(shard_nodes));
}

Task<std::vector<Status>> create_user_volumes(Transport& transport, std::vector<CreateRequest> requests,
                                              std::string initiator, CloneObserver observer) {
  std::set<std::string> node_names;
  for (const CreateRequest& request : requests)
    node_names.insert({request.spec.volume.owner_name, request.spec.volume.mirror_name});
  if (const Status status = co_await enable_requested_nodes(transport, std::move(node_names)); !status)
    co_return std::vector(requests.size(), status);
  std::map<std::string, std::vector<std::size_t>> indexes_by_source;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    const std::optional<snapshot::SnapshotPath>& source = requests[index].source;
    indexes_by_source[source ? format_snapshot_path(*source) : ""].push_back(index);
  }
  std::vector<Status> results(requests.size());
  for (const auto& [text, indexes] : indexes_by_source) {
    std::vector<Status> created;
    if (const std::optional<snapshot::SnapshotPath>& source = requests[indexes.front()].source) {
      std::vector<CloneSpec> specs;
      for (const std::size_t index : indexes) specs.push_back(std::move(requests[index].spec));
      created = co_await create_clones(transport, *source, std::move(specs), initiator, observer);
    } else {
      std::vector<VolumeSpec> specs;
      for (const std::size_t index : indexes) specs.push_back(std::move(requests[index].spec.volume));
      created = co_await create_volumes(transport, std::move(specs), initiator);
    }
    for (std::size_t position = 0; position < indexes.size(); ++position)
      results[indexes[position]] = std::move(created[position]);
  }
  co_return results;
}

Task<Status> delete_user_volume(Transport& transport, std::string name, bool is_forced, std::string initiator,
                                VolumeId id) {
  const Status name_check = check_unreserved_name(name);
  if (!is_forced || !name_check) {
    Result<LocatedVolume> located = co_await find_unique_volume(transport, name, id);
    if (!located && located.error().code == ErrorCode::not_found && !id)
      co_return co_await delete_unreported_volume(transport, name, initiator,
                                                  name_check ? located.error() : name_check.error());
    if (!located) co_return std::unexpected(std::move(located.error()));
    if (!is_lost(*located)) FHV_TRY(co_return, name_check);
    if (!is_forced) FHV_TRY(co_return, co_await check_volume_unused(transport, *located));
    id = located->id;
  }
  co_return co_await delete_volume(transport, std::move(name), std::move(initiator), id,
                                   /*deletes_snapshots=*/is_forced);
}

Task<Result<std::optional<block::Attachment>>> reset_disk_clients(Transport& transport, std::string name,
                                                                  std::string tenant) {
  constexpr Duration kRetryTimeout = 5s;
  const std::unique_ptr<Client> client = create_tenant_client(transport, tenant, {.retry_timeout = kRetryTimeout});
  const auto disk = co_await block::DiskClient::open_disk(*client, name, {}, kRetryTimeout);
  if (disk) {
    FHV_TRY(co_return, co_await (*disk)->reset_writers());
    co_return (*disk)->get_description().attachment;
  }
  // `invalid_argument`: a volume of another kind can have a reserved name.
  if (tenant.empty() &&
      (disk.error().code == ErrorCode::not_found || disk.error().code == ErrorCode::invalid_argument)) {
    FHV_TRY_VALUE(co_return, is_released, co_await release_reserved_name(transport, name));
    if (is_released) co_return std::nullopt;
  }
  co_return std::unexpected(disk.error());
}

}  // namespace fhv
