// RFC 1813, appendix I. The gateway reveals neither the mounts nor the name of a tree that does not admit the client.
// It ignores UMNT, which a client also sends for a failed `umount` and for a bind mount.

#include <sys/stat.h>

#include <filesystem>

#include "base/try.h"
#include "gateway/nfs/call.h"

namespace fhv::file {
namespace {

// MOUNT has no status that clients retry, so it waits for a move or a failover.
constexpr Duration kAttachTimeout = 5s;
constexpr Duration kRepeatInterval = 50ms;
constexpr std::size_t kMaxMountPathLength = 1024;

struct MountedDirectory {
  FileClient tree;
  InodeNumber inode = kRootInode;
};

std::vector<std::string> split_mount_path(const std::string& path) {
  std::vector<std::string> names;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (!name.empty()) names.push_back(name);
  }
  return names;
}

template <typename Request>
Task<FileResult<typename Request::Reply>> execute_when_attached(NfsCall& call, const FileClient& tree, Request command,
                                                                Instant deadline) {
  while (true) {
    FileResult<typename Request::Reply> reply = co_await call.execute(command);
    if (reply || reply.error() != kRefused) co_return reply;
    if (!co_await tree.get_volume().wait_until_attached(deadline - get_time())) co_return reply;
  }
}

// Resolves the components of /NAME or /NAME/DIRECTORY..., if the tree admits the client.
Task<Result<MountedDirectory>> resolve_mount_path(NfsCall& call, std::vector<std::string> names) {
  if (names.empty()) co_return make_error(ErrorCode::not_found, "the path names no file tree");
  if (Status valid = validate_properties({.name = names.front(), .kind = VolumeKind::file}); !valid) {
    co_return std::unexpected(std::move(valid.error()));
  }
  Result<FileClient> tree = co_await open_file_tree(call.service.client, names.front());
  // A cached handle learns from a request that its tree was deleted, and the name may now belong to another.
  if (tree && !co_await tree->execute({}, GetUsage{})) {
    tree = co_await open_file_tree(call.service.client, names.front());
  }
  FHV_CO_RETURN_IF_ERROR(tree);
  call.volume = tree->get_volume().get_configuration().volume;

  const std::string& volume_name = names.front();
  const Instant deadline = get_time() + kAttachTimeout;
  // This applies the export rules, and needs no permission on the directory, which a squashed root can lack.
  const GetAttributes root_query{kRootInode};
  if (const auto root = co_await execute_when_attached(call, *tree, root_query, deadline); !root)
    co_return describe_failure(volume_name, root.error());

  InodeNumber inode = kRootInode;
  for (const std::string& name : std::span(names).subspan(1)) {
    const Lookup lookup{{inode, name}};
    FileResult<EntryReply> entry = co_await execute_when_attached(call, *tree, lookup, deadline);
    if (entry && !S_ISDIR(entry->attributes.mode)) entry = std::unexpected(ENOTDIR);
    if (!entry) co_return describe_failure(volume_name, entry.error());
    inode = entry->attributes.inode;
  }
  co_return MountedDirectory{std::move(*tree), inode};
}

Task<Status> record_export(const FileClient& tree, RecordExport command) {
  for (const Instant deadline = get_time() + kAttachTimeout;; co_await sleep_for(kRepeatInterval)) {
    const FileResult<EmptyReply> reply = co_await tree.execute({}, command);
    if (reply || reply.error() == ENOSPC) co_return Status();
    if (reply.error() != kRefused && reply.error() != kOutcomeUnknown)
      co_return describe_failure(tree.get_name(), reply.error());
    if (get_time() >= deadline) co_return describe_failure(tree.get_name(), kRefused);
  }
}

Task<Result<InodeNumber>> start_mount(NfsCall& call, std::string path) {
  FHV_TRY_VALUE(co_return, directory, co_await resolve_mount_path(call, split_mount_path(path)));
  const RecordExport command{call.peer.address};
  FHV_TRY(co_return, co_await record_export(directory.tree, command));
  co_return directory.inode;
}

Task<FileResult<void>> mount_directory(NfsCall& call, const name3& arguments) {
  const std::string path(view_opaque(arguments));
  if (path.size() > kMaxMountPathLength) co_return std::unexpected(ENAMETOOLONG);
  const Result<InodeNumber> inode = co_await start_mount(call, path);
  if (!inode) {
    log_message(LogLevel::info, "refused to mount '{}': {}", path, inode.error().message);
    // A tree that does not exist looks like one that the client may not mount.
    co_return std::unexpected(is_retryable(inode.error()) ? EIO : EACCES);
  }
  const std::string handle = call.make_handle({.inode = *inode, .mode = S_IFDIR});
  unsigned flavor = AUTH_SYS;
  call.record_mount();
  co_return call.add_result(xdr_mountres3_ok, {make_opaque<nfs_fh3>(handle), {1, &flavor}});
}

// The status NFS3_OK, with nothing after it, is also the encoding of an empty list.
Task<FileResult<void>> list_nothing(NfsCall&) { co_return FileResult<void>{}; }

// Each entry is a path and a list of one group, the network that admits the client.
Task<FileResult<void>> list_exports(NfsCall& call) {
  const auto exports = co_await call.service.exports.list_exports(call.peer.address);
  if (!exports) co_return std::unexpected(EIO);
  call.success_status = exports->empty() ? 0 : 1;
  for (std::size_t remaining_count = exports->size(); const auto& [name, rule] : *exports) {
    const std::string rule_text = format_export_rule(rule);
    append_xdr(call.result, xdr_name3, make_opaque<name3>("/" + name));
    append_words(call.result, {1});
    append_xdr(call.result, xdr_name3, make_opaque<name3>(rule_text.substr(0, rule_text.find(','))));
    append_words(call.result, {0, --remaining_count > 0 ? 1U : 0U});
  }
  co_return FileResult<void>{};
}

constexpr auto kProcedures = std::to_array<Procedure>({
    {},                                            // NULL
    {decode_and_run<xdr_name3, mount_directory>},  // MNT
    {list_nothing},                                // DUMP
    {},                                            // UMNT
    {},                                            // UMNTALL
    {list_exports},                                // EXPORT
});

}  // namespace

std::span<const Procedure> get_mount_procedures() { return kProcedures; }

}  // namespace fhv::file
