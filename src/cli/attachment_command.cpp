#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/output.h"
#include "client/block_client.h"

namespace fhv {
namespace {

constexpr Duration kRetryTimeout = 5s;

// With `new_holder`, first replaces the holder; an empty name makes the volume shared.
Task<Status> report_attachment(const Arguments& arguments, Transport& transport,
                               std::optional<std::string> new_holder) {
  const std::string name = arguments.get_text("NAME");
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = kRetryTimeout});
  const auto disk = co_await block::DiskClient::open_disk(*client, name, new_holder.value_or(""), kRetryTimeout);
  if (!disk) co_return std::unexpected(disk.error());
  if (new_holder) {
    if (Status status = co_await (*disk)->attach_writer(true); !status) co_return status;
  }
  const block::Attachment& attachment = (*disk)->get_description().attachment;
  const bool is_shared = attachment.holder.empty();
  print_result(arguments.is_json,
               {{"name", name}, {"holder", is_shared ? Json() : Json(attachment.holder)}, {"epoch", attachment.epoch}},
               is_shared ? fmt::format("Volume {} has no exclusive holder", name)
                         : fmt::format("Volume {} is attached exclusively by {}", name, attachment.holder));
  co_return Status{};
}

Task<Status> show_attachment(const Arguments& arguments, Transport& transport) {
  return report_attachment(arguments, transport, std::nullopt);
}

Task<Status> take_attachment(const Arguments& arguments, Transport& transport) {
  const std::string holder = arguments.get_text("--holder");
  if (Status status = block::validate_holder(holder); !status) co_return status;
  co_return co_await report_attachment(arguments, transport, holder);
}

Task<Status> release_attachment(const Arguments& arguments, Transport& transport) {
  return report_attachment(arguments, transport, "");
}

Parameter create_name_parameter() { return {.name = "NAME", .help = "The block volume", .is_required = true}; }

const CommandRegistration kShow({.name = "attachment show",
                                 .summary = "Show the exclusive holder of a block volume",
                                 .parameters = {create_name_parameter()},
                                 .run = run_with_transport<show_attachment, Identity::Role::tenant>});

const CommandRegistration kTake({
    .name = "attachment take",
    .summary = "Give a block volume to another holder, and fence every other writer",
    .parameters = {create_name_parameter(),
                   {.name = "--holder", .help = "The name given to 'gateway nbd --exclusive'", .is_required = true}},
    .run = run_with_transport<take_attachment, Identity::Role::tenant>,
});

const CommandRegistration kRelease(
    {.name = "attachment release",
     .summary = "Remove the exclusive holder of a block volume, and fence its connections",
     .parameters = {create_name_parameter()},
     .run = run_with_transport<release_attachment, Identity::Role::tenant>});

}  // namespace
}  // namespace fhv
