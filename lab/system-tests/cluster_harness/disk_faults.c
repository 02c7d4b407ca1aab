#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define SECTOR_BYTES 4096

/* The target of the symbolic link $DISK_FAULT_RULE is "delay MILLISECONDS PATH_PART", "eio INODE -",
   "eio INODE SECTOR_OFFSET", "direct-eio INODE -", "outage 0 PATH_PART", "no-direct 0 PATH_PART" or
   "write ERRNO PATH_PATTERN". */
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

static int has_inode(int descriptor, unsigned long inode) {
  struct stat status;
  return descriptor >= 0 && !fstat(descriptor, &status) && S_ISREG(status.st_mode) && status.st_ino == inode;
}

/* Covers the sector in each mapping of the file with a page beyond the end of an empty file, which raises SIGBUS. */
static void fail_mappings(unsigned long inode, unsigned long sector_offset) {
  char line[1024];
  unsigned long start, end, offset, mapped_inode;
  FILE *mappings = fopen("/proc/self/maps", "re");
  int empty_file = memfd_create("bad-sector", MFD_CLOEXEC);
  while (fgets(line, sizeof line, mappings))
    if (sscanf(line, "%lx-%lx %*s %lx %*s %lu", &start, &end, &offset, &mapped_inode) == 4 && mapped_inode == inode
        && sector_offset >= offset && sector_offset - offset < end - start)
      mmap((void *)(start + sector_offset - offset), SECTOR_BYTES, PROT_READ, MAP_SHARED | MAP_FIXED, empty_file, 0);
  close(empty_file);
  fclose(mappings);
}

static int has_outage(int descriptor) {
  char path_part[128];
  unsigned long unused;
  if (!read_rule("outage", &unused, path_part)) return 0;
  char path[1024] = {0};
  return read_path(descriptor, path, sizeof path) && strstr(path, path_part);
}

/* Shortens a read that starts before the sector, as the page cache does. An offset of -1 is the descriptor's own. */
static int fail_read(int descriptor, off64_t offset, size_t *size) {
  static unsigned long failed_inode;
  char offset_text[128];
  unsigned long inode;
  if (read_rule("direct-eio", &inode, offset_text) && has_inode(descriptor, inode)
      && fcntl(descriptor, F_GETFL) & O_DIRECT) {
    errno = EIO;
    return 1;
  }
  if (has_outage(descriptor)) {
    errno = EIO;
    return 1;
  }
  if (!read_rule("eio", &inode, offset_text)) return 0;
  off64_t sector_offset = atol(offset_text);
  if (*offset_text != '-' && __atomic_exchange_n(&failed_inode, inode, __ATOMIC_RELAXED) != inode)
    fail_mappings(inode, sector_offset);
  if (!has_inode(descriptor, inode)) return 0;
  if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
  if (*offset_text != '-' && (offset < sector_offset || offset >= sector_offset + SECTOR_BYTES)) {
    if (offset < sector_offset && *size > sector_offset - offset) *size = sector_offset - offset;
    return 0;
  }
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

static int open_file(const char *path, int flags, va_list arguments) {
  char path_part[128];
  unsigned long unused;
  if (flags & O_DIRECT && read_rule("no-direct", &unused, path_part) && strstr(path, path_part)) {
    errno = EINVAL;
    return -1;
  }
  CALL_NEXT(open64, path, flags, __OPEN_NEEDS_MODE(flags) ? va_arg(arguments, mode_t) : 0);
}
#define DEFINE_OPEN(name) \
  int name(const char *path, int flags, ...) { \
    va_list arguments; \
    va_start(arguments, flags); \
    int descriptor = open_file(path, flags, arguments); \
    va_end(arguments); \
    return descriptor; \
  }
DEFINE_OPEN(open)
DEFINE_OPEN(open64)

ssize_t pwrite64(int descriptor, const void *buffer, size_t size, off64_t offset) {
  delay_write(descriptor);
  CALL_NEXT(pwrite64, descriptor, buffer, size, offset);
}
int fsync(int descriptor) { delay_write(descriptor); CALL_NEXT(fsync, descriptor); }
int fdatasync(int descriptor) { delay_write(descriptor); CALL_NEXT(fdatasync, descriptor); }
ssize_t read(int descriptor, void *buffer, size_t size) {
  if (fail_read(descriptor, -1, &size)) return -1;
  CALL_NEXT(read, descriptor, buffer, size);
}
ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
  if (fail_read(descriptor, offset, &size)) return -1;
  CALL_NEXT(pread64, descriptor, buffer, size, offset);
}
ssize_t pread(int descriptor, void *buffer, size_t size, off_t offset) {
  return pread64(descriptor, buffer, size, offset);
}
static void *map_file(void *address, size_t size, int protection, int flags, int descriptor, off64_t offset) {
  CALL_NEXT(mmap64, address, size, protection, flags, descriptor, offset);
}
void *mmap64(void *address, size_t size, int protection, int flags, int descriptor, off64_t offset) {
  void *result = map_file(address, size, protection, flags, descriptor, offset);
  char offset_text[128];
  unsigned long inode;
  if (result != MAP_FAILED && read_rule("eio", &inode, offset_text) && *offset_text != '-'
      && has_inode(descriptor, inode)) fail_mappings(inode, atol(offset_text));
  return result;
}
ssize_t write(int descriptor, const void *buffer, size_t size) {
  if (fail_write(descriptor)) return -1;
  CALL_NEXT(write, descriptor, buffer, size);
}
