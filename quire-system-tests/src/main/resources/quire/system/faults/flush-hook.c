// Preloaded into a node. While the file named by FLUSH_HOOK_FILE holds a number, each flush is delayed by that many
// milliseconds, or fails with EIO if it is negative. Removing the file releases the flushes that are waiting.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { STEP_MILLIS = 20 };

static long ordered_delay_millis(void) {
  long millis = 0;
  FILE *orders = fopen(getenv("FLUSH_HOOK_FILE"), "r");
  if (orders != NULL) {
    if (fscanf(orders, "%ld", &millis) != 1) millis = 0;
    fclose(orders);
  }
  return millis;
}

static int flush(const char *name, int descriptor) {
  long millis;
  for (long waited = 0; waited < (millis = ordered_delay_millis()); waited += STEP_MILLIS) usleep(STEP_MILLIS * 1000);
  if (millis < 0) {
    errno = EIO;
    return -1;
  }
  int (*real)(int) = dlsym(RTLD_NEXT, name);
  return real(descriptor);
}

int fsync(int descriptor) { return flush("fsync", descriptor); }

int fdatasync(int descriptor) { return flush("fdatasync", descriptor); }
