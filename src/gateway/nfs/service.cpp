#include "gateway/nfs/service.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/metrics.h"
#include "base/try.h"
#include "gateway/nfs/call.h"
#include "gateway/nfs/portmapper.h"
#include "volume/file/export_rules.h"

namespace fhv::file {
namespace {

constexpr unsigned kXdrUnitSize = 4;
// Linux connects at most once in 3 s, and all its mounts wait meanwhile. So the mutations that arrive this soon after a
// reconnection are repeated here, for up to kRepeatTimeout, before they are discarded.
constexpr Duration kReconnectionPeriod = 5s;
constexpr Duration kRepeatTimeout = 30s;
constexpr Duration kAttachTimeout = 10s;
constexpr Duration kMaxProbeInterval = 1s;

std::optional<Caller> authenticate_caller(const authentication& credential, const std::string& address) {
  if (credential.flavor == AUTH_NONE)
    return Caller{.uid = kAnonymousId, .gid = kAnonymousId, .export_address = address};
  const XdrValue system(xdr_system_credential,
                        {credential.body.authentication_body_val, credential.body.authentication_body_len});
  if (credential.flavor != AUTH_SYS || !system) return std::nullopt;
  const std::span groups(system->groups.groups_val, system->groups.groups_len);
  return Caller{system->uid, system->gid, {groups.begin(), groups.end()}, 0, address};
}

std::uint64_t hash_call(std::uint32_t xid, std::uint32_t procedure, const Caller& caller, std::string_view arguments) {
  const std::array<std::uint32_t, 3> fields{xid, procedure, caller.uid};
  return XXH3_64bits_withSeed(arguments.data(), arguments.size(), XXH3_64bits(fields.data(), sizeof fields));
}

// A resent call has the same id on every gateway. A client numbers its calls consecutively from a random start, in
// either byte order: Linux uses the host's. The low 12 bits in both orders therefore select the slot. One of the two
// delays its reuse by 4,096 calls, and the other separates the clients that share an address.
RequestId derive_request_id(const Caller& caller, const call_header& header, std::string_view arguments) {
  const std::string& address = caller.export_address;
  const std::uint64_t client = XXH3_64bits_withSeed(address.data(), address.size(), header.xid % kMaxSlotCount);
  return {ClientId{client | 1}, std::byteswap(header.xid) % kMaxSlotCount,
          hash_call(header.xid, header.procedure, caller, arguments), false};
}

ByteChain make_rejection(unsigned xid, std::initializer_list<unsigned> words) {
  std::string reply;
  append_words(reply, {xid, REPLY, MSG_DENIED});
  append_words(reply, words);
  return {Bytes::copy_from(reply)};
}

// `words` starts with the accept status.
ByteChain make_reply(unsigned xid, std::initializer_list<unsigned> words, std::string_view result = {}) {
  std::string reply;
  append_words(reply, {xid, REPLY, MSG_ACCEPTED, AUTH_NONE, 0});
  append_words(reply, words);
  return {Bytes::copy_from(reply.append(result))};
}

bool is_temporary_error(int error_number) { return error_number == kRefused || error_number == kOutcomeUnknown; }

// The tree stores every other result of a mutation, and repeats it for a retransmission.
bool is_unstored_error(int error_number) {
  return error_number == ENOSPC || error_number == EIO || is_export_refusal(error_number);
}

Task<FileResult<FileClient>> open_tree_by_id(Client& client, VolumeId tree, CallerConnection* connection = nullptr) {
  Result<std::shared_ptr<VolumeClient>> opened = co_await client.open_volume_by_id(tree);
  if (opened) co_return FileClient(std::move(*opened), connection);
  if (opened.error().code == ErrorCode::not_found) co_return std::unexpected(ESTALE);
  co_return std::unexpected(is_retryable(opened.error()) ? kRefused : EIO);
}

Task<FileResult<void>> run_unless_refused(const Procedure& procedure, NfsCall& call) {
  ResendDetector& resends = call.peer.resends;
  if (const std::optional<int> refusal = resends.find_refusal(call.get_number())) co_return std::unexpected(*refusal);
  const FileResult<void> outcome = co_await procedure.run(call);
  if (outcome || !call.is_mutation() || !is_unstored_error(outcome.error())) co_return outcome;
  if (!resends.record_refusal(call.get_number(), outcome.error())) co_return std::unexpected(kOutcomeUnknown);
  co_return outcome;
}

Task<Result<ByteChain>> run_procedure(const Procedure& procedure, NfsCall& call, unsigned xid) {
  static Metric& jukebox_count =
      get_metric(MetricType::counter, "fhv_nfs_jukebox_total", "NFS calls answered with NFS3ERR_JUKEBOX.");
  const FileResult<void> outcome = co_await run_unless_refused(procedure, call);
  if (outcome) {
    ByteChain reply = make_reply(xid, {SUCCESS, call.success_status}, call.result);
    if (!call.result_data.empty()) reply.push_back(call.result_data);
    if (const std::size_t padding = -call.result_data.size() % kXdrUnitSize; padding > 0) {
      reply.push_back(Bytes::allocate_zeroed(padding));
    }
    if (call.result_memory) reply.back() = attach_owner(reply.back(), call.result_memory);
    co_return reply;
  }
  if (call.is_mutation() && is_temporary_error(outcome.error())) {
    FHV_TRY(co_return, call.discard_mutation());
    co_return ByteChain{};
  }
  if (outcome.error() == kGarbageArguments) co_return make_reply(xid, {GARBAGE_ARGS});
  if (outcome.error() == kRefused) ++jukebox_count;
  co_return make_reply(xid, {SUCCESS, convert_error_number(outcome.error())},
                       std::string(procedure.absent_attribute_count * kXdrUnitSize, '\0'));
}

}  // namespace

FileResult<InodeNumber> NfsCall::resolve_handle(const nfs_fh3& handle) {
  const std::optional<FileAddress> file = service.handles.decode_handle(view_opaque(handle));
  if (!file) return std::unexpected(kBadHandle);
  if (volume && volume != file->volume) return std::unexpected(EXDEV);
  volume = file->volume;
  if (file->restore_sequence != 0) caller.restore_sequence = file->restore_sequence;
  return file->inode;
}

FileResult<EntryName> NfsCall::resolve_entry(const diropargs3& entry) {
  const FileResult<InodeNumber> directory = resolve_handle(entry.dir);
  if (!directory) return std::unexpected(directory.error());
  return EntryName{*directory, std::string(view_opaque(entry.name))};
}

bool NfsCall::must_refuse() const {
  if (exceeds_budget || peer.tree_calls.is_stalled(volume)) return true;
  if (!is_mutation_) return false;
  // After a reconnection, the first call for another tree can be behind any number of resends.
  return peer.tree_calls.has_discarded_mutation(volume) ||
         (peer.tree_calls.is_unresponsive(volume) && !peer.resends.follows_mount(arrival_, volume));
}

bool NfsCall::should_repeat(int error_number) const {
  return is_mutation_ && is_temporary_error(error_number) && !peer.resends.follows_mount(arrival_, volume) &&
         start_time_ - *peer.first_call_time < kReconnectionPeriod && get_time() - start_time_ < kRepeatTimeout;
}

Status NfsCall::discard_mutation() {
  static Metric& discarded_count = get_metric(MetricType::counter, "fhv_nfs_discarded_calls_total",
                                              "NFS changes left unanswered, for the client to resend.");
  ++discarded_count;
  if (id_.first_use_bound == HistoryPosition{} && !peer.resends.record_possible_resend(id_.number))
    return make_error(ErrorCode::busy, "too many of its calls were discarded, the last with id {}", arrival_.xid);
  if (peer.tree_calls.record_discarded_mutation(volume)) peer.on_discarded_mutation(volume);
  return {};
}

Task<FileResult<FileClient>> NfsCall::open_tree() const {
  FHV_TRY_VALUE(co_return, tree, co_await open_tree_by_id(service.client, volume, peer.connection));
  if (!peer.resends.has_position(volume)) {
    const FileResult<HistoryPosition> position = co_await tree.fetch_position();
    FHV_CO_RETURN_IF_ERROR(position);
    peer.resends.record_position(volume, *position);
    if (peer.connection != nullptr) tree.get_volume().record_base(*peer.connection);
  }
  co_return tree;
}

Bytes attach_owner(const Bytes& bytes, std::shared_ptr<void> owner) {
  return {std::make_shared<std::pair<Bytes, std::shared_ptr<void>>>(bytes, std::move(owner)), bytes.mutable_data(),
          bytes.size()};
}

VolumeId find_call_tree(const NfsService& service, std::string_view record_start) {
  const XdrValue header(xdr_call_header, record_start);
  if (!header) return {};
  const XdrValue handle(xdr_nfs_fh3, record_start.substr(header.get_size()));
  return handle ? service.handles.decode_handle(view_opaque(*handle)).value_or(FileAddress{}).volume : VolumeId{};
}

Task<Result<ByteChain>> execute_rpc_call(const NfsService& service, NfsPeer& peer, Bytes record, bool exceeds_budget) {
  static Metric& call_count = get_metric(MetricType::counter, "fhv_nfs_calls_total", "NFS and MOUNT calls received.");
  ++call_count;
  const XdrValue header(xdr_call_header, record.view());
  if (!header || header->message_type != CALL) {
    co_return make_error(ErrorCode::invalid_argument, "a record of {} bytes is not an RPC call", record.size());
  }
  const unsigned xid = header->xid;
  if (header->rpc_version != RPC_MSG_VERSION) {
    co_return make_rejection(xid, {RPC_MISMATCH, RPC_MSG_VERSION, RPC_MSG_VERSION});
  }
  std::optional<Caller> caller = authenticate_caller(header->credential, peer.address);
  if (!caller) co_return make_rejection(xid, {AUTH_ERROR, AUTH_BADCRED});
  const unsigned program = header->program_number;
  if (program == kPortmapperProgram) {
    const std::string_view query = record.view().substr(header.get_size());
    co_return make_reply(xid, {},
                         answer_portmapper_call(header->program_version, header->procedure, query, service.port));
  }
  if (program != kNfsProgram && program != kMountProgram) co_return make_reply(xid, {PROG_UNAVAIL});
  if (header->program_version != kProgramVersion) {
    co_return make_reply(xid, {PROG_MISMATCH, kProgramVersion, kProgramVersion});
  }
  const std::span<const Procedure> procedures = program == kNfsProgram ? get_nfs_procedures() : get_mount_procedures();
  if (header->procedure >= procedures.size()) co_return make_reply(xid, {PROC_UNAVAIL});
  const Procedure& procedure = procedures[header->procedure];
  if (procedure.run == nullptr) co_return make_reply(xid, {SUCCESS});

  const Bytes arguments = record.slice(header.get_size());
  const RequestId request_id = derive_request_id(*caller, *header, arguments.view());
  // A duplicate could be refused while the original goes on to succeed.
  if (!peer.pending_calls.insert(request_id.number).second) co_return ByteChain{};
  if (!peer.first_call_time) peer.first_call_time = get_time();
  NfsCall call(service, peer, std::move(*caller), xid, request_id, arguments);
  call.exceeds_budget = exceeds_budget;
  Result<ByteChain> reply = co_await run_procedure(procedure, call, xid);
  peer.pending_calls.erase(request_id.number);
  co_return reply;
}

Task<> wait_until_resendable(const NfsService& service, NfsPeer& peer, VolumeId tree) {
  // An attached tree also refuses calls, as during a restore, so only a request shows that it serves.
  for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await sleep_for(draw_jitter(interval));
    co_await peer.tree_calls.wait_for_mutations(tree);
    const FileResult<FileClient> client = co_await open_tree_by_id(service.client, tree);
    if (!client && client.error() == kRefused) continue;
    if (!client) break;
    const FileResult<HistoryPosition> position = co_await client->fetch_position();
    if (position || position.error() != kRefused) break;
    if (!co_await client->get_volume().wait_until_attached(kAttachTimeout)) interval = 1ms;
  }
  std::ignore = co_await service.memory->reserve_bytes({tree, peer.address}, kMaxNfsTransferSize);
}

}  // namespace fhv::file
