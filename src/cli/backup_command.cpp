#include <unistd.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "backup/export.h"
#include "base/size_format.h"
#include "base/try.h"
#include "cli/fleet_output.h"
#include "fleet/reserved_names.h"
#include "orchestrator/import_requests.h"
#include "ownership/bucket_names.h"

namespace fhv {
namespace {

// Outlasts a move or a failover.
constexpr Duration kRetryTimeout = 60s;

backup::StreamObserver make_progress_observer(ProgressLine& progress) {
  return [&progress](std::uint64_t offset, std::uint64_t size_bytes) {
    if (!progress.is_due()) return;
    progress.show("At " + format_size(offset) + (size_bytes != 0 ? " of " + format_size(size_bytes) : ""));
  };
}

Task<Status> run_export(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(arguments.get_text("NAME@SNAPSHOT")));
  std::string base_name = arguments.get_text("--since");
  if (base_name.starts_with(path.volume_name + '@')) base_name.erase(0, path.volume_name.size() + 1);
  if (arguments.has_value("--since")) {
    FHV_TRY(co_return, snapshot::validate_snapshot_name(base_name));
  }
  if (::isatty(STDOUT_FILENO) != 0)
    co_return make_error(ErrorCode::invalid_argument, "standard output is a terminal; redirect it to a file or a pipe");
  std::signal(SIGPIPE, SIG_IGN);
  const std::unique_ptr<Client> client = create_client(transport, {kRetryTimeout});
  ProgressLine progress;
  co_return co_await backup::export_snapshot(*client, path, base_name, STDOUT_FILENO, make_progress_observer(progress));
}

Task<Status> run_import(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  VolumeSpec spec{{.name = name,
                   .size_bytes = kSectorSize,
                   .tenant = arguments.get_text("--tenant"),
                   .shard_size = arguments.get_number("--shard-size")},
                  arguments.get_text("--owner"),
                  arguments.get_text("--mirror")};
  spec.properties.is_kept_whole = arguments.find_number("--shard-size") == 0U;
  // An increment can be for a displaced bucket.
  VolumeSpec checked_spec = spec;
  checked_spec.properties.name = get_original_name(name);
  FHV_TRY(co_return, validate_spec(checked_spec));
  FHV_TRY(co_return, check_unreserved_name(name));
  if (::isatty(STDIN_FILENO) != 0)
    co_return make_error(ErrorCode::invalid_argument,
                         "standard input is a terminal; redirect it from a file or a pipe");
  ProgressLine progress;
  const backup::ImportOptions options{get_initiator(), arguments.has_value("--bypass-governance")};
  backup::StreamInput input(STDIN_FILENO, make_progress_observer(progress));
  FHV_TRY_VALUE(co_return, header, co_await import_user_stream(transport, input, spec, options));
  progress.clear();
  print_result(arguments.is_json,
               {{"name", name},
                {"snapshot", header.snapshot.name},
                {"base", header.base ? Json(header.base->name) : Json()},
                {"size", header.size_bytes}},
               fmt::format("Imported {}", snapshot::format_snapshot_path({name, header.snapshot.name})));
  co_return Status();
}

const CommandRegistration kExport({
    .name = "snapshot export",
    .summary = "Write a full or incremental backup of a volume to standard output",
    .parameters = {{.name = "NAME@SNAPSHOT", .help = "The snapshot", .is_required = true},
                   {.name = "--since", .help = "An earlier snapshot; only what has changed since is written"}},
    .run = run_with_transport<run_export, Identity::Role::tenant>,
});

const CommandRegistration kImport({
    .name = "snapshot import",
    .summary = "Create a volume from a full backup on standard input, or apply an incremental one",
    .parameters = {{.name = "NAME", .help = "The volume", .is_required = true},
                   {.name = "--tenant", .help = "For a new volume: its tenant, instead of the exported volume's"},
                   {.name = "--shard-size",
                    .help = "For a new volume: the size of a shard, instead of the exported volume's; 0 keeps it whole",
                    .type = ValueType::size},
                   {.name = "--owner",
                    .help = "For a new volume: the owner's node; keeps the volume whole",
                    .type = ValueType::node},
                   {.name = "--mirror", .help = "For a new volume: the mirror's node", .type = ValueType::node},
                   {.name = "--bypass-governance",
                    .help = "Let an increment remove object versions with a legal hold or a governance retention",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_import>,
});

}  // namespace
}  // namespace fhv
