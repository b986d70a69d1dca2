#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/deletion.h"
#include "cli/output.h"
#include "cli/step_observer.h"
#include "cli/units.h"
#include "fleet/snapshots.h"
#include "orchestrator/snapshot_json.h"
#include "orchestrator/snapshot_requests.h"

namespace fhv {
namespace {

constexpr const char* kPathArgument = "NAME@SNAPSHOT";

Task<Status> run_create(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(arguments.get_text(kPathArgument)));
  FHV_TRY_VALUE(co_return, created, co_await snapshot::create_snapshot(transport, path));
  print_result(arguments.is_json, format_snapshot(created), "Created " + format_snapshot_path(path));
  co_return Status();
}

Task<Status> run_list(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  FHV_TRY_VALUE(co_return, catalog, co_await snapshot::list_snapshots(transport, name));
  if (arguments.is_json) {
    print_json(format_catalog(name, catalog));
    co_return Status();
  }
  std::vector<TableRow> rows;
  rows.reserve(catalog.snapshots.size());
  for (const snapshot::SnapshotInfo& entry : catalog.snapshots) {
    rows.push_back({entry.name,
                    fmt::format("{:%FT%T}Z", fmt::gmtime(static_cast<std::time_t>(entry.created_unix_ms / 1000))),
                    entry.size_bytes != 0 ? format_size(entry.size_bytes) : "-",
                    std::string(get_snapshot_state_name(entry, catalog.state))});
  }
  print_table({"SNAPSHOT", "CREATED", "SIZE", "STATE"}, rows);
  if (catalog.state.restore && catalog.state.restore->failure)
    print_line("The restore is blocked: " + catalog.state.restore->failure->message);
  if (!catalog.state.restore && catalog.state.is_last_restore_refused)
    print_line("The latest restore was refused: " + catalog.state.restore_refusal.message);
  co_return Status();
}

Task<Status> run_delete(const Arguments& arguments, Transport& transport) {
  std::vector<snapshot::SnapshotPath> paths;
  for (const std::string& text : arguments.get_list(kPathArgument)) {
    FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(text));
    paths.push_back(std::move(path));
  }
  co_return co_await delete_in_order(arguments, arguments.get_list(kPathArgument), [&](std::size_t index) {
    return snapshot::delete_snapshot(transport, paths[index], arguments.has_value("--force"));
  });
}

Task<Status> run_restore(const Arguments& arguments, Transport& transport) {
  FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(arguments.get_text(kPathArgument)));
  Task<Status> restore = snapshot::restore_snapshot(transport, path, create_step_observer("restore"));
  FHV_TRY(co_return, co_await run_admitted_restore(transport, path, std::move(restore)));
  print_result(arguments.is_json, {{"restored", format_snapshot_path(path)}}, "Restored " + format_snapshot_path(path));
  co_return Status();
}

const CommandRegistration kCreate({
    .name = "snapshot create",
    .summary = "Take a crash-consistent snapshot of a volume, online",
    .parameters = {{.name = kPathArgument, .help = "The volume and the new snapshot's name", .is_required = true}},
    .run = run_with_transport<run_create>,
});

const CommandRegistration kList({
    .name = "snapshot list",
    .summary = "List a volume's snapshots, oldest first",
    .parameters = {{.name = "NAME", .help = "The disk, file tree or bucket", .is_required = true}},
    .run = run_with_transport<run_list, Identity::Role::tenant>,
});

const CommandRegistration kDelete({
    .name = "snapshot delete",
    .summary = "Delete snapshots, stopping at the first failure",
    .parameters = {{.name = kPathArgument, .help = "The snapshots", .is_required = true, .is_repeated = true},
                   {.name = "--force", .help = "Also if a client has the snapshot open", .type = ValueType::flag}},
    .run = run_with_transport<run_delete>,
});

const CommandRegistration kRestore({
    .name = "snapshot restore",
    .summary = "Replace the content of a volume that is not in use with a snapshot's; every snapshot is kept",
    .parameters = {{.name = kPathArgument, .help = "The snapshot", .is_required = true}},
    .run = run_with_transport<run_restore>,
});

}  // namespace
}  // namespace fhv
