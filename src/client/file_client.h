#pragma once

#include "client/client.h"
#include "client/data_shard_client.h"
#include "volume/file/commands.h"

namespace fhv::file {

// Besides a command's own errno values, FileClient reports these.
inline constexpr int kRefused = EAGAIN;            // A move, a failover or overload. The command had no effect.
inline constexpr int kOutcomeUnknown = ETIMEDOUT;  // A mutation that may have taken effect (R10).

// A change that has taken effect cannot be refused, so its remaining steps await a handoff even without a retry
// timeout.
inline constexpr Duration kHandoffTimeout = 1s;

// Typed access to one file tree.
class FileClient {
 public:
  // `connection` is as in IoCall.
  explicit FileClient(std::shared_ptr<VolumeClient> volume, CallerConnection* connection = nullptr)
      : volume_(std::move(volume)), connection_(connection) {}

  // `payload` is the data of a Write. `request_id` is as in IoCall. The arguments are encoded before this returns.
  // `previous_attributes`, if given, receives that field of FileResponse and must outlive the task.
  template <typename Request>
  Task<FileResult<typename Request::Reply>> execute(
      const Caller& caller, Request command, Bytes payload = {}, std::optional<RequestId> request_id = {},
      std::vector<PreviousAttributes>* previous_attributes = nullptr) const {
    if (!Request::kIsMutation) request_id.reset();
    if constexpr (std::is_same_v<Request, Read>) {
      return execute_read(caller, command, {});
    } else {
      return send<typename Request::Reply>(volume_,
                                           {encode_request({caller, std::move(command)}),
                                            std::move(payload),
                                            Request::kIsMutation,
                                            request_id,
                                            connection_,
                                            {},
                                            awaits_outcome_},
                                           caller.session, previous_attributes);
    }
  }

  Task<FileResult<Read::Reply>> execute_read(const Caller& caller, Read command, ShardAdmission admit_request) const {
    command.accepts_layout = true;
    return read_file(volume_, encode_request({caller, command}), std::move(admit_request));
  }

  // Returns a copy whose mutations have IoCall::awaits_outcome.
  FileClient require_known_outcome() const {
    FileClient copy = *this;
    copy.awaits_outcome_ = true;
    return copy;
  }

  // Yields a position at or after every acknowledged mutation, and before every mutation that is sent afterwards.
  Task<FileResult<HistoryPosition>> fetch_position() const;

  VolumeClient& get_volume() const { return *volume_; }
  // NAME or NAME@SNAPSHOT.
  std::string get_name() const;
  // A snapshot is read-only, and has neither sessions nor locks.
  bool is_snapshot() const { return !snapshot_name_.empty(); }
  Task<Result<FileClient>> open_snapshot(std::string snapshot_name) const;

 private:
  template <typename Reply>
  static Task<FileResult<Reply>> send(std::shared_ptr<VolumeClient> volume, IoCall call, SessionId session,
                                      std::vector<PreviousAttributes>* previous_attributes) {
    const bool is_mutation = call.is_mutation;
    const Result<IoReply> reply = co_await volume->execute(std::move(call));
    if (!reply) co_return std::unexpected(convert_error(*volume, reply.error(), is_mutation));
    Result<FileResponse<Reply>> response = decode<FileResponse<Reply>>(reply->result);
    if (!response) co_return std::unexpected(convert_error(*volume, response.error(), is_mutation));
    if (!response->reply) co_return std::unexpected(static_cast<int>(response->error_number));
    if (previous_attributes != nullptr) *previous_attributes = std::move(response->previous_attributes);
    for (const PendingUpdate& pending : response->pending_updates) {
      co_await await_updates(volume, session, pending.update.attributes.inode);
    }
    if (response->overcounted_inode) {
      const std::optional<Attributes> file = co_await recount_extents(volume, *response->overcounted_inode);
      if constexpr (std::is_same_v<Reply, Attributes>) {
        if (file && file->change_time == response->reply->change_time) response->reply = file;
      }
    }
    co_return std::move(*response->reply);
  }

  // If a data shard has freed a range since the root's reply, it asks the root again.
  static Task<FileResult<Read::Reply>> read_file(std::shared_ptr<VolumeClient> volume, Bytes request,
                                                 ShardAdmission admit_request);
  // Yields the attributes after the last RecountExtents, or nothing after an error. The file's next change then resumes
  // the count.
  static Task<std::optional<Attributes>> recount_extents(std::shared_ptr<VolumeClient> volume, InodeNumber inode);
  // Repeats AwaitUpdates across handoffs. It gives up on a tree that stays detached (P5), whose mounts then fetch the
  // attributes of their open files after the attach.
  static Task<> await_updates(std::shared_ptr<VolumeClient> volume, SessionId session, InodeNumber inode);
  static Bytes encode_request(const FileRequest& request);
  // Logs the errors that become EIO, since an errno value cannot carry their cause.
  static int convert_error(const VolumeClient& volume, const Error& error, bool is_mutation);

  std::shared_ptr<VolumeClient> volume_;
  CallerConnection* connection_;
  bool awaits_outcome_ = false;
  std::string snapshot_name_;
};

// Converts the errno value of a command in the tree `name`, for a message to the operator.
std::unexpected<Error> describe_failure(const std::string& name, int error_number);

// Fails with `invalid_argument` if the volume is not a file tree. `name` can be NAME@SNAPSHOT.
Task<Result<FileClient>> open_file_tree(Client& client, std::string name);

}  // namespace fhv::file
