#include "volume/file/tree.h"

namespace fhv {
namespace file {
namespace {

// An NFS client caches the pages and the size of an open file, so it must not use that file after a restore.
// Directories stay valid, so that its mount recovers by lookups.
template <typename Request>
FileResult<typename Request::Reply> run_exported_command(Tree& tree, const Request& command) {
  FHV_RETURN_IF_ERROR(apply_export_rules(tree, Request::kIsMutation));
  if constexpr (requires { command.inode; }) {
    if (tree.caller.restore_sequence != get_restore_sequence(tree)) {
      const FileResult<Inode> inode = tree.load_inode(command.inode);
      if (inode && S_ISREG(inode->attributes.mode)) return std::unexpected(ESTALE);
    }
  }
  FileResult<typename Request::Reply> reply = run_command(tree, command);
  if constexpr (requires { reply->restore_sequence; }) {
    if (reply) reply->restore_sequence = get_restore_sequence(tree);
  }
  return reply;
}

template <typename Request>
FileResult<typename Request::Reply> authorize_and_run(Tree& tree, const Request& command) {
  if (tree.caller.session != 0 && !is_session_open(tree, tree.caller.session)) return std::unexpected(kSessionFenced);
  if (tree.caller.loss_generation && *tree.caller.loss_generation != tree.transaction.get_loss_generation()) {
    return std::unexpected(kChangesLost);
  }
  return tree.caller.export_address.empty() ? run_command(tree, command) : run_exported_command(tree, command);
}

template <typename Request>
Result<Bytes> execute_request(Tree& tree, const Request& command) {
  if (Request::kIsMutation == tree.transaction.is_read_only()) {
    return make_error(ErrorCode::invalid_argument, "the file command must be sent {} a request id",
                      Request::kIsMutation ? "with" : "without");
  }
  FileResult<typename Request::Reply> reply = authorize_and_run(tree, command);
  // A mount does not know which file its Create truncates, so that counts as another client's change.
  if (reply) check_capabilities(tree, std::is_same_v<Request, Create> ? 0 : tree.caller.session);
  if (tree.format_error) return std::unexpected(std::move(*tree.format_error));
  if (tree.capability_error) return std::unexpected(std::move(*tree.capability_error));
  using Response = FileResponse<typename Request::Reply>;
  return encode(reply ? Response{0, std::move(*reply), std::move(tree.previous_attributes), tree.overcounted_inode,
                                 std::move(tree.pending_updates)}
                      : Response{static_cast<std::uint32_t>(reply.error())});
}

}  // namespace
}  // namespace file

Result<Bytes> execute_file_command(Transaction& transaction, const Bytes& command, const Bytes& data) {
  if (command.size() > file::kMaxCommandSize) {
    return make_error(ErrorCode::invalid_argument, "the file command has {} bytes; the limit is {}", command.size(),
                      file::kMaxCommandSize);
  }
  if (transaction.get_properties().parent) {
    return make_error(ErrorCode::invalid_argument, "only the root of file tree '{}' takes file commands",
                      transaction.get_properties().name);
  }
  Result<file::FileRequest> request = decode<file::FileRequest>(command);
  if (!request) return make_error(ErrorCode::invalid_argument, "file command: {}", request.error().message);
  file::Tree tree(transaction, std::move(request->caller), data);
  return std::visit([&tree](const auto& typed) { return file::execute_request(tree, typed); }, request->command);
}

}  // namespace fhv
