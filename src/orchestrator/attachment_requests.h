#pragma once

// The requests on a disk's attachment that the command line and the HTTP API share.

#include "client/client.h"
#include "orchestrator/json.h"
#include "volume/block/commands.h"

namespace fhv {

enum class AttachmentChange : std::uint8_t { none, take, share, release };

struct AttachmentReport {
  std::string name;
  block::Attachment attachment;
  std::string export_name;  // With the id. Empty if it is not known.
};

// Applies `change`, and yields the attachment. `holder` is empty unless the change is `take` or `share`.
// `known_epoch` is as in DiskClient::take_volume.
Task<Result<AttachmentReport>> change_attachment(Client& client, std::string name, AttachmentChange change,
                                                 std::string holder = {},
                                                 std::optional<std::uint64_t> known_epoch = {});
Json format_attachment(const AttachmentReport& report);

}  // namespace fhv
