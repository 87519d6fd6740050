// While the file `slow` exists, delays each fsync by $SLOW_MS in the processes whose command line
// has $SLOW_NODES in it.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static long sync_late(long call, int file) {
    char line[4096];
    const char *nodes = getenv("SLOW_NODES");
    int own = open("/proc/self/cmdline", O_RDONLY);
    ssize_t length = read(own, line, sizeof line);
    close(own);
    if (length > 0 && memmem(line, length, nodes, strlen(nodes)) && access("slow", F_OK) == 0) {
        usleep(1000 * atoi(getenv("SLOW_MS")));
    }
    return syscall(call, file);
}

int fsync(int file) { return sync_late(SYS_fsync, file); }

int fdatasync(int file) { return sync_late(SYS_fdatasync, file); }
