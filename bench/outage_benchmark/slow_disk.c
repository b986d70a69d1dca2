// A preloaded library that gives a node with FHV_IO_URING=off a slow disk. Each read and write of data first sleeps for
// the microseconds in the 32-bit word of the file $SLOW_DISK_DIRECTORY/NAME, where NAME is the node's name. It has no
// effect on other processes.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

static const atomic_uint* delay_us;
static typeof(&preadv2) next_preadv2, next_pwritev2;
static typeof(&fstatfs) next_fstatfs;

__attribute__((constructor)) static void map_delay(int argument_count, char** arguments) {
  next_preadv2 = dlsym(RTLD_NEXT, "preadv2");
  next_pwritev2 = dlsym(RTLD_NEXT, "pwritev2");
  next_fstatfs = dlsym(RTLD_NEXT, "fstatfs");
  if (argument_count < 3 || strcmp(arguments[1], "node") != 0 || strcmp(arguments[2], "run") != 0) return;
  const int directory = open(getenv("SLOW_DISK_DIRECTORY"), O_PATH);
  for (int index = 3; index + 1 < argument_count; ++index) {
    if (strcmp(arguments[index], "--name") != 0) continue;
    const int file = openat(directory, arguments[index + 1], O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, sizeof *delay_us) != 0) abort();
    delay_us = mmap(NULL, sizeof *delay_us, PROT_READ, MAP_SHARED, file, 0);
    close(file);
  }
  close(directory);
}

static void delay_request(void) {
  if (delay_us != NULL && *delay_us > 0) usleep(*delay_us);
}

ssize_t preadv2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  if ((flags & RWF_NOWAIT) == 0) delay_request();  // Such a read never waits for the disk.
  return next_preadv2(descriptor, vectors, count, offset, flags);
}

ssize_t pwritev2(int descriptor, const struct iovec* vectors, int count, off_t offset, int flags) {
  delay_request();
  return next_pwritev2(descriptor, vectors, count, offset, flags);
}

// On a tmpfs, the node's event loop would run the requests itself, and sleep with them.
int fstatfs(int descriptor, struct statfs* status) {
  const int result = next_fstatfs(descriptor, status);
  if (result == 0 && delay_us != NULL && status->f_type == TMPFS_MAGIC) status->f_type = XFS_SUPER_MAGIC;
  return result;
}
