// Preloaded into a node. While the file named by FLUSH_HOOK_FILE holds a number, each flush is delayed by that many
// milliseconds, or fails with EIO if it is negative. Removing the file releases the flushes that are waiting.
// A second number is the disk's bytes a second, by which each flush is delayed for what its file has been given.
// While the file named by READ_HOOK_FILE exists, positioned reads from the node's store fail with EIO, if their path contains its text.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { STEP_MILLIS = 20, DESCRIPTORS = 1 << 16 };

static atomic_long unflushed_bytes[DESCRIPTORS];

static long ordered_delay_millis(long bytes) {
  long millis = 0, bytes_per_second;
  FILE *orders = fopen(getenv("FLUSH_HOOK_FILE"), "r");
  if (orders != NULL) {
    if (fscanf(orders, "%ld", &millis) != 1) millis = 0;
    if (fscanf(orders, "%ld", &bytes_per_second) == 1) millis += 1000 * bytes / bytes_per_second;
    fclose(orders);
  }
  return millis;
}

static int flush(const char *name, int descriptor) {
  long millis, bytes = atomic_exchange(&unflushed_bytes[descriptor & (DESCRIPTORS - 1)], 0);
  for (long waited = 0; waited < (millis = ordered_delay_millis(bytes)); waited += STEP_MILLIS) usleep(STEP_MILLIS * 1000);
  if (millis < 0) {
    errno = EIO;
    return -1;
  }
  int (*real)(int) = dlsym(RTLD_NEXT, name);
  return real(descriptor);
}

int fsync(int descriptor) { return flush("fsync", descriptor); }

int fdatasync(int descriptor) { return flush("fdatasync", descriptor); }

ssize_t pwrite64(int descriptor, const void *bytes, size_t count, off64_t position) {
  unflushed_bytes[descriptor & (DESCRIPTORS - 1)] += count;
  static ssize_t (*real)(int, const void *, size_t, off64_t);
  if (real == NULL) real = dlsym(RTLD_NEXT, "pwrite64");
  return real(descriptor, bytes, count, position);
}

static int is_in_store(int descriptor) {
  char link[64], path[4096] = {0}, part[64] = {0};
  FILE *orders = fopen(getenv("READ_HOOK_FILE"), "r");
  if (orders != NULL) {
    fread(part, 1, sizeof part - 1, orders);
    fclose(orders);
  }
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/store/") != NULL && strstr(path, part) != NULL;
}

ssize_t pread64(int descriptor, void *into, size_t count, off64_t position) {
  if (access(getenv("READ_HOOK_FILE"), F_OK) == 0 && is_in_store(descriptor)) {
    errno = EIO;
    return -1;
  }
  static ssize_t (*real)(int, void *, size_t, off64_t);
  if (real == NULL) real = dlsym(RTLD_NEXT, "pread64");
  return real(descriptor, into, count, position);
}
