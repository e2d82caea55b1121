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

// The mark makes this one step, wherever a kill strikes.
static void forget_names(void) {
    touch("synced");
    DIR *list = fdopendir(openat(unsynced, ".", O_RDONLY));
    for (struct dirent *entry; (entry = readdir(list));)
        if (!strncmp(entry->d_name, "was-", 4) || !strncmp(entry->d_name, "new-", 4)) unlinkat(unsynced, entry->d_name, 0);
    closedir(list);
    unlinkat(unsynced, "synced", 0);
}

__attribute__((constructor)) static void begin(void) {
    char path[PATH_MAX];
    folder = getenv("PROMISES_FOLDER");
    snprintf(path, sizeof path, "%s.unsynced", folder);
    unsynced = openat(AT_FDCWD, path, O_RDONLY);
    snprintf(path, sizeof path, "%s.ailments", folder);
    ailments = mmap(0, sizeof *ailments, PROT_READ, MAP_SHARED, openat(AT_FDCWD, path, O_RDONLY), 0);
    if (exists("synced")) forget_names();
}

// What follows the folder in this path, or null.
static const char *within(const char *path) {
    size_t n = strlen(folder);
    return !strncmp(path, folder, n) && (path[n] == '/' || !path[n]) ? path + n : 0;
}

static int is_ours(int fd) {
    char link[40], path[PATH_MAX] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && within(path);
}

static void remember_name(const char *path) {
    char was[PATH_MAX], new[PATH_MAX];
    const char *name = within(path);
    if (!name || !*name) return;
    sprintf(was, "was-%s", name + 1);
    sprintf(new, "new-%s", name + 1);
    if (!exists(was) && !exists(new) && linkat(AT_FDCWD, path, unsynced, was, 0)) touch(new);
}

#define NAMING(a, b, call)        \
    pthread_mutex_lock(&names);   \
    remember_name(a);             \
    remember_name(b);             \
    int result = call;            \
    pthread_mutex_unlock(&names); \
    return result

int rename(const char *from, const char *to) { NAMING(from, to, renameat(AT_FDCWD, from, AT_FDCWD, to)); }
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
    if (!is_ours(fd) || fstat(fd, &file)) return syscall(SYS_fsync, fd);
    usleep(1000 + ailments->sync_ms * 1000);
    while (ailments->hangs) usleep(10000);
    if (ailments->fails) return errno = EIO, -1;
    if (S_ISDIR(file.st_mode)) {
        pthread_mutex_lock(&names);
        forget_names();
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
