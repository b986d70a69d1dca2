#include "volume/request_class.h"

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

RequestClass classify_command(const block::Command& command) {
  using namespace block;
  return holds_any<Read, Write, Zero, MapExtents, FindTag>(command) ? RequestClass::data : RequestClass::control;
}

RequestClass classify_command(const file::FileRequest& request) {
  using namespace file;
  if (holds_any<PollNotices>(request.command)) return RequestClass::poll;
  if (holds_any<RenewSession, ReleaseCapabilities, AcknowledgeUpdate>(request.command)) return RequestClass::renewal;
  const auto* lock = std::get_if<SetLock>(&request.command);
  const bool is_unlock = lock != nullptr && lock->lock.type == Lock::Type::unlocked;
  return is_unlock ||
                 holds_any<OpenSession, CloseSession, ExpireSessions, AwaitUpdates, SetExportRules>(request.command)
             ? RequestClass::control
             : RequestClass::data;
}

RequestClass classify_command(const bucket::Command& command) {
  const auto* read = std::get_if<bucket::ReadChunk>(&command.operation);
  const auto* get = std::get_if<bucket::GetObject>(&command.operation);
  const bool is_poll = (read != nullptr && read->segment.length == 0) || (get != nullptr && get->defers_data);
  if (is_poll || holds_any<bucket::RenewBlob>(command.operation)) return RequestClass::renewal;
  // The read that follows a permitted one counts.
  if (get != nullptr && get->is_access_check && !get->includes_data) return RequestClass::control;
  return bucket::manages_ranges(command) || holds_any<bucket::PutKey, bucket::GetSettings>(command.operation)
             ? RequestClass::control
             : RequestClass::data;
}

RequestClass classify_command(const snapshot::Command& command) {
  if (holds_any<snapshot::AdvanceImport>(command)) return RequestClass::renewal;
  return holds_any<snapshot::ReadAt, snapshot::MapChanges, snapshot::ListTreeChanges, snapshot::ListObjectChanges,
                   file::ReadBlobRanges>(command)
             ? RequestClass::data
             : RequestClass::control;
}

template <typename Command>
RequestClass classify_decoded(const Result<Command>& command) {
  return command ? classify_command(*command) : RequestClass::data;
}

}  // namespace

RequestClass classify_request(VolumeKind kind, const IoRequest& request) {
  if (!request.snapshot_command.empty()) return classify_decoded(snapshot::decode_command(request.snapshot_command));
  if (!request.data.empty()) return RequestClass::data;
  if (kind == VolumeKind::block) return classify_decoded(decode<block::Command>(request.command));
  if (kind == VolumeKind::file) return classify_decoded(decode<file::FileRequest>(request.command));
  return classify_decoded(decode<bucket::Command>(request.command));
}

bool is_charged_by_range(VolumeKind kind, const IoRequest& request) {
  if (kind != VolumeKind::bucket || request.is_from_tenant) return false;
  Bytes encoded = request.command;
  if (!request.snapshot_command.empty()) {
    const Result<snapshot::Command> outer = snapshot::decode_command(request.snapshot_command);
    if (const auto* read = outer ? std::get_if<snapshot::ReadAt>(&*outer) : nullptr) encoded = read->command;
  }
  const Result<bucket::Command> command = decode<bucket::Command>(encoded);
  return command && holds_any<bucket::ReadShardChunk, bucket::WriteShardChunk>(command->operation);
}

}  // namespace fhv
