// Preloaded into a program, it sets that one's wall clock wrong by SHIFT_CLOCK_S seconds, and by as
// many as the link SHIFT_CLOCK_LINK names. Programs that share a link pass days together.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (result || clock != CLOCK_REALTIME) return result;
    const char *shift = getenv("SHIFT_CLOCK_S"), *link = getenv("SHIFT_CLOCK_LINK");
    char shared[24] = "";
    int error = errno;
    if (shift) now->tv_sec += atol(shift);
    if (link && readlink(link, shared, sizeof shared - 1) > 0) now->tv_sec += atol(shared);
    errno = error;
    return result;
}
