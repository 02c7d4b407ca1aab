#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

/* The target of the symbolic link $DISK_FAULT_RULE is "delay MILLISECONDS PATH_PART", "eio INODE -"
   or "write ERRNO PATH_PATTERN". */
static int read_rule(const char *kind, unsigned long *number, char *path_part) {
  char rule[256] = {0}, rule_kind[16];
  int saved_errno = errno;
  int is_match = readlink(getenv("DISK_FAULT_RULE"), rule, sizeof rule - 1) > 0
      && sscanf(rule, "%15s %lu %127s", rule_kind, number, path_part) == 3 && !strcmp(kind, rule_kind);
  errno = saved_errno;
  return is_match;
}

static int read_path(int descriptor, char *path, size_t size) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, size - 1) > 0;
}

static void delay_write(int descriptor) {
  char path[1024] = {0}, path_part[128];
  unsigned long delay_millis;
  if (!read_path(descriptor, path, sizeof path)) return;
  for (unsigned long millis = 0;
       read_rule("delay", &delay_millis, path_part) && millis < delay_millis && strstr(path, path_part);
       millis += 10) usleep(10000);
}

static int fail_read(int descriptor) {
  char path_part[128];
  unsigned long inode;
  struct stat status;
  if (!read_rule("eio", &inode, path_part) || fstat(descriptor, &status) || !S_ISREG(status.st_mode)
      || status.st_ino != inode) return 0;
  errno = EIO;
  return 1;
}

/* Deletes the rule, so that only one write fails. */
static int fail_write(int descriptor) {
  char path[1024] = {0}, pattern[128];
  unsigned long error_number;
  if (!read_rule("write", &error_number, pattern) || !read_path(descriptor, path, sizeof path)
      || fnmatch(pattern, path, 0) || unlink(getenv("DISK_FAULT_RULE"))) return 0;
  errno = error_number;
  return 1;
}

#define CALL_NEXT(name, ...) \
  static __typeof__(name) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #name); \
  return next(__VA_ARGS__)

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
  delay_write(descriptor);
  CALL_NEXT(pwrite64, descriptor, buffer, size, offset);
}
int fsync(int descriptor) { delay_write(descriptor); CALL_NEXT(fsync, descriptor); }
int fdatasync(int descriptor) { delay_write(descriptor); CALL_NEXT(fdatasync, descriptor); }
ssize_t read(int descriptor, void *buffer, size_t size) {
  if (fail_read(descriptor)) return -1;
  CALL_NEXT(read, descriptor, buffer, size);
}
ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  if (fail_read(descriptor)) return -1;
  CALL_NEXT(pread64, descriptor, buffer, size, offset);
}
ssize_t write(int descriptor, const void *buffer, size_t size) {
  if (fail_write(descriptor)) return -1;
  CALL_NEXT(write, descriptor, buffer, size);
}
