#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "rpc/credential.h"

namespace fhv {
namespace {

struct RotationStepEntry {
  std::string name;
  RotationStep step;
  std::string_view next_action;
};

const std::array<RotationStepEntry, 3> kRotationSteps{{
    {"add", RotationStep::add, "run 'fhv credential rotate activate'"},
    {"activate", RotationStep::activate,
     "create every tenant credential again, and run 'fhv credential rotate retire'"},
    {"retire", RotationStep::retire, "the previous key and its tenant credentials are refused"},
}};

Status create_credential(const Arguments& arguments) {
  const std::string name = arguments.get_text("NAME");
  const std::string directory = arguments.get_text("--output");
  const std::vector<std::string>& volumes = arguments.get_list("--volume");
  if (Status status = issue_tenant_credential(arguments.cluster_directory, name, volumes, directory); !status) {
    return status;
  }
  print_result(arguments.is_json, {{"name", name}, {"role", "tenant"}, {"volumes", volumes}, {"directory", directory}},
               fmt::format("Wrote credential {} for {} to {}. Use that directory as --cluster.", name,
                           fmt::join(volumes, ", "), directory));
  return {};
}

Status revoke_credential(const Arguments& arguments) {
  const std::string name = arguments.get_text("NAME");
  if (Status status = revoke_tenant_credential(arguments.cluster_directory, name); !status) return status;
  print_result(arguments.is_json, {{"name", name}, {"revoked", true}},
               fmt::format("Revoked {}. Each node refuses it once it has the updated {}.", name, kCredentialFileName));
  return {};
}

Status rotate_credential(const Arguments& arguments) {
  const auto& entry = *std::ranges::find(kRotationSteps, arguments.get_text("STEP"), &RotationStepEntry::name);
  if (Status status = rotate_root_key(arguments.cluster_directory, entry.step); !status) return status;
  print_result(arguments.is_json, {{"step", entry.name}},
               fmt::format("Step {} is done. Copy {} to every node and administrator host; then {}.", entry.name,
                           kCredentialFileName, entry.next_action));
  return {};
}

const CommandRegistration kCreate({
    .name = "credential create",
    .summary = "Write a cluster directory that allows I/O on the given volumes and nothing else",
    .parameters =
        {{.name = "NAME", .help = "The holder, such as a hypervisor's host name", .is_required = true},
         {.name = "--volume", .help = "A volume that it may use", .is_required = true, .is_repeated = true},
         {.name = "--output", .help = "The directory to write", .type = ValueType::path, .is_required = true}},
    .run = create_credential,
});

const CommandRegistration kRevoke({
    .name = "credential revoke",
    .summary = "Refuse every tenant credential with a name",
    .parameters = {{.name = "NAME", .help = "The name given to 'credential create'", .is_required = true}},
    .run = revoke_credential,
});

const CommandRegistration kRotate({
    .name = "credential rotate",
    .summary = "Replace the cluster's root key in three steps, without downtime",
    .parameters = {{.name = "STEP",
                    .help = "The next step; distribute credential.toml after each",
                    .is_required = true,
                    .choices = {"add", "activate", "retire"}}},
    .run = rotate_credential,
});

}  // namespace
}  // namespace fhv
