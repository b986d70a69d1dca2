// Makes file system calls for the recorder, on a FUSE mount or inside a guest. A page fault or a lock
// would block or kill the recorder's own process.
//
// Usage: file_agent ADDRESS PORT
// A request is the line "COMMAND SIZE PATH SECOND_PATH", followed by SIZE bytes if COMMAND starts with "write".
// For a direct read or write, a number in place of SECOND_PATH is the offset.
// Its reply is the line "ERRNO SIZE", followed by SIZE bytes.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <netinet/tcp.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

enum { kBufferSize = 4 << 20, kDirtyMicroseconds = 100000 };

static _Alignas(4096) char buffer[kBufferSize];
static size_t reply_size;
static int descriptor = -1;       // Closed after each request.
static int lock_descriptor = -1;  // Closed by "unlock".
static char* mapping = MAP_FAILED;
static sigjmp_buf page_fault_context;

// Each function below returns a negative number, with errno set, if it fails.
static int fail_with(int error) {
  errno = error;
  return -1;
}

static void handle_failed_page_fault(int signal_number) { siglongjmp(page_fault_context, signal_number); }

static int enter_mount(const char* path) {
  struct statfs status;
  if (chdir(path) < 0 || statfs(".", &status) < 0) return -1;
  return status.f_type == FUSE_SUPER_MAGIC || status.f_type == NFS_SUPER_MAGIC ? 0 : fail_with(ENOTCONN);
}

static int read_file(const char* path, size_t size, off_t offset, int flags) {
  if ((descriptor = open(path, O_RDONLY | flags)) < 0) return -1;
  const ssize_t count = pread(descriptor, buffer, size, offset);
  reply_size = count;
  return count;
}

static int write_file(const char* path, size_t size, off_t offset, int flags) {
  if ((descriptor = open(path, O_WRONLY | O_CREAT | flags, 0644)) < 0) return -1;
  const ssize_t count = pwrite(descriptor, buffer, size, offset);
  return count < 0 || (size_t)count == size ? count : fail_with(EMSGSIZE);
}

static int access_mapping(const char* path, size_t size, int is_write) {
  if ((descriptor = open(path, is_write ? O_RDWR : O_RDONLY)) < 0) return -1;
  mapping = mmap(NULL, size, PROT_READ | PROT_WRITE, is_write ? MAP_SHARED : MAP_PRIVATE, descriptor, 0);
  if (mapping == MAP_FAILED) return -1;
  if (sigsetjmp(page_fault_context, 1) != 0) return fail_with(EIO);
  if (!is_write) {
    memcpy(buffer, mapping, reply_size = size);
    return 0;
  }
  memcpy(mapping, buffer, size);
  usleep(kDirtyMicroseconds);
  return msync(mapping, size, MS_SYNC);
}

static int list_directory(const char* path) {
  DIR* directory = opendir(path);
  if (directory == NULL) return -1;
  for (const struct dirent* entry; (errno = 0, entry = readdir(directory)) != NULL;) {
    if (reply_size + sizeof entry->d_name >= kBufferSize) abort();
    reply_size += sprintf(buffer + reply_size, "%s ", entry->d_name);
  }
  const int error = errno;
  closedir(directory);
  return error == 0 ? 0 : fail_with(error);
}

static int lock_file(const char* path, const char* kind) {
  if ((lock_descriptor = open(path, O_RDWR | O_CREAT, 0644)) < 0) return -1;
  if (strcmp(kind, "flock") == 0) return flock(lock_descriptor, LOCK_EX);
  return fcntl(lock_descriptor, strcmp(kind, "ofd") == 0 ? F_OFD_SETLKW : F_SETLKW, &(struct flock){.l_type = F_WRLCK});
}

static int close_descriptor(int* number) {
  if (*number >= 0) close(*number);
  *number = -1;
  return 0;
}

static int execute_command(const char* command, size_t size, const char* path, const char* second_path) {
  if (strcmp(command, "enter") == 0) return enter_mount(path);
  if (strcmp(command, "read") == 0) return read_file(path, size, 0, 0);
  if (strcmp(command, "read_direct") == 0) return read_file(path, size, atoll(second_path), O_DIRECT);
  if (strcmp(command, "read_mapped") == 0) return access_mapping(path, size, 0);
  if (strcmp(command, "write") == 0) return write_file(path, size, 0, 0);
  if (strcmp(command, "write_direct") == 0) return write_file(path, size, atoll(second_path), O_DIRECT);
  if (strcmp(command, "write_mapped") == 0) return access_mapping(path, size, 1);
  if (strcmp(command, "create") == 0) return descriptor = open(path, O_WRONLY | O_CREAT | O_EXCL, 0644);
  if (strcmp(command, "mkdir") == 0) return mkdir(path, 0755);
  if (strcmp(command, "symlink") == 0) return symlink("target", path);
  if (strcmp(command, "link") == 0) return link(path, second_path);
  if (strcmp(command, "rename") == 0) return rename(path, second_path);
  if (strcmp(command, "remove") == 0) return remove(path);
  if (strcmp(command, "list") == 0) return list_directory(path);
  if (strcmp(command, "lock") == 0) return lock_file(path, second_path);
  if (strcmp(command, "unlock") == 0) return close_descriptor(&lock_descriptor);
  return fail_with(ENOSYS);
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  const struct sockaddr_in address = {
      .sin_family = AF_INET, .sin_port = htons(atoi(arguments[2])), .sin_addr = {inet_addr(arguments[1])}};
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  if (connect(connection, (const struct sockaddr*)&address, sizeof address) < 0) return 1;
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  FILE* input = fdopen(connection, "r");
  FILE* output = fdopen(dup(connection), "w");
  signal(SIGBUS, handle_failed_page_fault);

  char command[16], path[1024], second_path[1024];
  size_t size;
  while (fscanf(input, "%15s %zu %1023s %1023s", command, &size, path, second_path) == 4 && getc(input) == '\n') {
    if (size > kBufferSize || (strncmp(command, "write", 5) == 0 && fread(buffer, 1, size, input) != size)) return 1;
    reply_size = 0;
    const int error = execute_command(command, size, path, second_path) < 0 ? errno : 0;
    if (error != 0) reply_size = 0;
    if (mapping != MAP_FAILED) munmap(mapping, size);
    mapping = MAP_FAILED;
    close_descriptor(&descriptor);
    fprintf(output, "%d %zu\n", error, reply_size);
    fwrite(buffer, 1, reply_size, output);
    fflush(output);
  }
  return 0;
}
