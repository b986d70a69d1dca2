#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "cli/command.h"
#include "cli/output.h"
#include "orchestrator/attachment_requests.h"
#include "orchestrator/volume_requests.h"

namespace fhv {
namespace {

constexpr Duration kRetryTimeout = 5s;

std::string describe_attachment(const std::string& name, const block::Attachment& attachment) {
  std::string text = attachment.holder.empty()
                         ? fmt::format("Volume {} has no exclusive holder", name)
                         : fmt::format("Volume {} is attached exclusively by {}", name, attachment.holder);
  if (!attachment.second_holder.empty()) text += " and " + attachment.second_holder;
  if (!attachment.fenced_holders.empty())
    text += fmt::format("; fenced: {}", fmt::join(attachment.fenced_holders, ", "));
  return text;
}

void print_attachment(const Arguments& arguments, const AttachmentReport& report) {
  print_result(arguments.is_json, format_attachment(report),
               describe_attachment(report.name, report.attachment) +
                   (report.export_name.empty() ? "" : "; export name with id: " + report.export_name));
}

template <AttachmentChange kChange>
Task<Status> run_change(const Arguments& arguments, Transport& transport) {
  const bool has_holder = kChange == AttachmentChange::take || kChange == AttachmentChange::share;
  std::optional<std::uint64_t> known_epoch;
  if ((kChange == AttachmentChange::take || kChange == AttachmentChange::release) && arguments.has_value("--if-epoch"))
    known_epoch = arguments.get_number("--if-epoch");
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = kRetryTimeout});
  FHV_TRY_VALUE(co_return, report,
                co_await change_attachment(*client, arguments.get_text("NAME"), kChange,
                                           has_holder ? arguments.get_text("--holder") : "", known_epoch));
  print_attachment(arguments, report);
  co_return Status{};
}

Task<Status> reset_attachment(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  FHV_TRY_VALUE(co_return, attachment, co_await reset_disk_clients(transport, name));
  if (attachment) {
    print_attachment(arguments, {name, *attachment});
  } else {
    print_result(arguments.is_json, {{"name", name}}, fmt::format("The name {} is free for a new disk", name));
  }
  co_return Status{};
}

Parameter create_holder_parameter() {
  return {.name = "--holder", .help = "The name given to 'gateway nbd --exclusive'", .is_required = true};
}

Parameter create_epoch_parameter() {
  return {.name = "--if-epoch",
          .help = "Fail if the holders have changed since 'attachment show --json' reported this epoch",
          .type = ValueType::integer};
}

Parameter create_name_parameter() { return {.name = "NAME", .help = "The block volume", .is_required = true}; }

const CommandRegistration kShow(
    {.name = "attachment show",
     .summary = "Show the exclusive holder of a block volume",
     .parameters = {create_name_parameter()},
     .run = run_with_transport<run_change<AttachmentChange::none>, Identity::Role::tenant>});

const CommandRegistration kTake({
    .name = "attachment take",
    .summary = "Give a block volume to another holder, and fence every other writer",
    .parameters = {create_name_parameter(), create_holder_parameter(), create_epoch_parameter()},
    .run = run_with_transport<run_change<AttachmentChange::take>, Identity::Role::tenant>,
});

const CommandRegistration kShare({
    .name = "attachment share",
    .summary = "Admit a second holder of a block volume, for a live migration",
    .parameters = {create_name_parameter(), create_holder_parameter()},
    .run = run_with_transport<run_change<AttachmentChange::share>, Identity::Role::tenant>,
});

const CommandRegistration kRelease(
    {.name = "attachment release",
     .summary = "Fence the holders of a block volume, and make it shared",
     .parameters = {create_name_parameter(), create_epoch_parameter()},
     .run = run_with_transport<run_change<AttachmentChange::release>, Identity::Role::tenant>});

const CommandRegistration kReset({
    .name = "attachment reset",
    .summary = "Declare that every NBD client of a block volume has stopped; the holders stay",
    .parameters = {create_name_parameter()},
    .run = run_with_transport<reset_attachment, Identity::Role::tenant>,
});

}  // namespace
}  // namespace fhv
