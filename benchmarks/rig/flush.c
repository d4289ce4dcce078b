// Preloaded into nodes whose data is in memory, so that each flush takes MICROS, as on a fast disk. REALLY_FLUSH exempts a node.
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int fdatasync(int fd) {
    static __thread int exact, real;
    if (!exact) {
        exact = 1;
        real = getenv("REALLY_FLUSH") != NULL;
        prctl(PR_SET_TIMERSLACK, 1);
    }
    if (real) {
        return syscall(SYS_fdatasync, fd);
    }
    struct timespec left = {MICROS / 1000000, MICROS % 1000000 * 1000L};
    while (nanosleep(&left, &left)) {
    }
    return 0;
}
