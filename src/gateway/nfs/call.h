#pragma once

// What the NFS and MOUNT procedures share.

#include <sys/stat.h>

#include <span>

#include "client/file_client.h"
#include "gateway/nfs/conversions.h"
#include "gateway/nfs/service.h"

namespace fhv::file {

// The call's arguments cannot be decoded.
inline constexpr int kGarbageArguments = EBADMSG;

// One call in progress.
class NfsCall {
 public:
  NfsCall(const NfsService& service, NfsPeer& peer, Caller caller, std::uint32_t xid, RequestId request_id,
          Bytes arguments)
      : service(service),
        peer(peer),
        caller(std::move(caller)),
        arguments(std::move(arguments)),
        id_(request_id),
        arrival_(peer.resends.record_arrival(request_id.number, xid)) {}

  // Authenticates `handle`. The first handle selects the call's tree, and one of another tree fails with EXDEV.
  FileResult<InodeNumber> resolve_handle(const nfs_fh3& handle);
  FileResult<EntryName> resolve_entry(const diropargs3& entry);
  // `file` is from the reply to the last command.
  std::string make_handle(const Attributes& file) const {
    return service.handles.encode_handle({volume, file.inode, S_ISREG(file.mode) ? caller.restore_sequence : 0});
  }

  std::uint64_t get_number() const { return id_.number; }
  bool is_mutation() const { return is_mutation_; }
  // The client mounts the call's tree. Precondition: a command has succeeded.
  void record_mount() { peer.resends.record_mount(volume, arrival_.xid); }
  // Leaves the mutation unanswered, for the client to resend. Fails if the connection must be closed at once.
  Status discard_mutation();

  // Runs `command` in the call's tree.
  template <typename Request>
  Task<FileResult<typename Request::Reply>> execute(Request command, Bytes payload = {}) {
    is_mutation_ = Request::kIsMutation;
    if (is_mutation_) id_.first_use_bound = peer.resends.find_first_use_bound(arrival_, volume);
    if (must_refuse()) co_return std::unexpected(kRefused);
    std::optional<TreeCalls::Entry> entry(std::in_place, peer.tree_calls, volume, is_mutation_);
    if (max_result_size > 0)
      result_memory = co_await service.memory->reserve_bytes({volume, peer.address}, max_result_size);
    while (true) {
      const FileResult<FileClient> tree = co_await open_tree();
      FileResult<typename Request::Reply> reply = std::unexpected(tree ? 0 : tree.error());
      if constexpr (std::is_same_v<Request, Read>) {
        ShardAdmission admit_request = [this, &entry](std::uint32_t shard_index) {
          entry.reset();  // The root has answered.
          return peer.tree_calls.admit_shard_read({volume, shard_index});
        };
        if (tree) reply = co_await tree->execute_read(caller, command, std::move(admit_request));
      } else if (tree) {
        reply = co_await tree->execute(caller, command, payload, id_, &previous_attributes_);
      }
      // Only an admitted client may hold up a deletion or a restore.
      if (tree && (reply || reply.error() != kExportDenied)) tree->get_volume().record_stateless_use();
      if constexpr (requires { reply->restore_sequence; }) {
        if (reply) caller.restore_sequence = reply->restore_sequence;
      }
      if constexpr (requires { reply->orphan; }) {
        if (reply && reply->orphan != 0) service.session_expiry->start_expiry(volume);
      }
      if (reply) co_return reply;
      if (reply.error() == EDQUOT || reply.error() == ENOSPC) service.session_expiry->start_expiry(volume);
      if (!should_repeat(reply.error())) co_return reply;
      co_await sleep_for(kRepeatInterval);
    }
  }

  // Describes the last command's effect on the inode that now has `attributes`.
  wcc_data describe_change(const Attributes& attributes) const {
    return make_wcc_data(volume, previous_attributes_, attributes);
  }

  template <typename T>
  FileResult<void> add_result(XdrFunction<T> function, T value) {
    append_xdr(result, function, value);
    return {};
  }

  const NfsService& service;
  NfsPeer& peer;
  Caller caller;
  const Bytes arguments;
  Bytes trailing_arguments;  // What follows the procedure's argument type.
  VolumeId volume;
  bool exceeds_budget = false;      // As in execute_rpc_call.
  std::size_t max_result_size = 0;  // A procedure with a large result sets it, and `execute` reserves the memory.
  MemoryBudget::Reservation result_memory;
  unsigned success_status = NFS3_OK;  // For a result that has no status, its first word.
  std::string result;                 // What follows the status of a successful call.
  Bytes result_data;                  // Follows `result`, and is padded.

 private:
  static constexpr Duration kRepeatInterval = 20ms;

  // True if the call would delay those of other trees, or the resend of discarded mutations.
  bool must_refuse() const;
  bool should_repeat(int error_number) const;
  // Also gives the connection a position in the tree.
  Task<FileResult<FileClient>> open_tree() const;

  RequestId id_;
  const ResendDetector::Arrival arrival_;
  bool is_mutation_ = false;
  const Instant start_time_ = get_time();
  std::vector<PreviousAttributes> previous_attributes_;
};

struct Procedure {
  Task<FileResult<void>> (*run)(NfsCall&) = nullptr;  // If null, the reply is empty.
  // The failure arm of each result consists of optional attributes, all of which are sent as absent.
  int absent_attribute_count = 0;
};

// Adapts `kHandler(NfsCall&, const Arguments&)` for Procedure::run.
template <auto kFunction, auto kHandler>
Task<FileResult<void>> decode_and_run(NfsCall& call) {
  const XdrValue arguments(kFunction, call.arguments.view());
  if (!arguments) co_return std::unexpected(kGarbageArguments);
  call.trailing_arguments = call.arguments.slice(arguments.get_size());
  co_return co_await kHandler(call, *arguments);
}

// Both are indexed by procedure number.
std::span<const Procedure> get_nfs_procedures();
std::span<const Procedure> get_mount_procedures();

}  // namespace fhv::file

// Ends the calling coroutine with the error of a FileResult.
#define FHV_CO_RETURN_IF_ERROR(result) \
  if (!(result)) co_return std::unexpected((result).error())
