// Preloaded into a wallet's command, it kills that just before one step, which a timer would miss:
// KILL_AT_SYNC=N at its Nth sync, and KILL_AT_EXIT=1 when it has done all but exit.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int syncs;

static void step(const char *name, int number) {
    const char *at = getenv(name);
    if (at && atoi(at) == number) raise(SIGKILL);
}

int fsync(int fd) { return step("KILL_AT_SYNC", ++syncs), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return step("KILL_AT_SYNC", ++syncs), syscall(SYS_fdatasync, fd); }

__attribute__((destructor)) static void at_exit(void) { step("KILL_AT_EXIT", 1); }
