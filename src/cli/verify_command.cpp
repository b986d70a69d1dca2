#include <deque>
#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/key_ranges.h"
#include "fleet/volumes.h"
#include "io/task_pool.h"

namespace fhv {
namespace {

constexpr std::size_t kVerifyConcurrency = 16;

// The comparison of all shards of one volume.
struct Verification {
  std::string name;
  std::uint64_t compared_bytes = 0;
  std::string difference;  // The first one found.
  std::string failure;
};

Task<Status> verify_shard(Transport& transport, VolumeView shard, Verification& total) {
  const VolumeProperties& properties = shard.configuration.properties;
  Result<VerifyReply> reply = make_error(ErrorCode::unreachable, "no node reported it");
  if (is_reported(shard)) reply = co_await verify_volume(transport, shard.configuration);
  if (reply) total.compared_bytes += reply->compared_bytes;
  const std::string& detail = reply ? reply->difference : reply.error().message;
  std::string& first_detail = reply ? total.difference : total.failure;
  if (!detail.empty() && first_detail.empty())
    first_detail = is_sharded(properties) ? fmt::format("shard {}: {}", get_shard_index(properties), detail) : detail;
  co_return Status();
}

Task<Status> verify_bounds(Transport& transport, Configuration root, Verification& total) {
  const Result<std::string> violation = co_await find_bounds_violation(transport, std::move(root));
  std::string& first_detail = violation ? total.difference : total.failure;
  if (first_detail.empty()) first_detail = violation ? *violation : violation.error().message;
  co_return Status();
}

Task<Status> run_verify(const Arguments& arguments, Transport& transport) {
  std::deque<Verification> results;
  std::vector<Task<Status>> comparisons;
  const auto add_volume = [&](const ShardSet& set) {
    results.push_back({set.get_root().configuration.properties.name});
    for (const VolumeView* shard : set.get_shards())
      comparisons.push_back(verify_shard(transport, *shard, results.back()));
    if (has_range_shards(set.get_root().configuration.properties))
      comparisons.push_back(verify_bounds(transport, set.get_root().configuration, results.back()));
  };
  for (const std::string& name : arguments.get_list("NAME")) {
    FHV_TRY_VALUE(co_return, located, co_await find_volume(transport, name));
    add_volume(ShardSet(located.view, located.get_volume()));
  }
  if (results.empty()) {
    FHV_TRY_VALUE(co_return, view, co_await scan_all_volumes(transport));
    std::ranges::for_each(list_shard_sets(view), add_volume);
  }
  FHV_TRY(co_return, co_await await_first_failure(std::move(comparisons), kVerifyConcurrency));

  Json elements = Json::array();
  std::vector<TableRow> rows;
  std::map<std::string, std::size_t> counts;
  for (const auto& [name, compared_bytes, difference, failure] : results) {
    const std::string& detail = difference.empty() ? failure : difference;
    const std::string outcome = detail.empty() ? "equal" : (difference.empty() ? "unverified" : "different");
    ++counts[outcome];
    elements.push_back({{"name", name}, {"result", outcome}, {"compared_bytes", compared_bytes}, {"detail", detail}});
    rows.push_back({name, outcome, format_size(compared_bytes), detail});
  }
  if (arguments.is_json) {
    print_json({{"volumes", std::move(elements)}});
  } else {
    print_table({"NAME", "RESULT", "COMPARED", "DETAIL"}, rows);
  }
  if (counts["equal"] == results.size()) co_return Status();
  co_return make_error(ErrorCode::corrupt, "of {} volumes, {} have copies that differ and {} could not be compared",
                       results.size(), counts["different"], counts["unverified"]);
}

const CommandRegistration kVerify({
    .name = "verify",
    .summary = "Compare the two copies of volumes while they serve; exit 1 unless all are equal",
    .parameters = {{.name = "NAME", .help = "The volumes; all by default", .is_repeated = true}},
    .run = run_with_transport<run_verify>,
});

}  // namespace
}  // namespace fhv
