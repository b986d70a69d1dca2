// RFC 1813, section 3.3. Each procedure is one file command.

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "gateway/nfs/call.h"

namespace fhv::file {
namespace {

using Outcome = Task<FileResult<void>>;

// Every write is durable before its reply, so the verifier never has to change. Cookies never expire either.
constexpr std::uint64_t kVerifier = 1;
constexpr unsigned kPreferredMultiple = 4 * kKiB;
constexpr unsigned kPreferredDirectorySize = 64 * kKiB;
// Lower bounds of an entry's encoded size, which determine how many entries to fetch.
constexpr unsigned kMinEntrySize = 28;
constexpr unsigned kMinPlusEntrySize = 160;

Task<FileResult<GetAttributes::Reply>> fetch_attributes(NfsCall& call, const nfs_fh3& handle) {
  const auto inode = call.resolve_handle(handle);
  FHV_CO_RETURN_IF_ERROR(inode);
  co_return co_await call.execute(GetAttributes{*inode});
}

Outcome get_attributes(NfsCall& call, const nfs_fh3& handle) {
  const auto reply = co_await fetch_attributes(call, handle);
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_fattr3, make_fattr(call.volume, reply->attributes));
}

Outcome set_attributes(NfsCall& call, const SETATTR3args& arguments) {
  const auto inode = call.resolve_handle(arguments.object);
  FHV_CO_RETURN_IF_ERROR(inode);
  SetAttributes command{*inode, convert_sattr(arguments.new_attributes), DataAccess::by_mode_or_owner};
  if (arguments.guard != nullptr) command.expected_change_time = convert_nfs_time(*arguments.guard);
  const auto reply = co_await call.execute(command);
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_wcc_data, call.describe_change(*reply));
}

Outcome look_up_entry(NfsCall& call, const diropargs3& arguments) {
  const auto entry = call.resolve_entry(arguments);
  FHV_CO_RETURN_IF_ERROR(entry);
  const auto reply = co_await call.execute(Lookup{*entry});
  FHV_CO_RETURN_IF_ERROR(reply);
  const std::string handle = call.make_handle(reply->attributes);
  co_return call.add_result(xdr_LOOKUP3resok,
                            {make_opaque<nfs_fh3>(handle), make_post_op_attr(call.volume, reply->attributes),
                             make_post_op_attr(call.volume, reply->directory)});
}

Outcome check_access(NfsCall& call, const ACCESS3args& arguments) {
  const auto reply = co_await fetch_attributes(call, arguments.object);
  FHV_CO_RETURN_IF_ERROR(reply);
  const bool is_directory = S_ISDIR(reply->attributes.mode);
  unsigned granted = 0;
  if ((reply->granted_access & R_OK) != 0) granted |= ACCESS3_READ;
  if ((reply->granted_access & W_OK) != 0) granted |= ACCESS3_MODIFY | ACCESS3_EXTEND;
  if ((reply->granted_access & W_OK) != 0 && is_directory) granted |= ACCESS3_DELETE;
  if ((reply->granted_access & X_OK) != 0) granted |= is_directory ? ACCESS3_LOOKUP : ACCESS3_EXECUTE;
  co_return call.add_result(xdr_ACCESS3resok,
                            {make_post_op_attr(call.volume, reply->attributes), granted & arguments.access});
}

Outcome read_link(NfsCall& call, const nfs_fh3& handle) {
  const auto inode = call.resolve_handle(handle);
  FHV_CO_RETURN_IF_ERROR(inode);
  const auto target = co_await call.execute(ReadLink{*inode});
  FHV_CO_RETURN_IF_ERROR(target);
  co_return call.add_result(xdr_READLINK3resok, {.data = make_opaque<name3>(*target)});
}

Outcome read_file(NfsCall& call, const READ3args& arguments) {
  const auto inode = call.resolve_handle(arguments.file);
  FHV_CO_RETURN_IF_ERROR(inode);
  const std::uint32_t length = std::min(arguments.count, kMaxNfsTransferSize);
  call.max_result_size = length;
  const auto reply = co_await call.execute(Read{*inode, arguments.offset, length, DataAccess::by_mode_or_owner});
  FHV_CO_RETURN_IF_ERROR(reply);
  call.result_data = reply->data;
  const auto count = static_cast<unsigned>(reply->data.size());
  co_return call.add_result(xdr_READ3resok, {make_post_op_attr(call.volume, reply->attributes), count,
                                             arguments.offset + count >= reply->attributes.size, count});
}

Outcome write_file(NfsCall& call, const WRITE3args& arguments) {
  if (arguments.data_length > call.trailing_arguments.size() || arguments.count > arguments.data_length) {
    co_return std::unexpected(kGarbageArguments);
  }
  const auto inode = call.resolve_handle(arguments.file);
  FHV_CO_RETURN_IF_ERROR(inode);
  const Bytes data = call.trailing_arguments.slice(0, arguments.count);
  const auto reply = co_await call.execute(Write{*inode, arguments.offset, DataAccess::by_mode_or_owner}, data);
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_WRITE3resok, {call.describe_change(*reply), arguments.count, FILE_SYNC, kVerifier});
}

// `command.mode` holds the file type.
Outcome create_entry(NfsCall& call, const diropargs3& where, sattr3 attributes, Create command) {
  const auto entry = call.resolve_entry(where);
  FHV_CO_RETURN_IF_ERROR(entry);
  command.entry = *entry;
  command.changes = convert_sattr(attributes);
  const std::uint32_t default_mode = S_ISDIR(command.mode) ? S_IRWXU : S_IRUSR | S_IWUSR;
  command.mode |= std::exchange(command.changes.mode, std::nullopt).value_or(default_mode) & ALLPERMS;
  if (!S_ISREG(command.mode)) command.changes.size.reset();
  const auto reply = co_await call.execute(std::move(command));
  FHV_CO_RETURN_IF_ERROR(reply);
  const std::string handle = call.make_handle(reply->attributes);
  co_return call.add_result(xdr_CREATE3resok, {{TRUE, {make_opaque<nfs_fh3>(handle)}},
                                               make_post_op_attr(call.volume, reply->attributes),
                                               call.describe_change(reply->directory)});
}

Outcome create_file(NfsCall& call, const CREATE3args& arguments) {
  const auto& how = arguments.how.createhow3_u;
  if (arguments.how.mode == EXCLUSIVE) {
    return create_entry(call, arguments.where, {}, {.mode = S_IFREG, .verifier = how.verifier});
  }
  Create command{.mode = S_IFREG};
  if (arguments.how.mode == UNCHECKED) command.existing_file_access = 0;
  return create_entry(call, arguments.where, how.attributes, std::move(command));
}

Outcome create_directory(NfsCall& call, const MKDIR3args& arguments) {
  return create_entry(call, arguments.where, arguments.attributes, {.mode = S_IFDIR});
}

Outcome create_symlink(NfsCall& call, const SYMLINK3args& arguments) {
  return create_entry(call, arguments.where, arguments.attributes,
                      {.mode = S_IFLNK, .link_target = std::string(view_opaque(arguments.data))});
}

Outcome create_node(NfsCall& call, const MKNOD3args& arguments) {
  const std::uint32_t type = convert_file_type(arguments.what.type);
  const auto& what = arguments.what.mknoddata3_u;
  if (S_ISCHR(type) || S_ISBLK(type)) {
    const dev_t device = makedev(what.device.spec.major_number, what.device.spec.minor_number);
    co_return co_await create_entry(call, arguments.where, what.device.attributes, {.mode = type, .device = device});
  }
  if (!S_ISSOCK(type) && !S_ISFIFO(type)) co_return std::unexpected(kBadType);
  co_return co_await create_entry(call, arguments.where, what.attributes, {.mode = type});
}

template <bool kIsDirectory>
Outcome remove_entry(NfsCall& call, const diropargs3& arguments) {
  const auto entry = call.resolve_entry(arguments);
  FHV_CO_RETURN_IF_ERROR(entry);
  const auto reply = co_await call.execute(Remove{*entry, kIsDirectory});
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_wcc_data, call.describe_change(reply->directory));
}

Outcome rename_entry(NfsCall& call, const RENAME3args& arguments) {
  const auto source = call.resolve_entry(arguments.from);
  FHV_CO_RETURN_IF_ERROR(source);
  const auto target = call.resolve_entry(arguments.to);
  FHV_CO_RETURN_IF_ERROR(target);
  const auto reply = co_await call.execute(Rename{*source, *target});
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(
      xdr_RENAME3resok, {call.describe_change(reply->source_directory), call.describe_change(reply->target_directory)});
}

Outcome create_link(NfsCall& call, const LINK3args& arguments) {
  const auto inode = call.resolve_handle(arguments.file);
  FHV_CO_RETURN_IF_ERROR(inode);
  const auto entry = call.resolve_entry(arguments.link);
  FHV_CO_RETURN_IF_ERROR(entry);
  const auto reply = co_await call.execute(Link{*inode, *entry});
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(
      xdr_LINK3resok, {make_post_op_attr(call.volume, reply->attributes), call.describe_change(reply->directory)});
}

void append_entry(NfsCall& call, const ListDirectory::Entry& entry, bool is_plus) {
  append_xdr(call.result, xdr_entry3, {TRUE, entry.inode, make_opaque<name3>(entry.name), entry.cookie});
  if (!is_plus) return;
  if (!entry.attributes) return append_xdr(call.result, xdr_entryplus3_suffix, {});
  const std::string handle = call.make_handle(*entry.attributes);
  append_xdr(call.result, xdr_entryplus3_suffix,
             {make_post_op_attr(call.volume, *entry.attributes), {TRUE, {make_opaque<nfs_fh3>(handle)}}});
}

Outcome list_entries(NfsCall& call, const READDIR3args& arguments, unsigned max_size, bool is_plus) {
  const auto inode = call.resolve_handle(arguments.dir);
  FHV_CO_RETURN_IF_ERROR(inode);
  const unsigned max_count = max_size / (is_plus ? kMinPlusEntrySize : kMinEntrySize);
  call.max_result_size = std::min(max_size, kMaxNfsTransferSize);
  const auto page = co_await call.execute(ListDirectory{*inode, arguments.cookie, max_count, is_plus});
  FHV_CO_RETURN_IF_ERROR(page);

  append_xdr(call.result, xdr_dirlist3_header, {make_post_op_attr(call.volume, page->directory), kVerifier});
  bool is_complete = page->is_last_page;
  for (const ListDirectory::Entry& entry : page->entries) {
    const std::size_t previous_size = call.result.size();
    append_entry(call, entry, is_plus);
    if (sizeof(nfsstat3) + call.result.size() + sizeof(dirlist3_trailer) <= max_size) continue;
    if (&entry == &page->entries.front()) co_return std::unexpected(kReplyTooSmall);
    call.result.resize(previous_size);
    is_complete = false;
    break;
  }
  co_return call.add_result(xdr_dirlist3_trailer, {FALSE, is_complete});
}

Outcome read_directory(NfsCall& call, const READDIR3args& arguments) {
  return list_entries(call, arguments, arguments.count, false);
}

Outcome read_directory_plus(NfsCall& call, const READDIRPLUS3args& arguments) {
  return list_entries(call, arguments.common, arguments.maxcount, true);
}

Outcome get_usage(NfsCall& call, const nfs_fh3& handle) {
  const auto inode = call.resolve_handle(handle);
  FHV_CO_RETURN_IF_ERROR(inode);
  const auto usage = co_await call.execute(GetUsage{});
  FHV_CO_RETURN_IF_ERROR(usage);
  co_return call.add_result(xdr_FSSTAT3resok, {.tbytes = usage->total_bytes,
                                               .fbytes = usage->free_bytes + usage->unavailable_bytes,
                                               .abytes = usage->free_bytes});
}

Outcome get_transfer_limits(NfsCall& call, const nfs_fh3& handle) {
  const auto reply = co_await fetch_attributes(call, handle);
  FHV_CO_RETURN_IF_ERROR(reply);
  call.record_mount();  // Linux sends its MNT on a separate connection.
  co_return call.add_result(xdr_FSINFO3resok,
                            {.rtmax = kMaxNfsTransferSize,
                             .rtpref = kMaxNfsTransferSize,
                             .rtmult = kPreferredMultiple,
                             .wtmax = kMaxNfsTransferSize,
                             .wtpref = kMaxNfsTransferSize,
                             .wtmult = kPreferredMultiple,
                             .dtpref = kPreferredDirectorySize,
                             .maxfilesize = kMaxFileSize,
                             .time_delta = {0, 1},
                             .properties = FSF3_LINK | FSF3_SYMLINK | FSF3_HOMOGENEOUS | FSF3_CANSETTIME});
}

Outcome get_name_limits(NfsCall& call, const nfs_fh3& handle) {
  const auto reply = co_await fetch_attributes(call, handle);  // Applies the export rules.
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_PATHCONF3resok, {.linkmax = kMaxLinkCount,
                                                 .name_max = kMaxNameLength,
                                                 .no_trunc = TRUE,
                                                 .chown_restricted = TRUE,
                                                 .case_preserving = TRUE});
}

Outcome commit_file(NfsCall& call, const READ3args& arguments) {
  const auto reply = co_await fetch_attributes(call, arguments.file);
  FHV_CO_RETURN_IF_ERROR(reply);
  co_return call.add_result(xdr_COMMIT3resok, {call.describe_change(reply->attributes), kVerifier});
}

constexpr auto kProcedures = std::to_array<Procedure>({
    {},                                                              // NULL
    {decode_and_run<xdr_nfs_fh3, get_attributes>, 0},                // GETATTR
    {decode_and_run<xdr_SETATTR3args, set_attributes>, 2},           // SETATTR
    {decode_and_run<xdr_diropargs3, look_up_entry>, 1},              // LOOKUP
    {decode_and_run<xdr_ACCESS3args, check_access>, 1},              // ACCESS
    {decode_and_run<xdr_nfs_fh3, read_link>, 1},                     // READLINK
    {decode_and_run<xdr_READ3args, read_file>, 1},                   // READ
    {decode_and_run<xdr_WRITE3args, write_file>, 2},                 // WRITE
    {decode_and_run<xdr_CREATE3args, create_file>, 2},               // CREATE
    {decode_and_run<xdr_MKDIR3args, create_directory>, 2},           // MKDIR
    {decode_and_run<xdr_SYMLINK3args, create_symlink>, 2},           // SYMLINK
    {decode_and_run<xdr_MKNOD3args, create_node>, 2},                // MKNOD
    {decode_and_run<xdr_diropargs3, remove_entry<false>>, 2},        // REMOVE
    {decode_and_run<xdr_diropargs3, remove_entry<true>>, 2},         // RMDIR
    {decode_and_run<xdr_RENAME3args, rename_entry>, 4},              // RENAME
    {decode_and_run<xdr_LINK3args, create_link>, 3},                 // LINK
    {decode_and_run<xdr_READDIR3args, read_directory>, 1},           // READDIR
    {decode_and_run<xdr_READDIRPLUS3args, read_directory_plus>, 1},  // READDIRPLUS
    {decode_and_run<xdr_nfs_fh3, get_usage>, 1},                     // FSSTAT
    {decode_and_run<xdr_nfs_fh3, get_transfer_limits>, 1},           // FSINFO
    {decode_and_run<xdr_nfs_fh3, get_name_limits>, 1},               // PATHCONF
    {decode_and_run<xdr_READ3args, commit_file>, 2},                 // COMMIT
});

}  // namespace

std::span<const Procedure> get_nfs_procedures() { return kProcedures; }

}  // namespace fhv::file
