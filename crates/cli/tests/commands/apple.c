/* Preloaded into a wallet, this gives its sockets two rules of Apple's systems. */
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#define DESCRIPTORS 1024
static volatile enum { OTHER, LIVE, TAKEN } sockets[DESCRIPTORS];

/* A socket's segments cannot be raised before it is connected. */
int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
  if (level == IPPROTO_TCP && name == TCP_MAXSEG) return errno = EINVAL, -1;
  return syscall(SYS_setsockopt, fd, level, name, value, size);
}

/* A suspended app's sockets are taken back: they stay readable, and every call fails. */
static void take_back(int number) {
  (void)number;
  for (int fd = 0; fd < DESCRIPTORS; fd++)
    if (sockets[fd] == LIVE) sockets[fd] = TAKEN, shutdown(fd, SHUT_RD);
}

__attribute__((constructor)) static void start(void) { signal(SIGUSR2, take_back); }

static int is_known(int fd) { return fd >= 0 && fd < DESCRIPTORS; }
static int is_taken(int fd) { return is_known(fd) && sockets[fd] == TAKEN && (errno = ENOTCONN); }

int socket(int family, int type, int protocol) {
  int fd = syscall(SYS_socket, family, type, protocol);
  if (is_known(fd) && family != AF_UNIX) sockets[fd] = LIVE;
  return fd;
}

int close(int fd) {
  if (is_known(fd)) sockets[fd] = OTHER;
  return syscall(SYS_close, fd);
}

ssize_t recvfrom(int fd, void *data, size_t size, int flags, __SOCKADDR_ARG from, socklen_t *length) {
  return is_taken(fd) ? -1 : syscall(SYS_recvfrom, fd, data, size, flags, from.__sockaddr__, length);
}

int recvmmsg(int fd, struct mmsghdr *messages, unsigned count, int flags, struct timespec *timeout) {
  return is_taken(fd) ? -1 : syscall(SYS_recvmmsg, fd, messages, count, flags, timeout);
}

ssize_t sendto(int fd, const void *data, size_t size, int flags, __CONST_SOCKADDR_ARG to, socklen_t length) {
  return is_taken(fd) ? -1 : syscall(SYS_sendto, fd, data, size, flags, to.__sockaddr__, length);
}

ssize_t recv(int fd, void *data, size_t size, int flags) { return recvfrom(fd, data, size, flags, NULL, NULL); }
ssize_t send(int fd, const void *data, size_t size, int flags) { return sendto(fd, data, size, flags, NULL, 0); }
