#include "gateway/nfs/conversions.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "client/file_client.h"

namespace fhv::file {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1s / 1ns;

constexpr auto kFileTypes = std::to_array<std::pair<std::uint32_t, unsigned>>({{S_IFREG, NF3REG},
                                                                               {S_IFDIR, NF3DIR},
                                                                               {S_IFBLK, NF3BLK},
                                                                               {S_IFCHR, NF3CHR},
                                                                               {S_IFLNK, NF3LNK},
                                                                               {S_IFSOCK, NF3SOCK},
                                                                               {S_IFIFO, NF3FIFO}});

constexpr auto kStatuses = std::to_array<std::pair<int, nfsstat3>>({
    {EPERM, NFS3ERR_PERM},           {ENOENT, NFS3ERR_NOENT},       {EACCES, NFS3ERR_ACCES},
    {kExportDenied, NFS3ERR_ACCES},  {EEXIST, NFS3ERR_EXIST},       {EXDEV, NFS3ERR_XDEV},
    {ENOTDIR, NFS3ERR_NOTDIR},       {EISDIR, NFS3ERR_ISDIR},       {EINVAL, NFS3ERR_INVAL},
    {ELOOP, NFS3ERR_INVAL},          {EFBIG, NFS3ERR_FBIG},         {ENOSPC, NFS3ERR_NOSPC},
    {EROFS, NFS3ERR_ROFS},           {EMLINK, NFS3ERR_MLINK},       {ENAMETOOLONG, NFS3ERR_NAMETOOLONG},
    {ENOTEMPTY, NFS3ERR_NOTEMPTY},   {EDQUOT, NFS3ERR_DQUOT},       {ESTALE, NFS3ERR_STALE},
    {kBadHandle, NFS3ERR_BADHANDLE}, {ECANCELED, NFS3ERR_NOT_SYNC}, {kReplyTooSmall, NFS3ERR_TOOSMALL},
    {kBadType, NFS3ERR_BADTYPE},     {kRefused, NFS3ERR_JUKEBOX},
});

// Clamps `time` to the years 1970 to 2106.
nfstime3 make_nfs_time(Timestamp time) {
  time = std::clamp<Timestamp>(time, 0, std::numeric_limits<unsigned>::max() * kNanosecondsPerSecond);
  return {static_cast<unsigned>(time / kNanosecondsPerSecond), static_cast<unsigned>(time % kNanosecondsPerSecond)};
}

std::optional<TimeChange> convert_set_time(const set_time3& time) {
  if (time.how == DONT_CHANGE) return std::nullopt;
  return TimeChange{time.how == SET_TO_SERVER_TIME, convert_nfs_time(time.set_time3_u.time)};
}

template <typename T>
std::optional<T> copy_optional(const T* value) {
  return value != nullptr ? std::optional(*value) : std::nullopt;
}

}  // namespace

nfsstat3 convert_error_number(int error_number) {
  const auto* entry = std::ranges::find(kStatuses, error_number, &std::pair<int, nfsstat3>::first);
  return entry != kStatuses.end() ? entry->second : NFS3ERR_IO;
}

fattr3 make_fattr(VolumeId volume, const Attributes& attributes) {
  const auto* type =
      std::ranges::find(kFileTypes, attributes.mode & S_IFMT, &std::pair<std::uint32_t, unsigned>::first);
  return {.type = type != kFileTypes.end() ? static_cast<ftype3>(type->second) : NF3REG,
          .mode = attributes.mode & ALLPERMS,
          .nlink = attributes.link_count,
          .uid = attributes.uid,
          .gid = attributes.gid,
          .size = attributes.size,
          .used = attributes.allocated_bytes,
          .rdev = {major(attributes.device), minor(attributes.device)},
          .fsid = volume.value,
          .fileid = attributes.inode,
          .atime = make_nfs_time(attributes.access_time),
          .mtime = make_nfs_time(attributes.modify_time),
          .ctime = make_nfs_time(attributes.change_time)};
}

wcc_data make_wcc_data(VolumeId volume, const std::vector<PreviousAttributes>& previous, const Attributes& attributes) {
  wcc_data data{.after = make_post_op_attr(volume, attributes)};
  if (const auto before = std::ranges::find(previous, attributes.inode, &PreviousAttributes::inode);
      before != previous.end()) {
    data.before = {TRUE, {{before->size, make_nfs_time(before->modify_time), make_nfs_time(before->change_time)}}};
  }
  return data;
}

Timestamp convert_nfs_time(nfstime3 time) { return time.seconds * kNanosecondsPerSecond + time.nseconds; }

AttributeChanges convert_sattr(const sattr3& attributes) {
  return {copy_optional(attributes.mode), copy_optional(attributes.uid),      copy_optional(attributes.gid),
          copy_optional(attributes.size), convert_set_time(attributes.atime), convert_set_time(attributes.mtime)};
}

std::uint32_t convert_file_type(unsigned type) {
  const auto* entry = std::ranges::find(kFileTypes, type, &std::pair<std::uint32_t, unsigned>::second);
  return entry != kFileTypes.end() ? entry->first : 0;
}

}  // namespace fhv::file
