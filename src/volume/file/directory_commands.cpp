#include <algorithm>

#include "volume/file/consistency.h"

namespace fhv::file {
namespace {

constexpr std::size_t kMaxAncestorCount = 4096;
// What the records of one new file add to the volume, besides its name.
constexpr std::uint64_t kEntryOverhead = 128;

// A name in a directory, and the file that it refers to, if any.
struct Slot {
  EntryName entry;
  Inode directory;
  std::optional<Inode> file;
  std::uint64_t cookie = 0;
};

bool is_dot_name(std::string_view name) { return name == "." || name == ".."; }
bool is_directory(const Inode& inode) { return S_ISDIR(inode.attributes.mode); }

FileResult<Slot> resolve_slot(Tree& tree, const EntryName& entry) {
  const FileResult<Inode> directory = tree.load_inode(entry.directory);
  FHV_RETURN_IF_ERROR(directory);
  if (!is_directory(*directory)) return std::unexpected(ENOTDIR);
  if (!has_access(tree.caller, directory->attributes, X_OK)) return std::unexpected(EACCES);
  if (entry.name.size() > kMaxNameLength) return std::unexpected(ENAMETOOLONG);
  if (entry.name.empty() || entry.name.contains('/') || entry.name.contains('\0')) return std::unexpected(EINVAL);

  const std::optional<NameRecord> record = entry.name == "."    ? NameRecord{entry.directory}
                                           : entry.name == ".." ? NameRecord{directory->parent}
                                                                : tree.load_record<NameRecord>(make_name_key(entry));
  if (!record) return Slot{entry, *directory};
  const FileResult<Inode> file = tree.load_inode(record->inode);
  if (!file || (!is_dot_name(entry.name) && !is_valid_child(*file, entry.directory))) return std::unexpected(EIO);
  return Slot{entry, *directory, *file, record->cookie};
}

FileResult<void> check_insertion(Tree& tree, const Slot& slot) {
  if (slot.file) return std::unexpected(EEXIST);
  if (!has_access(tree.caller, slot.directory.attributes, W_OK)) return std::unexpected(EACCES);
  return {};
}

// Updates the counts in `directory` and the parent of `file`, which the caller stores.
void insert_entry(Tree& tree, Inode& directory, const EntryName& entry, std::uint64_t cookie, Inode& file) {
  const Attributes& attributes = file.attributes;
  tree.store_record(make_name_key(entry), NameRecord{attributes.inode, cookie});
  tree.store_record(make_position_key(entry.directory, cookie),
                    PositionRecord{entry.name, attributes.inode, attributes.mode & S_IFMT, cookie});
  ++directory.entry_count;
  if (is_directory(file)) {
    ++directory.attributes.link_count;
    file.parent = entry.directory;
  }
}

void erase_entry(Tree& tree, Inode& directory, const Slot& slot) {
  tree.transaction.delete_key(make_name_key(slot.entry));
  tree.transaction.delete_key(make_position_key(slot.entry.directory, slot.cookie));
  --directory.entry_count;
  if (is_directory(*slot.file)) --directory.attributes.link_count;
}

void store_directory(Tree& tree, Inode& directory) {
  directory.attributes.size = directory.entry_count;
  tree.update_modify_time(directory);
  tree.store_inode(directory);
}

EntryReply add_link(Tree& tree, Slot& slot, Inode& file) {
  insert_entry(tree, slot.directory, slot.entry, slot.directory.next_cookie++, file);
  store_directory(tree, slot.directory);
  tree.store_inode(file);
  return {file.attributes, slot.directory.attributes};
}

// Returns the file's number if it is retained as an orphan, and 0 otherwise.
InodeNumber drop_link(Tree& tree, Inode& file, const OpenInodes& open_inodes) {
  tree.update_change_time(file);
  file.attributes.link_count = is_directory(file) ? 0 : file.attributes.link_count - 1;
  if (file.attributes.link_count > 0) {
    tree.store_inode(file);
  } else if (!S_ISREG(file.attributes.mode) && !S_ISLNK(file.attributes.mode)) {
    tree.free_inode(file);
  } else if (release_unlinked_file(tree, file, open_inodes)) {
    return file.attributes.inode;
  }
  return 0;
}

std::optional<Attributes> get_freed_special_file(const Attributes& file) {
  if (file.link_count > 0 || S_ISREG(file.mode)) return std::nullopt;
  return file;
}

FileResult<void> check_removal_as(const Caller& caller, const Slot& slot, bool expects_directory) {
  FHV_RETURN_IF_ERROR(check_removal(caller, slot.directory.attributes, slot.file->attributes));
  if (is_directory(*slot.file) != expects_directory) return std::unexpected(expects_directory ? ENOTDIR : EISDIR);
  return {};
}

// See Remove::expected_inode.
FileResult<void> check_expected_inode(Tree& tree, const Slot& slot, InodeNumber expected) {
  if (expected == 0 || (slot.file && slot.file->attributes.inode == expected)) return {};
  const FileResult<Inode> inode = tree.load_inode(expected);
  if (inode && is_directory(*inode)) return std::unexpected(ESTALE);
  return {};
}

FileResult<void> check_file_type(const Caller& caller, const Create& command) {
  switch (command.mode & S_IFMT) {
    case S_IFREG:
    case S_IFDIR:
    case S_IFIFO:
    case S_IFSOCK:
      return {};
    case S_IFCHR:
    case S_IFBLK:
      if (!is_root(caller) && caller.session == 0)
        return std::unexpected(EPERM);  // A mount's kernel requires CAP_MKNOD.
      return {};
    case S_IFLNK:
      if (command.link_target.empty()) return std::unexpected(ENOENT);
      if (command.link_target.size() > kMaxLinkTargetLength) return std::unexpected(ENAMETOOLONG);
      if (command.link_target.contains('\0')) return std::unexpected(EINVAL);
      return {};
    default:
      return std::unexpected(EINVAL);
  }
}

Inode make_inode(Tree& tree, const Attributes& directory, const Create& command) {
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  Attributes attributes{.inode = kRootInode + tree.get_unique_sequence(),
                        .mode = command.mode & (S_IFMT | ALLPERMS),
                        .link_count = 1,
                        .uid = tree.caller.uid,
                        .gid = inherits_group ? directory.gid : tree.caller.gid,
                        .access_time = tree.current_time,
                        .modify_time = tree.current_time,
                        .change_time = tree.current_time};
  if (S_ISDIR(command.mode)) {
    attributes.link_count = 2;
    if (inherits_group) attributes.mode |= S_ISGID;
  } else if (S_ISLNK(command.mode)) {
    attributes.mode = S_IFLNK | ACCESSPERMS;
    attributes.size = attributes.allocated_bytes = command.link_target.size();
  } else if ((command.mode & S_IXGRP) != 0 && !is_member_or_root(tree.caller, attributes.gid)) {
    attributes.mode &= ~S_ISGID;
  }
  if (S_ISCHR(command.mode) || S_ISBLK(command.mode)) attributes.device = command.device;
  return {.attributes = attributes, .create_verifier = command.verifier};
}

// True if `command` repeats the exclusive create of `file`. Verifiers recur, since clients derive them from a clock and
// a process id, but the creator changes the file only after it has the reply.
bool is_repeated_create(const Caller& caller, const Inode& file, const Create& command) {
  const Attributes& attributes = file.attributes;
  // A create sets the change time 1 ns after the other two, and every later change increases it.
  const bool is_unchanged = attributes.size == 0 && attributes.access_time == attributes.modify_time &&
                            attributes.change_time - 1 == attributes.modify_time;
  return command.verifier && command.verifier == file.create_verifier && caller.uid == attributes.uid && is_unchanged;
}

FileResult<EntryReply> open_existing_file(Tree& tree, Slot& slot, const Create& command) {
  Inode& file = *slot.file;
  if (!S_ISREG(file.attributes.mode)) return std::unexpected(EEXIST);
  if (!is_repeated_create(tree.caller, file, command)) {
    if (!command.existing_file_access) return std::unexpected(EEXIST);
    if (!has_access(tree.caller, file.attributes, *command.existing_file_access)) return std::unexpected(EACCES);
    if (const AttributeChanges changes{.size = command.changes.size}; changes.size) {
      FHV_RETURN_IF_ERROR(check_changes(tree.caller, file.attributes, changes, DataAccess::by_mode));
      apply_changes(tree, file, changes);
      tree.store_inode(file);
    }
  }
  return EntryReply{file.attributes, slot.directory.attributes};
}

// Fails with `error_number` if `directory` is `ancestor` or lies below it.
FileResult<void> check_outside_subtree(Tree& tree, Inode directory, const Inode& ancestor, int error_number) {
  if (!is_directory(ancestor)) return {};
  for (std::size_t count = 0; count < kMaxAncestorCount; ++count) {
    if (directory.attributes.inode == ancestor.attributes.inode) return std::unexpected(error_number);
    if (directory.attributes.inode == ancestor.parent || directory.attributes.inode == kRootInode) return {};
    const FileResult<Inode> parent = tree.load_inode(directory.parent);
    if (!parent) return std::unexpected(EIO);
    directory = *parent;
  }
  return std::unexpected(ELOOP);
}

FileResult<void> check_rename_topology(Tree& tree, const Slot& source, const Slot& target, Rename::Mode mode) {
  if (is_dot_name(source.entry.name) || is_dot_name(target.entry.name) || mode > Rename::Mode::exchange) {
    return std::unexpected(EINVAL);
  }
  if (!source.file || (mode == Rename::Mode::exchange && !target.file)) return std::unexpected(ENOENT);
  if (mode == Rename::Mode::no_replace && target.file) return std::unexpected(EEXIST);
  FHV_RETURN_IF_ERROR(check_outside_subtree(tree, target.directory, *source.file, EINVAL));
  if (!target.file) return {};
  return check_outside_subtree(tree, source.directory, *target.file,
                               mode == Rename::Mode::exchange ? EINVAL : ENOTEMPTY);
}

FileResult<void> check_rename_permissions(Tree& tree, const Slot& source, const Slot& target, bool is_exchange) {
  FHV_RETURN_IF_ERROR(check_removal(tree.caller, source.directory.attributes, source.file->attributes));
  FHV_RETURN_IF_ERROR(target.file
                          ? check_removal_as(tree.caller, target, is_directory(*(is_exchange ? target : source).file))
                          : check_insertion(tree, target));
  // A new parent changes the directory's ".." entry.
  const auto is_movable = [&](const Inode& file) {
    return source.entry.directory == target.entry.directory || !is_directory(file) ||
           has_access(tree.caller, file.attributes, W_OK);
  };
  if (!is_movable(*source.file) || (is_exchange && !is_movable(*target.file))) return std::unexpected(EACCES);
  if (!is_exchange && target.file && target.file->entry_count > 0) return std::unexpected(ENOTEMPTY);
  return {};
}

void move_file(Tree& tree, Inode& directory, const EntryName& entry, std::uint64_t cookie, Inode& file) {
  insert_entry(tree, directory, entry, cookie, file);
  tree.update_change_time(file);
  tree.store_inode(file);
  if (is_directory(file)) add_directory_update(tree, file.attributes, entry.name);
}

Rename::Reply apply_rename(Tree& tree, Slot& source, Slot& target, const Rename& command) {
  const bool is_same_directory = source.entry.directory == target.entry.directory;
  Inode& target_directory = is_same_directory ? source.directory : target.directory;
  erase_entry(tree, source.directory, source);
  if (target.file) erase_entry(tree, target_directory, target);
  // Reusing a cookie keeps a listing finite while its reader renames each entry.
  const std::uint64_t cookie = target.file         ? target.cookie
                               : is_same_directory ? source.cookie
                                                   : target_directory.next_cookie++;
  move_file(tree, target_directory, target.entry, cookie, *source.file);

  InodeNumber orphan = 0;
  std::optional<Attributes> freed_special_file;
  if (command.mode == Rename::Mode::exchange) {
    move_file(tree, source.directory, source.entry, source.cookie, *target.file);
  } else if (target.file) {
    orphan = drop_link(tree, *target.file, std::nullopt);
    freed_special_file = get_freed_special_file(target.file->attributes);
  }
  store_directory(tree, source.directory);
  if (!is_same_directory) store_directory(tree, target_directory);
  return {source.directory.attributes, target_directory.attributes, orphan, freed_special_file};
}

}  // namespace

FileResult<EntryReply> run_command(Tree& tree, const Lookup& command) {
  const FileResult<Slot> slot = resolve_slot(tree, command.entry);
  FHV_RETURN_IF_ERROR(slot);
  if (!slot->file) return std::unexpected(ENOENT);
  return EntryReply{slot->file->attributes, slot->directory.attributes};
}

FileResult<EntryReply> run_command(Tree& tree, const Create& command) {
  FileResult<Slot> slot = resolve_slot(tree, command.entry);
  FHV_RETURN_IF_ERROR(slot);
  if (command.capability) {
    if (!S_ISREG(command.mode)) return std::unexpected(EINVAL);
    FHV_RETURN_IF_ERROR(check_capability_request(tree.caller, *command.capability));
  }
  if (slot->file && S_ISREG(command.mode)) return open_existing_file(tree, *slot, command);
  FHV_RETURN_IF_ERROR(check_insertion(tree, *slot));
  FHV_RETURN_IF_ERROR(check_file_type(tree.caller, command));
  Inode file = make_inode(tree, slot->directory.attributes, command);
  FHV_RETURN_IF_ERROR(check_changes(tree.caller, file.attributes, command.changes, DataAccess::opened));
  FHV_RETURN_IF_ERROR(tree.check_quota(kEntryOverhead + 2 * command.entry.name.size() + file.attributes.size));

  AttributeChanges changes = command.changes;
  if (changes.size == 0) changes.size.reset();  // O_TRUNC does not clear the set-user-ID bit of a new file.
  apply_changes(tree, file, changes);
  if (S_ISLNK(command.mode)) {
    tree.transaction.put_value(make_key(KeyType::content, file.attributes.inode),
                               Bytes::copy_from(command.link_target));
  }
  EntryReply reply = add_link(tree, *slot, file);
  if (command.capability) reply.grant = grant_capability(tree, file.attributes.inode, *command.capability);
  return reply;
}

FileResult<EntryReply> run_command(Tree& tree, const Link& command) {
  FileResult<Inode> file = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(file);
  FileResult<Slot> slot = resolve_slot(tree, command.entry);
  FHV_RETURN_IF_ERROR(slot);
  if (slot->file) return std::unexpected(EEXIST);
  FHV_RETURN_IF_ERROR(check_link_source(tree.caller, file->attributes));
  FHV_RETURN_IF_ERROR(check_insertion(tree, *slot));
  if (is_directory(*file)) return std::unexpected(EPERM);
  if (file->attributes.link_count == 0) return std::unexpected(ENOENT);
  if (file->attributes.link_count >= kMaxLinkCount) return std::unexpected(EMLINK);
  FHV_RETURN_IF_ERROR(tree.check_quota(kEntryOverhead + 2 * command.entry.name.size()));

  ++file->attributes.link_count;
  tree.update_change_time(*file);
  return add_link(tree, *slot, *file);
}

FileResult<Remove::Reply> run_command(Tree& tree, const Remove& command) {
  FileResult<Slot> slot = resolve_slot(tree, command.entry);
  FHV_RETURN_IF_ERROR(slot);
  if (!slot->file) return std::unexpected(ENOENT);
  if (is_dot_name(command.entry.name)) return std::unexpected(command.is_directory ? EINVAL : EISDIR);
  FHV_RETURN_IF_ERROR(check_expected_inode(tree, *slot, command.expected_inode));
  FHV_RETURN_IF_ERROR(check_removal_as(tree.caller, *slot, command.is_directory));
  if (slot->file->entry_count > 0) return std::unexpected(ENOTEMPTY);

  erase_entry(tree, slot->directory, *slot);
  store_directory(tree, slot->directory);
  Remove::Reply reply{slot->directory.attributes, drop_link(tree, *slot->file, command.open_inodes)};
  reply.freed_special_file = get_freed_special_file(slot->file->attributes);
  return reply;
}

FileResult<Rename::Reply> run_command(Tree& tree, const Rename& command) {
  FileResult<Slot> source = resolve_slot(tree, command.source);
  FHV_RETURN_IF_ERROR(source);
  FileResult<Slot> target = resolve_slot(tree, command.target);
  FHV_RETURN_IF_ERROR(target);
  FHV_RETURN_IF_ERROR(check_rename_topology(tree, *source, *target, command.mode));
  FHV_RETURN_IF_ERROR(check_expected_inode(tree, *target, command.expected_target));
  if (target->file && target->file->attributes.inode == source->file->attributes.inode) {
    return Rename::Reply{source->directory.attributes, target->directory.attributes};
  }
  FHV_RETURN_IF_ERROR(check_rename_permissions(tree, *source, *target, command.mode == Rename::Mode::exchange));
  return apply_rename(tree, *source, *target, command);
}

FileResult<ListDirectory::Reply> run_command(Tree& tree, const ListDirectory& command) {
  const FileResult<Inode> directory = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(directory);
  if (!is_directory(*directory)) return std::unexpected(ENOTDIR);
  if (!command.is_opened && !has_access(tree.caller, directory->attributes, R_OK)) return std::unexpected(EACCES);

  const std::size_t max_count = std::clamp<std::size_t>(command.max_count, 1, kMaxPageEntryCount);
  ListDirectory::Reply page{.directory = directory->attributes, .next_cookie = directory->next_cookie};
  if (command.after_cookie < 1) page.entries.push_back({".", command.inode, S_IFDIR, 1});
  if (command.after_cookie < 2) page.entries.push_back({"..", directory->parent, S_IFDIR, 2});
  if (directory->entry_count > 0 && command.after_cookie < directory->next_cookie) {
    const std::string start = make_position_key(command.inode, command.after_cookie + 1);
    const std::string end = make_position_key(command.inode, directory->next_cookie);
    for (PositionRecord& record : tree.scan_records<PositionRecord>(start, end, max_count + 1)) {
      page.entries.push_back({std::move(record.name), record.inode, record.type, record.cookie});
    }
  }
  page.is_last_page = page.entries.size() <= max_count;
  if (!page.is_last_page) page.entries.resize(max_count);

  if (command.includes_attributes && has_access(tree.caller, directory->attributes, X_OK)) {
    for (ListDirectory::Entry& entry : page.entries) {
      const FileResult<Inode> file = tree.load_inode(entry.inode);
      if (file && (is_dot_name(entry.name) || is_valid_child(*file, command.inode)))
        entry.attributes = file->attributes;
    }
  }
  return page;
}

}  // namespace fhv::file
