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
// The call gets no reply; see TreeCalls. It is no errno value, so no command can fail with it.
inline constexpr int kDiscarded = -1;

// One call in progress.
class NfsCall {
 public:
  NfsCall(const NfsService& service, NfsPeer& peer, Caller caller, std::uint32_t xid, std::uint32_t procedure,
          RequestId request_id, Bytes arguments)
      : service(service),
        peer(peer),
        caller(std::move(caller)),
        arguments(std::move(arguments)),
        procedure_(procedure),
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
  bool has_alias() const { return id_.alias.has_value(); }
  // The client mounts the call's tree. Precondition: a command has succeeded.
  void record_mount() { peer.resends.record_mount(volume, arrival_.xid); }
  // Call it before a mutation is answered with NFS3ERR_JUKEBOX.
  void expect_retry();
  // Call it once a mutation has an outcome that the client does not retry.
  void remove_shared_alias();

  // Runs `command` in the call's tree.
  //
  // After NFS3ERR_JUKEBOX a client retries under a new transaction id, which is not deduplicated. A mutation that may
  // already have run is therefore never reported as refused (R10): it is repeated here until its outcome is known.
  template <typename Request>
  Task<FileResult<typename Request::Reply>> execute(Request command, Bytes payload = {}) {
    bool may_have_run = Request::kIsMutation && prepare_mutation();
    if (!may_have_run && (exceeds_budget || peer.tree_calls.is_stalled(volume))) co_return std::unexpected(kRefused);
    if (may_have_run && peer.tree_calls.try_discard_resend(volume)) co_return std::unexpected(kDiscarded);
    const TreeCalls::Entry entry(peer.tree_calls, volume, may_have_run);
    if (max_result_size > 0)
      result_memory = co_await service.memory->reserve_bytes({volume, peer.address}, max_result_size);
    while (true) {
      const FileResult<FileClient> tree = co_await open_tree();
      FileResult<typename Request::Reply> reply = std::unexpected(tree ? 0 : tree.error());
      if (tree) reply = co_await tree->execute(caller, command, payload, id_, &previous_attributes_);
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
      may_have_run |= reply.error() == kOutcomeUnknown;
      if (!may_have_run || (reply.error() != kRefused && reply.error() != kOutcomeUnknown)) co_return reply;
      if (get_time() - start_time_ > kUnknownOutcomeTimeout) co_return std::unexpected(kOutcomeUnknown);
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
  std::string result;  // What follows the status of a successful call.
  Bytes result_data;   // Follows `result`, and is padded.

 private:
  static constexpr Duration kUnknownOutcomeTimeout = 30s;
  static constexpr Duration kRepeatInterval = 20ms;

  // Returns true if the client may have sent this call on an earlier connection too.
  bool prepare_mutation();
  std::uint64_t hash_content() const;
  // Also gives the connection a position in the tree.
  Task<FileResult<FileClient>> open_tree() const;

  const std::uint32_t procedure_;
  RequestId id_;
  std::optional<RequestAlias> retry_alias_;  // The alias that the retry of this call must carry.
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
