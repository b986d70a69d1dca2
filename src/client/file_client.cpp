#include "client/file_client.h"

#include "base/log.h"
#include "client/snapshot_client.h"

namespace fhv::file {

Bytes FileClient::encode_request(const FileRequest& request) { return encode(request); }

Task<FileResult<HistoryPosition>> FileClient::fetch_position() const {
  IoCall call{encode_request({{}, GetUsage{}})};
  const Result<IoReply> reply = co_await volume_->execute(std::move(call));
  if (!reply) co_return std::unexpected(convert_error(*volume_, reply.error(), /*is_mutation=*/false));
  co_return HistoryPosition{volume_->get_configuration().generation, reply->committed};
}

Task<FileResult<Read::Reply>> FileClient::read_file(std::shared_ptr<VolumeClient> volume, Bytes request,
                                                    ShardAdmission admit_request) {
  const auto convert_failure = [&](const Error& error) {
    return std::unexpected(convert_error(*volume, error, /*is_mutation=*/false));
  };
  for (std::vector<RemoteRange> missing_ranges;;) {
    IoCall call{request};
    const Result<IoReply> reply = co_await volume->execute(std::move(call));
    if (!reply) co_return convert_failure(reply.error());
    Result<FileResponse<Read::Reply>> response = decode<FileResponse<Read::Reply>>(reply->result);
    if (!response) co_return convert_failure(response.error());
    if (!response->reply) co_return std::unexpected(static_cast<int>(response->error_number));
    Read::Reply& read = *response->reply;
    std::optional<ReadLayout> layout = std::exchange(read.layout, {});
    if (!layout) {
      if (!reply->data.empty()) read.data = reply->data.front();
      co_return std::move(read);
    }
    if (layout->remote_ranges == missing_ranges) {
      co_return convert_failure(
          make_error(ErrorCode::corrupt, "a data shard has lost bytes of inode {}", read.attributes.inode).error());
    }
    Result<std::optional<Bytes>> data = co_await assemble_read(*volume, *layout, reply->data, admit_request);
    if (!data) co_return convert_failure(data.error());
    if (*data) {
      read.data = std::move(**data);
      co_return std::move(read);
    }
    missing_ranges = std::move(layout->remote_ranges);
  }
}

Task<std::optional<Attributes>> FileClient::recount_extents(std::shared_ptr<VolumeClient> volume, InodeNumber inode) {
  while (true) {
    IoCall call{encode_request({{}, RecountExtents{inode}}), {}, RecountExtents::kIsMutation};
    const Result<IoReply> reply = co_await volume->execute(std::move(call));
    if (!reply) co_return std::nullopt;
    const auto response = decode<FileResponse<Attributes>>(reply->result);
    if (!response) co_return std::nullopt;
    if (!response->overcounted_inode) co_return response->reply;
  }
}

Task<> FileClient::await_updates(std::shared_ptr<VolumeClient> volume, SessionId session, InodeNumber inode) {
  constexpr Duration kMaxRetryDelay = 100ms;
  for (Duration delay = 1ms;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    IoCall call{encode_request({{.session = session}, AwaitUpdates{inode}})};
    const Result<IoReply> reply = co_await volume->execute(std::move(call));
    if (reply) {
      const auto response = decode<FileResponse<AwaitUpdates::Reply>>(reply->result);
      if (!response || response->pending_updates.empty()) co_return;
    } else if (!is_retryable(reply.error())) {
      co_return;
    }
    co_await sleep_for(draw_jitter(delay));
    if (const Status attached = co_await volume->wait_until_attached(kHandoffTimeout); !attached) co_return;
  }
}

std::string FileClient::get_name() const {
  const std::string& name = volume_->get_configuration().properties.name;
  return is_snapshot() ? snapshot::format_snapshot_path({name, snapshot_name_}) : name;
}

Task<Result<FileClient>> FileClient::open_snapshot(std::string snapshot_name) const {
  FHV_TRY_VALUE(co_return, info, co_await snapshot::find_snapshot(*volume_, std::move(snapshot_name)));
  FileClient view(snapshot::make_snapshot_view(volume_, info.cut));
  view.snapshot_name_ = std::move(info.name);
  co_return view;
}

int FileClient::convert_error(const VolumeClient& volume, const Error& error, bool is_mutation) {
  if (is_mutation && is_outcome_unknown(error.code)) return kOutcomeUnknown;
  if (is_retryable(error)) return kRefused;
  if (error.code == ErrorCode::not_found) return ESTALE;
  if (error.code == ErrorCode::no_space) return ENOSPC;
  if (is_suspension(error)) return EACCES;
  log_message(LogLevel::error, "file tree {}: {}", volume.get_configuration().properties.name, error.message);
  return EIO;
}

std::unexpected<Error> describe_failure(const std::string& name, int error_number) {
  switch (error_number) {
    case kRefused:
      return make_error(ErrorCode::wrong_state, "file tree '{}' is not attached, or is being restored", name);
    case kOutcomeUnknown:
      return make_error(ErrorCode::unknown, "file tree '{}' did not answer; the request may have taken effect", name);
    case kExportDenied:
      return make_error(ErrorCode::permission_denied, "no export rule of file tree '{}' admits the client", name);
    case EUSERS:
      return make_error(ErrorCode::busy, "file tree '{}' already has {} mounts", name, kMaxSessionCount);
    default:
      return make_system_error(error_number, fmt::format("file tree '{}'", name));
  }
}

Task<Result<FileClient>> open_file_tree(Client& client, std::string name) {
  if (snapshot::is_snapshot_path(name)) {
    FHV_TRY_VALUE(co_return, path, snapshot::parse_snapshot_path(name));
    FHV_TRY_VALUE(co_return, tree, co_await open_file_tree(client, path.volume_name));
    co_return co_await tree.open_snapshot(path.snapshot_name);
  }
  Result<std::shared_ptr<VolumeClient>> volume = co_await client.open_volume(name);
  if (!volume) co_return std::unexpected(std::move(volume.error()));
  if (const VolumeKind kind = (*volume)->get_configuration().properties.kind; kind != VolumeKind::file) {
    co_return make_error(ErrorCode::invalid_argument, "volume '{}' has kind {}; expected file", name,
                         get_kind_name(kind));
  }
  co_return FileClient(std::move(*volume));
}

}  // namespace fhv::file
