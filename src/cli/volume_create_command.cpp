#include <fstream>
#include <nlohmann/json.hpp>

#include "base/size_format.h"
#include "cli/fleet_output.h"
#include "cli/units.h"
#include "fleet/volumes.h"
#include "io/partial_effect.h"
#include "orchestrator/volume_requests.h"

namespace fhv {
namespace {

constexpr std::size_t kMaxPrintedFailureCount = 20;

Status read_specs(const std::string& path, const SpecFields& defaults, std::vector<CreateRequest>& specs) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path);
  if (!file) return make_system_error(errno, fmt::format("open {}", path));
  std::string line;
  for (std::size_t line_number = 1; std::getline(file, line); ++line_number) {
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);  // A byte order mark, which may precede a blank line.
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    Result<CreateRequest> spec = parse_create_request(line, defaults);
    if (!spec) return make_error(spec.error().code, "{}, line {}: {}", path, line_number, spec.error().message);
    specs.push_back(std::move(*spec));
  }
  if (file.bad()) return make_system_error(errno, fmt::format("read {}", path));
  return {};
}

// Validates all input before anything is created.
Result<std::vector<CreateRequest>> collect_specs(const Arguments& arguments) {
  if (!arguments.has_value("NAME") && !arguments.has_value("--from")) {
    return make_error(ErrorCode::invalid_argument, "give at least one NAME, or --from FILE");
  }
  SpecFields fields = {{"shard_size", arguments.get_text("--shard-size")},
                       {"from_snapshot", arguments.get_text("--from-snapshot")}};
  for (const std::string key : {"kind", "size", "owner", "mirror", "tenant"})
    fields[key] = arguments.get_text("--" + key);
  std::vector<CreateRequest> specs;
  if (arguments.has_value("--from")) {
    if (Status status = read_specs(arguments.get_text("--from"), fields, specs); !status) {
      return std::unexpected(std::move(status.error()));
    }
  }
  for (const std::string& name : arguments.get_list("NAME")) {
    fields["name"] = name;
    Result<CreateRequest> spec = make_create_request(fields);
    if (!spec) return std::unexpected(std::move(spec.error()));
    specs.push_back(std::move(*spec));
  }
  if (specs.empty()) return make_error(ErrorCode::invalid_argument, "{} lists no volume", arguments.get_text("--from"));
  return specs;
}

Task<Status> run_create(const Arguments& arguments, Transport& transport) {
  const Result<std::vector<CreateRequest>> specs = collect_specs(arguments);
  if (!specs) co_return std::unexpected(specs.error());
  ProgressLine notes;
  const auto show_progress = [&](std::uint64_t copied_bytes, std::uint64_t total_bytes) {
    if (notes.is_due()) notes.show(fmt::format("Copied {} of {}", format_size(copied_bytes), format_size(total_bytes)));
  };
  const std::vector<Status> results = co_await create_user_volumes(transport, *specs, get_initiator(), show_progress);
  notes.clear();
  Json created = Json::array();
  Json failed = Json::array();
  Status first_failure;
  for (std::size_t index = 0; index < results.size(); ++index) {
    const std::string& name = (*specs)[index].spec.volume.properties.name;
    if (results[index]) {
      created.push_back(name);
      continue;
    }
    failed.push_back(format_error(results[index].error()));
    failed.back()["name"] = name;
    if (first_failure) {
      first_failure = results[index];
    } else if (failed.size() <= kMaxPrintedFailureCount) {
      notes.print_note(fmt::format("fhv: {}: {}", name, results[index].error().message));
    }
  }
  const auto may_have_effect = [](const Status& result) { return result || is_outcome_unknown(result.error().code); };
  if (!first_failure && !is_outcome_unknown(first_failure.error().code) &&
      std::ranges::any_of(results, may_have_effect))
    first_failure = make_partial_failure(first_failure.error(), "other names may have been created");
  Json document = first_failure ? Json::object() : format_error(first_failure.error());
  document.update({{"created", created}, {"failed", failed}});
  print_result(arguments.is_json, document,
               fmt::format("Created {} of {}", created.size(), format_count(results.size(), "volume")));
  if (!first_failure && results.size() > 1 && !arguments.is_json)
    first_failure.error().message.insert(0, failed.front()["name"].get<std::string>() + ": ");
  co_return first_failure;
}

const CommandRegistration kCreate({
    .name = "volume create",
    .summary = "Create thin volumes, or clones of a snapshot",
    .parameters = {{.name = "NAME", .help = "The names", .is_repeated = true},
                   {.name = "--kind", .help = "What the volumes hold", .choices = {"block", "file", "bucket"}},
                   {.name = "--size",
                    .help = "The size of a block volume, or the quota of a file tree or bucket",
                    .type = ValueType::size},
                   {.name = "--shard-size",
                    .help = "The size of a shard, 64G by default; 0 keeps the volume whole",
                    .type = ValueType::size},
                   {.name = "--owner",
                    .help = "The owner's node, instead of the emptiest; keeps the volume whole, unless it is a clone "
                            "of a sharded disk",
                    .type = ValueType::node},
                   {.name = "--mirror",
                    .help = "The mirror's node, instead of the emptiest in another rack",
                    .type = ValueType::node},
                   {.name = "--tenant", .help = "The tenant whose keys open a bucket"},
                   {.name = "--from-snapshot", .help = "SOURCE@SNAPSHOT, of which the volumes are independent copies"},
                   {.name = "--from",
                    .help = "JSON Lines with the keys name, kind, size, owner, mirror, tenant, shard_size, "
                            "shard_nodes and from_snapshot; - is standard input",
                    .type = ValueType::path}},
    .run = run_with_transport<run_create>,
});

}  // namespace
}  // namespace fhv
