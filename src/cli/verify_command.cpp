#include <nlohmann/json.hpp>

#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/volumes.h"

namespace fhv {
namespace {

constexpr std::size_t kVerifyConcurrency = 16;

Task<Result<std::vector<Configuration>>> select_volumes(Transport& transport, const std::vector<std::string>& names) {
  if (names.empty()) co_return co_await list_volumes(transport);
  std::vector<Configuration> configurations;
  for (const std::string& name : names) {
    const Result<LocatedVolume> located = co_await find_volume(transport, name);
    if (!located) co_return std::unexpected(located.error());
    configurations.push_back(located->get_configuration());
  }
  co_return configurations;
}

Task<> verify_remaining(Transport& transport, const std::vector<Configuration>& volumes, std::size_t& next_index,
                        std::vector<Result<VerifyReply>>& results) {
  while (next_index < volumes.size()) {
    const std::size_t index = next_index++;
    results[index] = co_await verify_volume(transport, volumes[index]);
  }
}

Task<Status> run_verify(const Arguments& arguments, Transport& transport) {
  const Result<std::vector<Configuration>> volumes = co_await select_volumes(transport, arguments.get_list("NAME"));
  if (!volumes) co_return std::unexpected(volumes.error());
  std::vector<Result<VerifyReply>> results(volumes->size());
  std::size_t next_index = 0;
  TaskScope workers;
  for (std::size_t count = 0; count < kVerifyConcurrency; ++count) {
    workers.spawn(verify_remaining(transport, *volumes, next_index, results));
  }
  co_await workers.join();

  Json elements = Json::array();
  std::vector<TableRow> rows;
  std::map<std::string, std::size_t> counts;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const Result<VerifyReply>& reply = results[index];
    const std::string& name = (*volumes)[index].properties.name;
    const std::string detail = reply ? reply->difference : reply.error().message;
    const std::string outcome = !reply ? "unverified" : (detail.empty() ? "equal" : "different");
    const std::uint64_t compared_bytes = reply ? reply->compared_bytes : 0;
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
