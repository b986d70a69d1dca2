#include "simulation/nfs_client.h"

#include "gateway/nfs/call.h"
#include "gateway/nfs/portmapper.h"
#include "volume/file/export_rules.h"

namespace fhv::simulation {
namespace {

using namespace file;

constexpr const char* kClientAddress = "127.0.0.1";
constexpr unsigned kMount = 1, kMakeDirectory = 9, kRemoveDirectory = 13, kRename = 14;
constexpr std::size_t kStatusOffset = 24;  // In a reply.

struct Gateway {
  explicit Gateway(Transport& transport) : client(create_client(transport, {})) {}

  const std::unique_ptr<Client> client;
  ExportList exports{*client, {}};
  const NfsService service{*client, FileHandleCodec("secret"), exports};
  TaskScope calls;
};

// Yields nothing once the gateway would close the connection.
Task<std::optional<unsigned>> serve_call(Gateway& gateway, std::shared_ptr<NfsPeer> peer, VolumeId tree, Bytes record,
                                         Duration delay) {
  co_await sleep_for(delay);
  const Result<ByteChain> reply = co_await execute_rpc_call(gateway.service, *peer, std::move(record));
  if (reply && reply->empty()) co_await wait_until_resendable(gateway.service, *peer, tree);
  if (!reply || reply->empty()) co_return std::nullopt;
  peer->resends.record_empty_input();
  const XdrValue status(xdr_u_int, reply->front().view().substr(kStatusOffset));
  co_return *status;
}

Task<std::optional<unsigned>> await_status(Future<std::optional<unsigned>> status) { co_return co_await status; }

class NfsClient {
 public:
  NfsClient(Transport& transport, Simulator& random, Report& report, Configuration tree)
      : transport_(transport), random_(random), report_(report), tree_(std::move(tree)) {
    for (std::unique_ptr<Gateway>& gateway : gateways_) gateway = std::make_unique<Gateway>(transport_);
  }

  // Yields false if the call was refused. An abandoned copy of it may then still take effect.
  Task<bool> change_directory(unsigned procedure, std::vector<std::string> names) {
    std::string arguments;
    const std::string handle = gateways_.front()->service.handles.encode_handle({tree_.volume, kRootInode});
    for (const std::string& name : names) {
      append_xdr(arguments, xdr_nfs_fh3, make_opaque<nfs_fh3>(handle));
      append_xdr(arguments, xdr_name3, make_opaque<name3>(name));
    }
    if (procedure == kMakeDirectory) append_words(arguments, {0, 0, 0, 0, 0, 0});
    const Bytes record = make_record(kNfsProgram, procedure, arguments);
    std::optional<unsigned> status;
    while (!(status = co_await send_record(record))) report_.increment_counter("sessions.nfs_resends");
    if (*status != NFS3_OK && *status != NFS3ERR_NOSPC)
      report_.record_violation("NFS call took effect twice: procedure {} of {} has status {}", procedure, names.front(),
                               *status);
    report_.increment_counter("sessions.nfs_calls");
    co_return *status == NFS3_OK;
  }

 private:
  Bytes make_record(unsigned program, unsigned procedure, const std::string& arguments) {
    std::string record;
    append_words(record, {++xid_, CALL, RPC_MSG_VERSION, program, kProgramVersion, procedure});
    append_words(record, {AUTH_SYS, 20, 0, 0, 0, 0, 0, AUTH_NONE, 0});  // Root, without groups.
    return Bytes::copy_from(record + arguments);
  }

  // Linux shares a connection between its mounts, so a new mount can precede a resend.
  Task<> open_connection() {
    gateway_index_ = random_.draw_below(gateways_.size());
    if (random_.draw_chance(0.1)) gateways_[gateway_index_] = std::make_unique<Gateway>(transport_);
    peer_ = std::make_shared<NfsPeer>(NfsPeer{*parse_export_address(kClientAddress)});
    if (random_.draw_chance(0.5)) co_return;
    std::string path;
    append_xdr(path, xdr_name3, make_opaque<name3>("/" + tree_.properties.name));
    co_await serve_call(*gateways_[gateway_index_], peer_, tree_.volume, make_record(kMountProgram, kMount, path), 0s);
  }

  Task<std::optional<unsigned>> send_record(Bytes record) {
    if (!peer_) co_await open_connection();
    Gateway& gateway = *gateways_[gateway_index_];
    const Duration delay = random_.draw_chance(0.1) ? random_.draw_duration(1ms, 5s) : 0s;
    const Duration timeout = random_.draw_chance(0.2) ? random_.draw_duration(10us, 100ms) : 3s;
    const auto reply = co_await await_with_timeout(
        await_status(start_task(gateway.calls, serve_call(gateway, peer_, tree_.volume, std::move(record), delay))),
        timeout);
    if (reply && *reply) co_return *reply;
    peer_.reset();
    co_return std::nullopt;
  }

  Transport& transport_;
  Simulator& random_;
  Report& report_;
  const Configuration tree_;
  std::array<std::unique_ptr<Gateway>, 2> gateways_;
  std::size_t gateway_index_ = 0;
  std::shared_ptr<NfsPeer> peer_;  // Null between connections.
  unsigned xid_ = static_cast<unsigned>(random_.draw_random());
};

}  // namespace

ExportRule make_nfs_export_rule() { return *parse_export_rule(std::string(kClientAddress) + ",no_root_squash"); }

Task<> run_nfs_client(Transport& transport, Simulator& random, Report& report, Configuration tree, Duration think_time,
                      const bool& is_stopping) {
  NfsClient client(transport, random, report, std::move(tree));
  std::size_t refusal_count = 0;
  while (!is_stopping) {
    co_await sleep_for(draw_jitter(think_time));
    const std::vector names{fmt::format("created{}", refusal_count), fmt::format("renamed{}", refusal_count)};
    const bool is_complete = co_await client.change_directory(kMakeDirectory, std::vector(1, names.front())) &&
                             co_await client.change_directory(kRename, names) &&
                             co_await client.change_directory(kRemoveDirectory, std::vector(1, names.back()));
    if (!is_complete) ++refusal_count;
  }
}

}  // namespace fhv::simulation
