#include "fleet/hinted_volume.h"

#include <ranges>

#include "client/hint_reader.h"
#include "fleet/node_sample.h"
#include "naming/hint_holders.h"
#include "ownership/shards.h"
#include "placement/registrars.h"

namespace fhv {
namespace {

// Yields the latest hint, or nullopt if the holders know none or several live volumes with `name`.
Task<std::optional<LocationHint>> fetch_only_hint(Transport& transport, const HintHolders& holders, std::string name) {
  HintReader reader(transport);
  std::map<VolumeId, LocationHint> hints;
  for (const QueryHintsReply& reply : co_await reader.fetch_hints(holders.select_by_name(name), name, {})) {
    for (const LocationHint& hint : reply.hints) {
      if (LocationHint& latest = hints[hint.volume]; hint.generation >= latest.generation) latest = hint;
    }
  }
  std::erase_if(hints, [](const auto& entry) { return entry.second.member_names.empty(); });
  co_return hints.size() == 1 ? std::optional(hints.begin()->second) : std::nullopt;
}

}  // namespace

Task<std::optional<LocatedVolume>> find_hinted_volume(Transport& transport, std::string name) {
  const std::vector<NodeEntry> entries = transport.list_nodes();
  if (entries.size() <= kHintHolderCount + kMaxRegistrarCount) co_return std::nullopt;
  const std::optional<LocationHint> hint = co_await fetch_only_hint(transport, HintHolders(entries), name);
  if (!hint) co_return std::nullopt;
  const NameRoster roster = co_await discover_roster(transport);
  const Result<NameEntries> registered = co_await query_names(transport, {roster, {name}});
  if (!registered || registered->size() != 1 || !registered->contains(hint->volume)) co_return std::nullopt;

  ScanOptions options{.names = {name}, .required_nodes = {hint->member_names.begin(), hint->member_names.end()}};
  std::set<std::string> node_names = options.required_nodes;
  for (const Member& registrar : roster.registrars) node_names.insert(registrar.name);
  options.skipped_nodes = list_other_names(transport, node_names);
  LocatedVolume located{co_await scan_fleet(transport, std::move(options)), hint->volume};
  const std::vector<const VolumeView*> volumes = list_live_volumes(located.view);
  if (volumes.size() != 1 || located.view.nodes.get_name_index_status().chosen_epoch != roster.epoch)
    co_return std::nullopt;
  const Configuration& configuration = volumes.front()->configuration;
  const bool is_match = configuration.volume == hint->volume && configuration.properties.name == name;
  if (!is_match || is_sharded(configuration.properties) || !is_redundant(*volumes.front())) co_return std::nullopt;
  co_return located;
}

}  // namespace fhv
