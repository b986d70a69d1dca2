#include <algorithm>

#include "store/remote_extent.h"
#include "volume/file/consistency.h"

namespace fhv::file {
namespace {

// These bound the index work of one command. Beyond them, a punch starts an ExtentRecount.
constexpr std::size_t kRangesPerListing = 65536;
constexpr int kMaxListingCount = 16;
// Between local bytes, a shorter run of remote ones is attached as zeros, which bounds the attachments of a read.
constexpr std::uint64_t kMinOmittedLength = 16 * kKiB;

FileResult<Inode> load_regular_file(Tree& tree, InodeNumber number, DataAccess access, std::uint32_t mask) {
  FileResult<Inode> file = tree.load_inode(number);
  FHV_RETURN_IF_ERROR(file);
  FHV_RETURN_IF_ERROR(check_data_access(tree.caller, file->attributes, access, mask));
  return file;
}

std::string load_inline_content(Tree& tree, const Attributes& file) {
  if (file.allocated_bytes == 0) return {};
  return std::string(tree.transaction.get_value(make_key(KeyType::content, file.inode)).value_or(Bytes{}).view());
}

void store_inline_content(Tree& tree, Attributes& file, std::string_view content) {
  if (!content.empty()) {
    tree.transaction.put_value(make_key(KeyType::content, file.inode), Bytes::copy_from(content));
  } else if (file.allocated_bytes > 0) {
    tree.transaction.delete_key(make_key(KeyType::content, file.inode));
  }
  file.allocated_bytes = content.size();
}

void convert_to_extents(Tree& tree, Inode& inode) {
  inode.is_inline = false;
  const std::string content = load_inline_content(tree, inode.attributes);
  if (content.empty()) return;
  tree.transaction.write_extent(inode.attributes.inode, 0, Bytes::copy_from(content));
  tree.transaction.delete_key(make_key(KeyType::content, inode.attributes.inode));
}

struct ExtentCount {
  std::uint64_t allocated_bytes = 0;
  std::optional<std::uint64_t> next_offset;  // Set if the count has stopped early.
};

ExtentCount count_extents(Tree& tree, InodeNumber inode, std::uint64_t start, std::uint64_t end,
                          int max_listing_count = kMaxListingCount) {
  std::uint64_t total = 0;
  for (int count = 0; start < end; ++count) {
    if (count == max_listing_count) return {total, start};
    const auto ranges = tree.transaction.list_extents({inode, start, end - start}, kRangesPerListing);
    for (const ExtentRange& range : ranges) total += range.length;
    if (ranges.empty() || (ranges.size() < kRangesPerListing && ranges.back().length != 0)) break;
    start = ranges.back().offset + ranges.back().length;
  }
  return {total};
}

// Counts the allocated bytes in [start, end). Unless `reads_index`, a file that seems to have no holes is taken as
// such.
ExtentCount count_allocated_bytes(Tree& tree, const Inode& inode, std::uint64_t start, std::uint64_t end,
                                  bool reads_index = false) {
  const Attributes& file = inode.attributes;
  end = std::min(end, inode.is_inline ? file.allocated_bytes : file.size);
  if (start >= end) return {};
  if (inode.is_inline || (file.allocated_bytes == file.size && !inode.recount && !reads_index)) return {end - start};
  ExtentCount count = count_extents(tree, file.inode, start, end);
  count.allocated_bytes = std::min(count.allocated_bytes, file.allocated_bytes);
  return count;
}

// Call it before [start, end) is written or punched.
void update_recount(Tree& tree, Inode& inode, std::uint64_t start, std::uint64_t end, bool is_write) {
  if (!inode.recount) return;
  ExtentRecount& recount = *inode.recount;
  for (const auto& [part_start, part_end] :
       {std::pair(start, std::min(end, recount.start)), std::pair(std::max(start, recount.end), end)}) {
    if (part_start >= part_end) continue;
    const ExtentCount replaced = count_extents(tree, inode.attributes.inode, part_start, part_end);
    recount.allocated_bytes -= std::min(recount.allocated_bytes, replaced.allocated_bytes);
    if (is_write) recount.allocated_bytes += part_end - part_start;
  }
}

// Makes [start, end) read as zeros.
void punch_range(Tree& tree, Inode& inode, std::uint64_t start, std::uint64_t end) {
  Attributes& file = inode.attributes;
  end = std::min(end, file.size);
  if (start >= end) return;
  if (inode.is_inline) {
    std::string content = load_inline_content(tree, file);
    if (end < content.size()) {
      content.replace(start, end - start, end - start, '\0');
    } else {
      content.resize(std::min<std::uint64_t>(content.size(), start));
    }
    store_inline_content(tree, file, content);
    return;
  }
  std::uint64_t remaining = 0;
  if (end - start == file.size) {
    inode.recount.reset();
  } else {
    const ExtentCount punched = count_allocated_bytes(tree, inode, start, end);
    remaining = file.allocated_bytes - punched.allocated_bytes;
    if (punched.next_offset) inode.recount = ExtentRecount{.end = file.size};
    update_recount(tree, inode, start, end, /*is_write=*/false);
  }
  // Tools such as tar take a file with no blocks for one hole, so only a punch of all of it may reach zero.
  file.allocated_bytes = std::min(std::max<std::uint64_t>(remaining, 1), file.size - (end - start));
  tree.transaction.punch_extent({file.inode, start, end - start});
}

void record_data_change(Tree& tree, Inode& inode, bool is_writeback = false) {
  if (!keeps_privilege_bits(tree.caller)) clear_privilege_bits(tree.caller, inode.attributes);
  tree.update_modify_time(inode, is_writeback);
}

// A write keeps the set-group-ID bit of a file that is not group-executable only for a member of its group.
bool needs_omitted_groups(const Caller& caller, const Attributes& file) {
  return caller.omits_groups && (file.mode & (S_ISGID | S_IXGRP)) == S_ISGID && !is_member_or_root(caller, file.gid);
}

// Attaches the parts of `range` that are not among `remote_extents`.
ReadLayout attach_local_parts(Transaction& transaction, ExtentRange range,
                              const std::vector<RemoteExtent>& remote_extents) {
  ReadLayout layout{static_cast<std::uint32_t>(range.length)};
  std::vector<std::pair<std::uint32_t, std::uint32_t>> parts;
  const auto add_part = [&](std::uint32_t start, std::uint32_t end) {
    if (start == end) return;
    if (parts.empty() || start - parts.back().second >= kMinOmittedLength) parts.emplace_back(start, end);
    parts.back().second = end;
  };
  std::uint32_t position = 0;
  for (const RemoteExtent& extent : remote_extents) {
    const RemoteRange& remote =
        layout.remote_ranges.emplace_back(static_cast<std::uint32_t>(extent.range.offset - range.offset),
                                          static_cast<std::uint32_t>(extent.range.length), extent.address);
    add_part(std::exchange(position, remote.position + remote.length), remote.position);
  }
  add_part(position, layout.length);
  transaction.skip_remote_extents();
  for (const auto& [start, end] : parts) {
    layout.attached_positions.push_back(start);
    transaction.attach_extent({range.object, range.offset + start, end - start});
  }
  return layout;
}

}  // namespace

void resize_file(Tree& tree, Inode& inode, std::uint64_t size) {
  punch_range(tree, inode, size, inode.attributes.size);
  if (inode.is_inline && size > kMaxInlineSize) convert_to_extents(tree, inode);
  if (size == 0) inode.is_inline = true;
  inode.attributes.size = size;
}

FileResult<Read::Reply> run_command(Tree& tree, const Read& command) {
  const FileResult<Inode> inode = load_regular_file(tree, command.inode, command.access, R_OK);
  FHV_RETURN_IF_ERROR(inode);
  if (command.length > kMaxTransferSize) return std::unexpected(EINVAL);
  const Attributes& file = inode->attributes;
  Read::Reply reply{.attributes = file, .foreign_change_time = tree.get_foreign_change_time(*inode)};
  if (command.offset >= file.size || command.length == 0) return reply;
  const std::uint64_t length = std::min<std::uint64_t>(command.length, file.size - command.offset);
  if (!inode->is_inline) {
    const ExtentRange range{file.inode, command.offset, length};
    if (const auto remote_extents = tree.transaction.list_remote_extents(range); remote_extents.empty()) {
      tree.transaction.attach_extent(range);
    } else if (command.accepts_layout) {
      reply.layout = attach_local_parts(tree.transaction, range, remote_extents);
    } else {
      tree.format_error = make_remote_read_error(range).error();
    }
    return reply;
  }
  std::string content = load_inline_content(tree, file);
  content.resize(file.size);
  reply.data = Bytes::copy_from(std::string_view(content).substr(command.offset, length));
  return reply;
}

FileResult<Attributes> run_command(Tree& tree, const Write& command) {
  FileResult<Inode> inode = load_regular_file(tree, command.inode, command.access, W_OK);
  FHV_RETURN_IF_ERROR(inode);
  Attributes& file = inode->attributes;
  Bytes data = tree.payload;
  if (data.size() > kMaxTransferSize) return std::unexpected(EINVAL);
  const std::uint64_t start = command.offset.value_or(file.size);
  if (command.must_not_overwrite && start < file.size) return std::unexpected(kWouldOverwrite);
  if (command.must_not_leave_hole && start > file.size) return std::unexpected(kWouldLeaveHole);
  if (command.writeback_base) {
    if (tree.get_foreign_change_time(*inode) > *command.writeback_base) return std::unexpected(ECANCELED);
    data = data.slice(0, std::min<std::uint64_t>(data.size(), file.size - std::min(start, file.size)));
  }
  if (data.empty()) return file;
  if (needs_omitted_groups(tree.caller, file)) return std::unexpected(kGroupsRequired);
  if (start > kMaxFileSize - data.size()) return std::unexpected(EFBIG);
  const std::uint64_t end = start + data.size();
  const bool is_near_quota = !tree.check_quota(data.size());
  const std::uint64_t added_bytes =
      data.size() - count_allocated_bytes(tree, *inode, start, end, is_near_quota).allocated_bytes;
  FHV_RETURN_IF_ERROR(tree.check_quota(added_bytes));

  resize_file(tree, *inode, std::max(file.size, end));
  if (inode->is_inline) {
    std::string content = load_inline_content(tree, file);
    content.resize(std::max<std::uint64_t>(content.size(), end));
    store_inline_content(tree, file, content.replace(start, data.size(), data.view()));
  } else {
    update_recount(tree, *inode, start, end, /*is_write=*/true);
    tree.transaction.write_extent(file.inode, start, data);
    file.allocated_bytes = std::min(file.allocated_bytes + added_bytes, file.size);
  }
  record_data_change(tree, *inode, command.writeback_base.has_value());
  tree.store_inode(*inode);
  return file;
}

FileResult<Attributes> run_command(Tree& tree, const Allocate& command) {
  FileResult<Inode> inode = load_regular_file(tree, command.inode, DataAccess::opened, W_OK);
  FHV_RETURN_IF_ERROR(inode);
  if (command.length > kMaxFileSize || command.offset > kMaxFileSize - command.length) return std::unexpected(EFBIG);
  const std::uint64_t end = command.offset + command.length;
  if (command.extends_size && end > inode->attributes.size) {
    FHV_RETURN_IF_ERROR(tree.check_quota(end - std::max(command.offset, inode->attributes.size)));
    resize_file(tree, *inode, end);
  }
  if (command.punches_hole) punch_range(tree, *inode, command.offset, end);
  record_data_change(tree, *inode);
  tree.store_inode(*inode);
  return inode->attributes;
}

FileResult<Attributes> run_command(Tree& tree, const RecountExtents& command) {
  FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  Attributes& file = inode->attributes;
  if (!inode->recount) return file;
  ExtentRecount& recount = *inode->recount;
  const ExtentCount count =
      count_extents(tree, file.inode, recount.start, std::min(recount.end, file.size), /*max_listing_count=*/1);
  recount.allocated_bytes += count.allocated_bytes;
  if (count.next_offset) {
    recount.start = *count.next_offset;
  } else {
    // The index lacks the uncommitted writes, so the file may have data even if none was counted.
    file.allocated_bytes = std::min(std::max<std::uint64_t>(recount.allocated_bytes, 1), file.allocated_bytes);
    inode->recount.reset();
  }
  tree.store_inode(*inode);
  return file;
}

FileResult<std::uint64_t> run_command(Tree& tree, const Seek& command) {
  const FileResult<Inode> inode = load_regular_file(tree, command.inode, DataAccess::opened, R_OK);
  FHV_RETURN_IF_ERROR(inode);
  const Attributes& file = inode->attributes;
  if (command.offset >= file.size) return std::unexpected(ENXIO);
  if (inode->is_inline || file.allocated_bytes == file.size) return command.finds_hole ? file.size : command.offset;

  const auto ranges = tree.transaction.list_extents({file.inode, command.offset, file.size - command.offset}, 1);
  // A listing that stops early ends with an empty range.
  const std::uint64_t unfinished_flag = command.may_stop_early ? Seek::kUnfinishedFlag : 0;
  if (!command.finds_hole) {
    if (ranges.empty()) return std::unexpected(ENXIO);
    return ranges[0].offset | (ranges[0].length == 0 ? unfinished_flag : 0);
  }
  if (ranges.empty() || ranges[0].offset > command.offset) return command.offset;
  const std::uint64_t data_end = ranges[0].offset + ranges[0].length;
  if (ranges.size() == 1 || ranges[1].offset != data_end) return data_end;
  return command.may_stop_early ? data_end | unfinished_flag : file.size;
}

FileResult<std::string> run_command(Tree& tree, const ReadLink& command) {
  const FileResult<Inode> inode = tree.load_inode(command.inode);
  FHV_RETURN_IF_ERROR(inode);
  if (!S_ISLNK(inode->attributes.mode)) return std::unexpected(EINVAL);
  return load_inline_content(tree, inode->attributes);
}

FileResult<GetUsage::Reply> run_command(Tree& tree, const GetUsage&) {
  const std::uint64_t used_bytes = tree.get_used_bytes();
  const std::uint64_t free_bytes = tree.transaction.get_free_bytes();
  const std::uint64_t quota = tree.transaction.get_properties().size_bytes;
  if (quota == 0) return GetUsage::Reply{used_bytes + free_bytes, free_bytes};
  const std::uint64_t unused_bytes = quota - std::min(quota, used_bytes);
  const std::uint64_t available_bytes = std::min(free_bytes, unused_bytes);
  return GetUsage::Reply{quota, available_bytes, unused_bytes - available_bytes};
}

}  // namespace fhv::file
