#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rpc/call_metrics.h"
#include "rpc/congestion_gate.h"
#include "rpc/frame_link.h"
#include "rpc/node_directory.h"
#include "rpc/reconnect_backoff.h"

namespace fhv {

// One connection to a node, from the connect to its end. Once closed it stays closed, and holds no socket.
class ClientConnection {
 public:
  // `files` and `gate` must outlive the connection. It connects at its first use. `predecessor` is the closed
  // connection that it replaces, or nullptr. `lookup` yields the node's address.
  ClientConnection(std::string node_name, Channel channel, NodeDirectory::Lookup lookup, const ClusterFiles& files,
                   CongestionGate& gate, const ClientConnection* predecessor);
  ~ClientConnection();

  // Connects unless that has begun, and restarts the idle timeout. The result is ready once the set-up has ended or
  // is overdue. Precondition, also of start_call: !is_closed().
  const Future<Done>& start_use(Instant now);
  Future<Result<Bytes>> start_call(std::uint16_t method, ByteChain body, Instant now, CallOptions options);
  // Only connects, unless the connection is ready and has no backlog.
  void send_wakeup(Instant now);
  // Fails the calls in progress. Must not be called from one of the connection's own coroutines.
  void close_connection(const std::string& reason);
  // The same, but a set-up continues, and a connection stays open if it has had no time for a round trip since.
  void disconnect();

  bool is_closed() const { return is_closed_; }
  // Empty until the lookup has ended.
  const std::string& get_address() const { return node_.address; }

 private:
  struct PendingCall {
    Future<Result<Bytes>> result;
    Instant deadline;
    const CallMetrics* metrics = nullptr;
    bool is_query = false;

    void set_error(Error error) const;
  };
  struct UnsentCall {
    std::uint64_t call_id = 0;
    ByteChain frame;
  };

  Task<> run_connection();
  // Yields the error that ended the connection.
  Task<Error> exchange_frames();
  Task<Result<std::unique_ptr<Stream>>> connect_socket();
  Task<> run_path_checks(Stream& socket);
  void schedule_path_check(Instant now);
  void send_frame(ByteChain frame);
  void complete_call(const Frame& response);
  Duration get_idle_timeout() const;
  void handle_deadline();
  void fail_calls(const Error& cause);
  void end_connection(const Error& cause);

  NodeEntry node_;
  Channel channel_;
  NodeDirectory::Lookup lookup_;
  const ClusterFiles& files_;
  CongestionGate& gate_;
  bool is_started_ = false;
  bool is_closed_ = false;
  bool has_timed_out_call_ = false;  // Since the last response.
  std::uint64_t last_call_id_ = 0;
  boost::unordered_flat_map<std::uint64_t, PendingCall> pending_;
  std::vector<UnsentCall> unsent_;  // Until the handshake is complete.
  Instant first_use_time_;          // Inherited from a predecessor that was used recently.
  Instant last_use_time_;
  Future<Done> setup_ended_;
  Instant setup_deadline_;     // For the calls that wait for the set-up.
  bool is_connected_ = false;  // TCP's handshake has ended.
  // Until then an answer may be on its way, so only the peer or close_connection ends the connection.
  Instant progress_deadline_ = Instant::min();
  ReconnectBackoff backoff_;             // Inherited from the predecessor.
  std::optional<Instant> attempt_time_;  // Set from the end of the backoff until the end of the set-up.
  Instant path_check_time_ = Instant::max();

  // Set while the connection is established. The objects live in exchange_frames.
  const Session* session_ = nullptr;
  FrameLink* link_ = nullptr;
  Signal path_check_due_;
  std::shared_ptr<const Credential> presented_credential_;

  // One timer serves every call's timeout, the set-up timeout, the path check and the idle timeout.
  DeadlineTimer timer_{[this] { handle_deadline(); }};
  TaskScope scope_;
};

}  // namespace fhv
