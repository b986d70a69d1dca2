#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "base/visible_text.h"
#include "cli/command.h"
#include "cli/output.h"
#include "client/block_client.h"
#include "gateway/nbd/export_name.h"
#include "orchestrator/volume_requests.h"

namespace fhv {
namespace {

constexpr Duration kRetryTimeout = 5s;

using AttachmentChange = Task<Status> (block::DiskClient::*)();

std::string describe_attachment(const std::string& name, const block::Attachment& attachment) {
  std::string text = attachment.holder.empty()
                         ? fmt::format("Volume {} has no exclusive holder", name)
                         : fmt::format("Volume {} is attached exclusively by {}", name, attachment.holder);
  if (!attachment.second_holder.empty()) text += " and " + attachment.second_holder;
  if (!attachment.fenced_holders.empty())
    text += fmt::format("; fenced: {}", fmt::join(attachment.fenced_holders, ", "));
  return text;
}

void print_attachment(const Arguments& arguments, const std::string& name, const block::Attachment& attachment,
                      const std::string& export_name = {}) {
  const auto format_nullable = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  print_result(
      arguments.is_json,
      {{"name", name},
       {"holder", format_nullable(attachment.holder)},
       {"second_holder", format_nullable(attachment.second_holder)},
       {"fenced_holders", attachment.fenced_holders},
       {"epoch", attachment.epoch},
       {"export", format_nullable(export_name)}},
      describe_attachment(name, attachment) + (export_name.empty() ? "" : "; export name with id: " + export_name));
}

// First applies `change` for `holder`, unless it is null.
Task<Status> report_attachment(const Arguments& arguments, Transport& transport, AttachmentChange change = nullptr,
                               std::string holder = {}) {
  const std::string name = arguments.get_text("NAME");
  const std::unique_ptr<Client> client = create_client(transport, {.retry_timeout = kRetryTimeout});
  FHV_TRY_VALUE(co_return, disk, co_await block::DiskClient::open_disk(*client, name, holder, kRetryTimeout));
  if (change != nullptr) {
    // A new holder that only looks like a gateway's would fence that gateway.
    const block::Attachment& current = disk->get_description().attachment;
    if (holder != current.holder && holder != current.second_holder &&
        std::ranges::count(current.fenced_holders, holder) == 0)
      FHV_TRY(co_return, validate_visible_text("holder name", holder));
    FHV_TRY(co_return, co_await (disk.get()->*change)());
  }
  const Result<nbd::ExportName> export_name = nbd::get_export_name(*disk);
  print_attachment(arguments, name, disk->get_description().attachment,
                   export_name ? format_export_name(*export_name) : "");
  co_return Status{};
}

Task<Status> show_attachment(const Arguments& arguments, Transport& transport) {
  return report_attachment(arguments, transport);
}

template <AttachmentChange kChange>
Task<Status> admit_holder(const Arguments& arguments, Transport& transport) {
  const std::string holder = arguments.get_text("--holder");
  FHV_TRY(co_return, block::validate_holder(holder));
  co_return co_await report_attachment(arguments, transport, kChange, holder);
}

Task<Status> release_attachment(const Arguments& arguments, Transport& transport) {
  return report_attachment(arguments, transport, &block::DiskClient::take_volume);
}

Task<Status> reset_attachment(const Arguments& arguments, Transport& transport) {
  const std::string name = arguments.get_text("NAME");
  FHV_TRY_VALUE(co_return, attachment, co_await reset_disk_clients(transport, name));
  if (attachment) {
    print_attachment(arguments, name, *attachment);
  } else {
    print_result(arguments.is_json, {{"name", name}}, fmt::format("The name {} is free for a new disk", name));
  }
  co_return Status{};
}

Parameter create_holder_parameter() {
  return {.name = "--holder", .help = "The name given to 'gateway nbd --exclusive'", .is_required = true};
}

Parameter create_name_parameter() { return {.name = "NAME", .help = "The block volume", .is_required = true}; }

const CommandRegistration kShow({.name = "attachment show",
                                 .summary = "Show the exclusive holder of a block volume",
                                 .parameters = {create_name_parameter()},
                                 .run = run_with_transport<show_attachment, Identity::Role::tenant>});

const CommandRegistration kTake({
    .name = "attachment take",
    .summary = "Give a block volume to another holder, and fence every other writer",
    .parameters = {create_name_parameter(), create_holder_parameter()},
    .run = run_with_transport<admit_holder<&block::DiskClient::take_volume>, Identity::Role::tenant>,
});

const CommandRegistration kShare({
    .name = "attachment share",
    .summary = "Admit a second holder of a block volume, for a live migration",
    .parameters = {create_name_parameter(), create_holder_parameter()},
    .run = run_with_transport<admit_holder<&block::DiskClient::share_volume>, Identity::Role::tenant>,
});

const CommandRegistration kRelease({.name = "attachment release",
                                    .summary = "Fence the holders of a block volume, and make it shared",
                                    .parameters = {create_name_parameter()},
                                    .run = run_with_transport<release_attachment, Identity::Role::tenant>});

const CommandRegistration kReset({
    .name = "attachment reset",
    .summary = "Declare that every NBD client of a block volume has stopped; the holders stay",
    .parameters = {create_name_parameter()},
    .run = run_with_transport<reset_attachment, Identity::Role::tenant>,
});

}  // namespace
}  // namespace fhv
