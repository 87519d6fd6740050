// Preloaded into a wallet's command, it sets that one's wall clock wrong by SHIFT_CLOCK_S seconds.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    const char *shift = getenv("SHIFT_CLOCK_S");
    if (!result && shift && clock == CLOCK_REALTIME) now->tv_sec += atol(shift);
    return result;
}
