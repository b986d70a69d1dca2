#pragma once

#include <memory>

#include "protocol/client_messages.h"
#include "rpc/transport.h"

namespace fhv {

class CallerConnection;
class SharedPositions;

enum class HoldMode : std::uint8_t {
  open,     // A deletion is refused.
  reading,  // The same, for a client that stores no record of itself in the volume. It is implied for a snapshot.
  closing,  // A deletion waits until the hold ends, for up to kLeaseDuration.
};

struct ClientOptions {
  // How long to retry a request that is refused, or left unanswered, during a move or a failover. With zero, such a
  // refusal is returned at once; redirects to a new owner and resends after a lost connection still happen.
  Duration retry_timeout{};
  // Lets each thread's client reveal the loss of what another has seen. It must outlive the client.
  SharedPositions* shared_positions = nullptr;
  bool is_background = false;  // As in IoRequest.
};

struct IoCall {
  Bytes command;
  Bytes data;
  bool is_mutation = false;
  // Overrides the client's own id, for a gateway whose callers retry across its restarts.
  std::optional<RequestId> request_id;
  // For a mutation on behalf of a gateway's client. Once that has closed the connection, the mutation never overwrites
  // a later write: it fails with `conflict` instead (R11). The connection must outlive the call.
  CallerConnection* connection = nullptr;
  Bytes snapshot_command;  // As in IoRequest.
  // Once an attempt of this mutation may have run, it is resent under the same id until the owner answers, whatever the
  // retry timeout. The result is then `unknown` only if the volume is deleted or damaged, the credential is refused,
  // `connection` is closed, or 12 hours pass. A refusal before any such attempt is returned as usual.
  bool awaits_outcome = false;
  // For a mutation. The call sets it to false while no attempt can have taken effect, so that a cancellation then has a
  // known outcome, and otherwise to true. It must outlive the call.
  bool* may_take_effect = nullptr;
};

// Routes one volume's I/O to its current owner. Any number of calls may be in progress. Not thread-safe.
class VolumeClient {
 public:
  virtual ~VolumeClient() = default;

  // A mutation takes effect at most once, however often it is resent. After an attempt with an unknown outcome, any
  // failure is reported as `unknown` (R10). `wrong_state` means not attached, and `not_found` means deleted.
  virtual Task<Result<IoReply>> execute(IoCall call) = 0;
  // Asks the owner, and yields once the volume is attached. Fails with `wrong_state` at `timeout`.
  virtual Task<Status> wait_until_attached(Duration timeout) = 0;
  // The latest configuration seen, without history.
  virtual const Configuration& get_configuration() const = 0;
  // Gives `connection` a base if it is open, so that the mutations which precede an orderly close have one.
  virtual void record_base(CallerConnection& /*connection*/) {}
  // The volume counts as open, which a deletion checks, until the result is destroyed. It must not outlive the handle.
  [[nodiscard]] virtual std::shared_ptr<void> hold_open(HoldMode /*mode*/) { return nullptr; }
  // The same for the snapshot with the snapshot::CutNumber `cut`.
  [[nodiscard]] virtual std::shared_ptr<void> hold_snapshot_open(std::uint64_t /*cut*/, HoldMode /*mode*/) {
    return nullptr;
  }
  // For each request of a protocol that opens nothing. The volume is not restored while such requests continue.
  virtual void record_stateless_use() {}
  // Returns the cached handle of a further shard of this root, or locates it. The caller may know of a shard before
  // get_configuration() lists it, so it passes the id (get_shard_id). Errors are those of Client::open_volume.
  virtual Task<Result<std::shared_ptr<VolumeClient>>> open_shard(VolumeId /*shard*/) {
    co_return make_error(ErrorCode::unsupported, "volume '{}' has no shards", get_configuration().properties.name);
  }
};

// One thread's access to the cluster's volumes. It needs no orchestrator. `transport` must outlive it.
class Client {
 public:
  virtual ~Client() = default;
  // Returns the cached handle for `name`, or locates the volume. Fails with `not_found` only if the unresponsive nodes
  // cannot hide it, and with `unreachable` otherwise. A handle must not outlive the client.
  virtual Task<Result<std::shared_ptr<VolumeClient>>> open_volume(std::string name) = 0;
  // Returns the handle that open_volume would return without a lookup, or null.
  virtual std::shared_ptr<VolumeClient> find_cached_volume(const std::string& /*name*/) { return nullptr; }
  // Like open_volume, for a caller that has only the id, as in an NFS file handle. It needs the administrator role.
  virtual Task<Result<std::shared_ptr<VolumeClient>>> open_volume_by_id(VolumeId volume) = 0;
  // As in ClientOptions. It applies to I/O; the functions above make one attempt.
  virtual Duration get_retry_timeout() const { return {}; }
};

std::unique_ptr<Client> create_client(Transport& transport, ClientOptions options);
// For a thread of a gateway: all such clients of the process share their positions.
std::unique_ptr<Client> create_gateway_client(Transport& transport, ClientOptions options);

// True if `error` reports a move, a failover or overload, which a gateway passes on in its protocol's retryable form.
bool is_retryable(const Error& error);

}  // namespace fhv
