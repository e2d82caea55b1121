// Makes a peer sick, for compare/failures. While the file `slow-disk` is in its working folder each sync takes 100 ms more, and
// while `cut` is, nothing passes on the connections between peers, whose ports begin at LINKS.
#include <arpa/inet.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static int sync_by(long call, int file) {
    if (access("slow-disk", F_OK) == 0) usleep(100000);
    return syscall(call, file);
}

int fsync(int file) { return sync_by(SYS_fsync, file); }
int fdatasync(int file) { return sync_by(SYS_fdatasync, file); }

static int ends_at_link(int socket, int (*name)(int, struct sockaddr *, socklen_t *)) {
    struct sockaddr_in end;
    socklen_t size = sizeof end;
    if (name(socket, (struct sockaddr *)&end, &size) || end.sin_family != AF_INET) return 0;
    return (unsigned)(ntohs(end.sin_port) - atoi(getenv("LINKS"))) < 3;
}

static int is_cut(int socket) {
    return access("cut", F_OK) == 0 && (ends_at_link(socket, getsockname) || ends_at_link(socket, getpeername));
}

ssize_t writev(int socket, const struct iovec *parts, int count) {
    if (!is_cut(socket)) return syscall(SYS_writev, socket, parts, count);
    ssize_t bytes = 0;
    while (count--) bytes += parts[count].iov_len;
    return bytes;
}

ssize_t recv(int socket, void *bytes, size_t size, int flags) {
    if (!is_cut(socket)) return recvfrom(socket, bytes, size, flags, NULL, NULL);
    while (recvfrom(socket, bytes, size, flags, NULL, NULL) > 0) {}
    errno = EAGAIN;
    return -1;
}
