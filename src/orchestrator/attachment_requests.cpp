#include "orchestrator/attachment_requests.h"

#include <nlohmann/json.hpp>

#include "base/try.h"
#include "base/visible_text.h"
#include "client/block_client.h"
#include "gateway/nbd/export_name.h"

namespace fhv {

Task<Result<AttachmentReport>> change_attachment(Client& client, std::string name, AttachmentChange change,
                                                 std::string holder, std::optional<std::uint64_t> known_epoch) {
  if (change == AttachmentChange::take || change == AttachmentChange::share)
    FHV_TRY(co_return, block::validate_holder(holder));
  FHV_TRY_VALUE(co_return, disk,
                co_await block::DiskClient::open_disk(client, name, holder, client.get_retry_timeout()));
  if (change != AttachmentChange::none) {
    // A new holder that only looks like a gateway's would fence that gateway.
    const block::Attachment& current = disk->get_description().attachment;
    if (holder != current.holder && holder != current.second_holder &&
        std::ranges::count(current.fenced_holders, holder) == 0)
      FHV_TRY(co_return, validate_visible_text("holder name", holder));
    FHV_TRY(co_return,
            co_await (change == AttachmentChange::share ? disk->share_volume() : disk->take_volume(known_epoch)));
  }
  const Result<nbd::ExportName> export_name = nbd::get_export_name(*disk);
  co_return AttachmentReport{std::move(name), disk->get_description().attachment,
                             export_name ? format_export_name(*export_name) : ""};
}

Json format_attachment(const AttachmentReport& report) {
  const auto format_nullable = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
  return {{"name", report.name},
          {"holder", format_nullable(report.attachment.holder)},
          {"second_holder", format_nullable(report.attachment.second_holder)},
          {"fenced_holders", report.attachment.fenced_holders},
          {"epoch", report.attachment.epoch},
          {"complete", report.attachment.unspread_epoch == 0},
          {"export", format_nullable(report.export_name)}};
}

}  // namespace fhv
