// Preloaded into a peer, as its disk and its clock. See disk.py.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile struct { int64_t sync_ms, fails, full, hangs, clock_s; } *ailments;
static const char *folder;
static int unsynced;
static pthread_mutex_t names = PTHREAD_MUTEX_INITIALIZER;

static int exists(const char *name) { return !faccessat(unsynced, name, F_OK, 0); }
static void touch(const char *name) { close(openat(unsynced, name, O_CREAT | O_WRONLY, 0600)); }

// Where the unsynced names of one directory are kept. `inner` is its path within the folder, and `n` that path's length.
static void shelf_of(char *shelf, const char *inner, int n) {
    sprintf(shelf, "names%.*s", n, inner);
    for (char *c = shelf; *c; c++)
        if (*c == '/') *c = '%';
}

// The renaming makes this one step, wherever a kill strikes.
static void forget_names(const char *inner) {
    char shelf[PATH_MAX];
    shelf_of(shelf, inner, strlen(inner));
    int bin = openat(unsynced, "bin", O_RDONLY);
    if (bin >= 0) {
        DIR *list = fdopendir(bin);
        for (struct dirent *entry; (entry = readdir(list));) unlinkat(bin, entry->d_name, 0);
        closedir(list);
    }
    if (renameat(unsynced, shelf, unsynced, "bin") && errno != ENOENT) abort();
}

__attribute__((constructor)) static void begin(void) {
    char path[PATH_MAX];
    folder = getenv("PROMISES_FOLDER");
    snprintf(path, sizeof path, "%s.unsynced", folder);
    unsynced = openat(AT_FDCWD, path, O_RDONLY);
    snprintf(path, sizeof path, "%s.ailments", folder);
    ailments = mmap(0, sizeof *ailments, PROT_READ, MAP_SHARED, openat(AT_FDCWD, path, O_RDONLY), 0);
}

// What follows the folder in this path, or null.
static const char *within(const char *path) {
    size_t n = strlen(folder);
    return !strncmp(path, folder, n) && (path[n] == '/' || !path[n]) ? path + n : 0;
}

// The same for an open file. `path` is room for its path.
static const char *opened(int fd, char *path) {
    char link[40];
    sprintf(link, "/proc/self/fd/%d", fd);
    ssize_t n = readlink(link, path, PATH_MAX - 1);
    return n > 0 ? path[n] = 0, within(path) : 0;
}

static int is_ours(int fd) {
    char path[PATH_MAX];
    return opened(fd, path) != 0;
}

static void remember_name(const char *path) {
    char shelf[PATH_MAX], was[2 * PATH_MAX], new[2 * PATH_MAX];
    const char *inner = within(path);
    if (!inner || !*inner) return;
    const char *name = strrchr(inner, '/');
    shelf_of(shelf, inner, name - inner);
    mkdirat(unsynced, shelf, 0700);
    sprintf(was, "%s/was-%s", shelf, name + 1);
    sprintf(new, "%s/new-%s", shelf, name + 1);
    if (!exists(was) && !exists(new) && linkat(AT_FDCWD, path, unsynced, was, 0) && errno == ENOENT) touch(new);
}

#define NAMING(a, b, call)        \
    pthread_mutex_lock(&names);   \
    remember_name(a);             \
    remember_name(b);             \
    int result = call;            \
    pthread_mutex_unlock(&names); \
    return result

int rename(const char *from, const char *to) { NAMING(from, to, renameat(AT_FDCWD, from, AT_FDCWD, to)); }
int mkdir(const char *path, mode_t mode) { NAMING(path, path, mkdirat(AT_FDCWD, path, mode)); }
int unlink(const char *path) { NAMING(path, path, unlinkat(AT_FDCWD, path, 0)); }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    if (!(flags & O_CREAT)) return openat(AT_FDCWD, path, flags, mode);
    NAMING(path, path, openat(AT_FDCWD, path, flags, mode));
}

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    struct stat file;
    if (is_ours(fd) && !fstat(fd, &file)) {
        if (ailments->full) return errno = ENOSPC, -1;
        char name[40];
        sprintf(name, "data-%lu", file.st_ino);
        int64_t *entry = calloc(1, 24 + size);
        entry[0] = at, entry[1] = size, entry[2] = file.st_size;
        int journal = openat(unsynced, name, O_CREAT | O_WRONLY | O_APPEND, 0600);
        if (syscall(SYS_pread64, fd, entry + 3, size, at) < 0 || write(journal, entry, 24 + size) < 0) abort();
        close(journal);
        free(entry);
    }
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}

ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    while (ailments->hangs && is_ours(fd)) usleep(10000);
    return syscall(SYS_pread64, fd, bytes, size, at);
}

int fsync(int fd) {
    struct stat file;
    char path[PATH_MAX];
    const char *inner = opened(fd, path);
    if (!inner || fstat(fd, &file)) return syscall(SYS_fsync, fd);
    usleep(1000 + ailments->sync_ms * 1000);
    while (ailments->hangs) usleep(10000);
    if (ailments->fails) return errno = EIO, -1;
    if (S_ISDIR(file.st_mode)) {
        pthread_mutex_lock(&names);
        forget_names(inner);
        pthread_mutex_unlock(&names);
    } else if (!getenv("PROMISES_NO_FSYNC")) {
        char name[40];
        sprintf(name, "data-%lu", file.st_ino);
        unlinkat(unsynced, name, 0);
    }
    return 0;
}

int fdatasync(int fd) { return fsync(fd); }

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && ailments) time->tv_sec += ailments->clock_s;
    return result;
}
