#include <algorithm>

#include "volume/file/consistency.h"

namespace fhv::file {
namespace {

std::vector<Xattr> load_xattrs(Tree& tree, const Inode& inode) {
  if (!inode.has_xattrs) return {};
  const std::string key = make_key(KeyType::xattrs, inode.attributes.inode);
  return tree.load_record<std::vector<Xattr>>(key).value_or(std::vector<Xattr>{});
}

void store_xattrs(Tree& tree, Inode& inode, const std::vector<Xattr>& xattrs) {
  std::string key = make_key(KeyType::xattrs, inode.attributes.inode);
  inode.has_xattrs = !xattrs.empty();
  if (inode.has_xattrs) {
    tree.store_record(std::move(key), xattrs);
  } else {
    tree.transaction.delete_key(std::move(key));
  }
  tree.update_change_time(inode);
  tree.store_inode(inode);
}

bool is_trusted_xattr(std::string_view name) { return name.starts_with("trusted."); }

// The rules of xattr(7). `mask` is R_OK or W_OK.
FileResult<void> check_xattr_access(const Caller& caller, const Attributes& file, std::string_view name, int mask) {
  if (name.size() > kMaxNameLength) return std::unexpected(ERANGE);
  if (!is_supported_xattr(name)) return std::unexpected(EOPNOTSUPP);
  const bool is_administrator = is_root(caller) || caller.session != 0;  // A mount's kernel requires CAP_SYS_ADMIN.
  const bool is_available = is_trusted_xattr(name) ? is_administrator : S_ISREG(file.mode) || S_ISDIR(file.mode);
  if (!is_available) return std::unexpected(mask == W_OK ? EPERM : ENODATA);
  if (mask == W_OK && S_ISDIR(file.mode) && (file.mode & S_ISVTX) != 0 && !is_owner_or_root(caller, file) &&
      !is_checked(caller, file)) {
    return std::unexpected(EPERM);
  }
  if (!has_access(caller, file, mask)) return std::unexpected(EACCES);
  if (name.find('.') + 1 == name.size() || name.contains('\0')) return std::unexpected(EINVAL);
  return {};
}

FileResult<void> check_xattr_limits(const std::vector<Xattr>& xattrs) {
  std::size_t total_size = 0;
  for (const Xattr& xattr : xattrs) total_size += xattr.name.size() + xattr.value.size();
  if (xattrs.size() > kMaxXattrCount || total_size > kMaxXattrTotalSize) return std::unexpected(ENOSPC);
  return {};
}

}  // namespace

void apply_changes(Tree& tree, Inode& inode, const AttributeChanges& changes) {
  Attributes& file = inode.attributes;
  const bool is_mode_checked = is_checked(tree.caller, file);  // The kernel has then cleared S_ISGID if necessary.
  const bool changes_owner = (changes.uid || changes.gid) && !S_ISDIR(file.mode);
  if (changes_owner || (changes.size && !keeps_privilege_bits(tree.caller))) clear_privilege_bits(tree.caller, file);
  if (changes.size) {
    resize_file(tree, inode, *changes.size);
    tree.update_modify_time(inode);
  } else {
    tree.update_change_time(inode);
  }
  file.uid = changes.uid.value_or(file.uid);
  file.gid = changes.gid.value_or(file.gid);
  if (changes.mode && !S_ISLNK(file.mode)) {
    file.mode = (file.mode & S_IFMT) | (*changes.mode & ALLPERMS);
    if (!is_mode_checked && !is_member_or_root(tree.caller, file.gid)) file.mode &= ~S_ISGID;
  }
  const auto resolve_time = [&](TimeChange time) {
    return time.uses_current_time ? tree.get_file_time(inode) : time.value;
  };
  if (changes.access_time) file.access_time = resolve_time(*changes.access_time);
  if (changes.modify_time) file.modify_time = resolve_time(*changes.modify_time);
}

FileResult<GetAttributes::Reply> run_command(Tree& tree, const GetAttributes& command) {
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  if (command.is_opening && inode->attributes.link_count == 0 && !is_orphan_held_by_caller(tree, command.inode)) {
    return std::unexpected(ESTALE);
  }
  const Attributes& file = inode->attributes;
  GetAttributes::Reply reply{file, get_granted_access(tree.caller, file), tree.current_time,
                             is_owner_or_root(tree.caller, file) && !tree.is_export_read_only};
  if (tree.is_export_read_only) reply.granted_access &= ~W_OK;
  reply.parent = inode->parent;
  return reply;
}

FileResult<Attributes> run_command(Tree& tree, const SetAttributes& command) {
  FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  if (command.expected_change_time && *command.expected_change_time != inode->attributes.change_time) {
    return std::unexpected(ECANCELED);
  }
  FHV_RETURN_IF_ERROR(check_changes(tree.caller, inode->attributes, command.changes, command.access));
  if (command.must_not_shrink && command.changes.size.value_or(kMaxFileSize) < inode->attributes.size) {
    return std::unexpected(kWouldOverwrite);
  }
  // For an NFS call, store_inode adds them.
  if (const Attributes& file = inode->attributes; command.changes.size && tree.caller.export_address.empty()) {
    tree.previous_attributes.push_back({file.inode, file.size, file.modify_time, file.change_time});
  }
  apply_changes(tree, *inode, command.changes);
  tree.store_inode(*inode);
  return inode->attributes;
}

FileResult<std::string> run_command(Tree& tree, const GetXattr& command) {
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  FHV_RETURN_IF_ERROR(check_xattr_access(tree.caller, inode->attributes, command.name, R_OK));
  for (Xattr& xattr : load_xattrs(tree, *inode)) {
    if (xattr.name == command.name) return std::move(xattr.value);
  }
  return std::unexpected(ENODATA);
}

FileResult<std::vector<std::string>> run_command(Tree& tree, const ListXattrs& command) {
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  std::vector<std::string> names;
  for (Xattr& xattr : load_xattrs(tree, *inode)) {
    if (is_root(tree.caller) || !is_trusted_xattr(xattr.name)) names.push_back(std::move(xattr.name));
  }
  return names;
}

FileResult<EmptyReply> run_command(Tree& tree, const SetXattr& command) {
  FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  FHV_RETURN_IF_ERROR(check_xattr_access(tree.caller, inode->attributes, command.name, W_OK));
  std::vector<Xattr> xattrs = load_xattrs(tree, *inode);
  const bool existed = std::erase_if(xattrs, [&](const Xattr& xattr) { return xattr.name == command.name; }) > 0;
  if (existed && command.must_not_exist) return std::unexpected(EEXIST);
  if (!existed && (command.must_exist || !command.value)) return std::unexpected(ENODATA);
  if (command.value) {
    if (command.value->size() > kMaxXattrValueSize) return std::unexpected(E2BIG);
    xattrs.push_back({command.name, *command.value});
    FHV_RETURN_IF_ERROR(check_xattr_limits(xattrs));
    FHV_RETURN_IF_ERROR(tree.check_quota(command.name.size() + command.value->size()));
  }
  store_xattrs(tree, *inode, xattrs);
  return EmptyReply{};
}

}  // namespace fhv::file
