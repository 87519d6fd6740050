// Preloaded into a wallet's command, it kills that just before one step, which a timer would miss:
// KILL_AT_SYNC=N at its Nth sync, KILL_AT_NOTE=N at the Nth write of its report, and KILL_AT_EXIT=1.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int syncs, notes;

static void step(const char *name, int number) {
    const char *at = getenv(name);
    if (at && atoi(at) == number) raise(SIGKILL);
}

int fsync(int fd) { return step("KILL_AT_SYNC", ++syncs), syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return step("KILL_AT_SYNC", ++syncs), syscall(SYS_fdatasync, fd); }

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t at) {
    if (length == 8 && at == 0) step("KILL_AT_NOTE", ++notes);
    return syscall(SYS_pwrite64, fd, bytes, length, at);
}

void _exit(int code) {
    step("KILL_AT_EXIT", 1);
    for (;;) syscall(SYS_exit_group, code);
}
