#include <nlohmann/json.hpp>

#include "cli/fleet_output.h"
#include "client/bucket_client.h"

namespace fhv {
namespace {

Task<Status> run_ranges(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = 10s});
  FHV_TRY_VALUE(co_return, root, co_await client->open_volume(name));
  if (root->get_configuration().properties.kind != VolumeKind::bucket)
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' is not a bucket, so it has no key ranges", name);
  FHV_TRY_VALUE(co_return, statuses, co_await bucket::describe_ranges(*root));
  std::multimap<std::string, std::uint32_t> indexes_by_start;
  for (const auto& [index, status] : statuses) {
    if (!status.state.bounds.is_empty()) indexes_by_start.emplace(status.state.bounds.start, index);
  }
  Json elements = Json::array();
  std::vector<TableRow> rows;
  for (const auto& [start, index] : indexes_by_start) {
    const bucket::RangeStatus& status = statuses.at(index);
    elements.push_back({{"shard", index},
                        {"start", start},
                        {"object_count", status.object_count},
                        {"fill_percent", status.fill_percent}});
    rows.push_back(
        {std::to_string(index), std::to_string(status.object_count), fmt::format("{}%", status.fill_percent), start});
  }
  if (arguments.is_json) {
    print_json({{"ranges", std::move(elements)}});
  } else {
    print_table({"SHARD", "OBJECTS", "FILL", "START"}, rows);
  }
  co_return Status();
}

const CommandRegistration kRanges({
    .name = "volume ranges",
    .summary = "Show which shard of a bucket has which keys",
    .parameters = {kVolumeParameter},
    .run = run_with_transport<run_ranges>,
});

}  // namespace
}  // namespace fhv
