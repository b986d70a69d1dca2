#include "io/disk_error.h"

#include <cerrno>

namespace fhv {

DiskErrorKind classify_disk_error(int error_number) {
  switch (error_number) {
    case EINTR:
    case EAGAIN:
      return DiskErrorKind::interrupted;
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOBUFS:
      return DiskErrorKind::exhausted;
    case EIO:
    case ENODATA:  // BLK_STS_MEDIUM: an unreadable sector.
    case EILSEQ:   // BLK_STS_PROTECTION: a failed integrity check.
    case EBADMSG:  // ext4 and XFS: a checksum mismatch in the file's block map.
    case EUCLEAN:  // ext4 and XFS: a malformed block map.
      return DiskErrorKind::media;
    default:
      return DiskErrorKind::other;
  }
}

}  // namespace fhv
