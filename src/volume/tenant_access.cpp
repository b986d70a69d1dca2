#include "volume/tenant_access.h"

#include "base/codec.h"
#include "volume/block/commands.h"
#include "volume/bucket/commands.h"
#include "volume/file/commands.h"
#include "volume/snapshot/commands.h"

namespace fhv {
namespace {

template <typename... Alternatives>
bool holds_any(const auto& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

// I/O and attachments.
bool is_permitted(const block::Command& command) {
  using namespace block;
  return holds_any<Describe, Attach, Read, Write, Zero, MapExtents, Share, Fence, ConfirmFence, RecordWriter,
                   RemoveWriter, ResetWriters, FindTag>(command);
}

// What a mount or an NFS gateway sends. Only an operator decides which NFS clients the tree admits.
bool is_permitted(const file::FileRequest& request) {
  using namespace file;
  return holds_any<Lookup, GetAttributes, SetAttributes, Create, Link, Remove, Rename, ReadLink, ListDirectory, Read,
                   Write, Allocate, Seek, GetXattr, ListXattrs, SetXattr, GetUsage, OpenSession, RenewSession,
                   CloseSession, TestLock, SetLock, GetExportRules, ExpireSessions, RecordExport, RecountExtents,
                   AcquireCapability, ReleaseCapabilities, PollNotices, AcknowledgeUpdate, AwaitUpdates>(
      request.command);
}

// What the export of a snapshot reads besides that snapshot. An owner trusts the sender of any other command to have
// checked an access key, the policy and the retention bypass, as an S3 gateway does.
bool is_permitted(const bucket::Command& command) {
  using namespace bucket;
  return holds_any<GetBucket, GetSettings, ListKeys>(command.operation);
}

// A compromised gateway must not be able to destroy snapshots.
bool is_permitted(const snapshot::Command& command) {
  return snapshot::get_access(command) == snapshot::Access::tenant_read;
}

template <typename Command>
Status check_decoded(const Result<Command>& command, std::string_view permitted_use) {
  if (!command) return make_error(ErrorCode::invalid_argument, "malformed command: {}", command.error().message);
  if (is_permitted(*command)) return {};
  return make_error(ErrorCode::permission_denied, "a tenant's credential may {}", permitted_use);
}

}  // namespace

Status check_tenant_command(VolumeKind kind, const IoRequest& request) {
  if (!request.snapshot_command.empty())
    return check_decoded(snapshot::decode_command(request.snapshot_command), "read snapshots, but not change them");
  if (kind == VolumeKind::block)
    return check_decoded(decode<block::Command>(request.command), "use a disk, but not manage it");
  if (kind == VolumeKind::file)
    return check_decoded(decode<file::FileRequest>(request.command), "use a file tree, but not manage it");
  return check_decoded(decode<bucket::Command>(request.command), "only export the snapshots of a bucket");
}

}  // namespace fhv
