#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "cli/revocation_output.h"
#include "fleet/file_comparison.h"
#include "orchestrator/credential_requests.h"
#include "rpc/cluster_secret.h"
#include "rpc/credential.h"

namespace fhv {
namespace {

Task<Status> create_credential(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  const std::string directory = arguments.get_text("--output");
  const bool is_operator = arguments.has_value("--operator");
  std::vector<std::string> volumes = arguments.get_list("--volume");
  const std::vector<std::string>& unbound_names = arguments.get_list("--volume-name");
  if (is_operator != (volumes.empty() && unbound_names.empty()))
    co_return make_error(ErrorCode::invalid_argument, "pass either --volume or --operator");
  FHV_TRY(co_return, load_administrator_credential(arguments.cluster_directory));
  FHV_TRY_VALUE(co_return, bound_names, co_await bind_volume_names(transport, volumes));
  Grant grant{is_operator ? Identity::Role::administrator : Identity::Role::tenant, name, std::move(bound_names)};
  std::ranges::copy(unbound_names, std::back_inserter(grant.volumes));
  std::ranges::copy(unbound_names, std::back_inserter(volumes));
  FHV_TRY(co_return, issue_credential(arguments.cluster_directory, grant, directory));
  print_result(
      arguments.is_json,
      {{"name", name}, {"role", is_operator ? "operator" : "tenant"}, {"volumes", volumes}, {"directory", directory}},
      fmt::format("Wrote credential {} for {} to {}. Use that directory as --cluster.", name,
                  is_operator ? "an operator" : fmt::to_string(fmt::join(volumes, ", ")), directory));
  co_return Status();
}

Task<Status> run_revoke(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  if (name == "administrator") {
    log_message(LogLevel::warning, "only 'fhv credential rotate' replaces the administrator's own credential");
  }
  FHV_TRY_VALUE(co_return, lock, lock_cluster_directory(arguments.cluster_directory));
  FHV_TRY(co_return, revoke_credential(arguments.cluster_directory, name));
  const Revocations revocations{.credential_names = {name}};
  FHV_TRY_VALUE(co_return, report, co_await spread_revocations(transport, revocations));
  if (!arguments.has_value("--force") && !is_issued_name(arguments.cluster_directory, name)) {
    co_return make_error(
        ErrorCode::unknown,
        "the name {:?} is now revoked, but '{}' has no record of issuing it: check its spelling; for a "
        "credential from another directory or from version 0.3 or earlier, pass --force",
        name, arguments.cluster_directory.string());
  }
  print_revocation(arguments, report);
  co_return Status();
}

RotationStep get_rotation_step(const Arguments& arguments) {
  return static_cast<RotationStep>(std::ranges::find(kRotationStepNames, arguments.get_text("STEP")) -
                                   kRotationStepNames.begin());
}

// `next_actions` has one element per step.
void print_rotation_step(const Arguments& arguments, std::string_view distribution,
                         std::array<std::string_view, 3> next_actions) {
  const std::string step = arguments.get_text("STEP");
  print_result(arguments.is_json, {{"step", step}},
               fmt::format("Step {} is done. Copy {}; then {}.", step, distribution,
                           next_actions.at(std::to_underlying(get_rotation_step(arguments)))));
}

// A node that is two steps behind another cannot connect to it. One that does not answer needs the file before it
// starts.
Task<Status> check_distribution(Transport& transport) {
  std::vector<std::string> outdated_names;
  const std::vector<FileComparison> comparisons = co_await compare_cluster_files(transport);
  std::size_t unchecked_count = 0;
  for (const FileComparison& node : comparisons) {
    if (node.has_other_credential || (node.error && node.error->code == ErrorCode::permission_denied)) {
      outdated_names.push_back(node.node_name);
    } else if (node.is_reached_by_peer) {
      co_return make_error(ErrorCode::unreachable,
                           "node {} answers its peers but not this command, and may have another {}: repair the "
                           "network or its address in this cluster.toml, or pass --force",
                           node.node_name, kCredentialFileName);
    } else if (node.error) {
      log_message(LogLevel::warning, "cannot check node {}: {}", node.node_name, node.error->message);
      ++unchecked_count;
    }
  }
  if (outdated_names.empty() && 2 * unchecked_count > comparisons.size()) {
    co_return make_error(
        ErrorCode::unreachable,
        "{} of {} nodes did not answer, and may be running with another {}: reach them, or pass --force",
        unchecked_count, comparisons.size(), kCredentialFileName);
  }
  if (outdated_names.empty()) co_return Status();
  co_return make_error(ErrorCode::wrong_state,
                       "the {} of {} differs from this one: copy it there first, or pass --force", kCredentialFileName,
                       fmt::join(outdated_names, ", "));
}

Task<Status> rotate_credential(const Arguments& arguments, Transport& transport) {
  FHV_TRY(co_return, load_administrator_credential(arguments.cluster_directory));
  FHV_TRY_VALUE(co_return, lock, lock_cluster_directory(arguments.cluster_directory));
  if (!arguments.has_value("--force")) {
    FHV_TRY(co_return, co_await check_distribution(transport));
  }
  FHV_TRY(co_return, rotate_root_key(arguments.cluster_directory, get_rotation_step(arguments)));
  print_rotation_step(arguments, "credential.toml to every host that has the administrator's",
                      {"run 'fhv credential rotate activate'",
                       "create each tenant's and operator's credential again, and run 'fhv credential rotate retire'",
                       "the previous key and the credentials issued under it are refused"});
  co_return Status();
}

Status rotate_secret(const Arguments& arguments) {
  FHV_TRY_VALUE(return, lock, lock_cluster_directory(arguments.cluster_directory));
  FHV_TRY(return, rotate_cluster_secret(arguments.cluster_directory, get_rotation_step(arguments)));
  print_rotation_step(
      arguments, "cluster.secret to every host that has one",
      {"run 'fhv credential rotate-secret activate'",
       "replace every S3 key and API token with a new one, and run 'fhv credential rotate-secret retire'",
       "the S3 keys and API tokens of the previous secret are refused"});
  return {};
}

const Parameter kStepParameter{.name = "STEP",
                               .help = "The next step; distribute the file after each",
                               .is_required = true,
                               .choices = {kRotationStepNames.begin(), kRotationStepNames.end()}};

const CommandRegistration kCreate({
    .name = "credential create",
    .summary = "Write a cluster directory with a revocable credential for a tenant or an operator",
    .parameters =
        {{.name = "NAME", .help = "The holder, such as a hypervisor's host name", .is_required = true},
         {.name = "--volume", .help = "An existing volume on which the tenant may do I/O", .is_repeated = true},
         {.name = "--volume-name",
          .help = "Like --volume, for every volume that ever has this name",
          .is_repeated = true},
         {.name = "--operator",
          .help = "Allow every request, but not issuing credentials or running a node",
          .type = ValueType::flag},
         {.name = "--output", .help = "The directory to write", .type = ValueType::path, .is_required = true}},
    .run = run_with_transport<create_credential>,
});

const CommandRegistration kRevoke({
    .name = "credential revoke",
    .summary = "Refuse every tenant's and operator's credential with a name",
    .parameters = {{.name = "NAME", .help = "The name given to 'credential create'", .is_required = true},
                   {.name = "--force",
                    .help = "Accept a name that this directory has no record of issuing",
                    .type = ValueType::flag}},
    .run = run_with_transport<run_revoke>,
});

const CommandRegistration kRotate({
    .name = "credential rotate",
    .summary = "Replace the cluster's root key in three steps, without downtime",
    .parameters = {kStepParameter,
                   {.name = "--force",
                    .help = "Proceed although a node has another credential.toml",
                    .type = ValueType::flag}},
    .run = run_with_transport<rotate_credential>,
});

const CommandRegistration kRotateSecret({
    .name = "credential rotate-secret",
    .summary = "Replace cluster.secret, and so every S3 key and API token, in three steps",
    .parameters = {kStepParameter},
    .run = rotate_secret,
});

}  // namespace
}  // namespace fhv
