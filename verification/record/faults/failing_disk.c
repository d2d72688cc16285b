/* Preloaded into a lab. Fails or hangs a process's calls on its machine's data, as the number in
   LOG.disk says, where LOG is the file that takes the process's stderr. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

/* As `Disk` in disks.py. Up to ALL_FAILS, each way to fail includes those before it. */
enum { WELL, SYNCS_FAIL, WRITES_FAIL, ALL_FAILS, SYNCS_HANG, ALL_HANGS, FULL };
enum { BLOCK = 4096 };
static volatile long mode, checked_tick;

static long read_mode(void) {
    char path[4200] = {0}, text[32] = {0};
    if (readlink("/proc/self/fd/2", path, 4096) < 0 || !strstr(path, "/lab/logs/")) return WELL;
    strcat(path, ".disk");
    int fd = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return WELL;
    syscall(SYS_read, fd, text, 31);
    syscall(SYS_close, fd);
    return atol(text);
}

/* Reads the mode at most 20 times a second. */
static void refresh(void) {
    struct timespec now;
    int former_errno = errno;
    clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
    long tick = now.tv_sec * 20 + now.tv_nsec / 50000000;
    if (tick != checked_tick) {
        checked_tick = tick;
        mode = read_mode();
    }
    errno = former_errno;
}

static int is_data(const char *path) {
    const char *machine = strstr(path, "/machines/");
    return machine && strstr(machine, "/data");
}

static int read_path(int fd, char path[4200]) {
    char link[64];
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, 4096) > 0;
}

/* On a full disk a file keeps the blocks that it has, and gets no more. An offset of -1 is the
   file's own. Cuts a write short, or says that none of it fits. */
static int lacks_room(int fd, size_t *count, off64_t at) {
    char path[4200] = {0};
    struct stat file;
    if (mode != FULL || !*count || !read_path(fd, path) || !is_data(path)) return 0;
    if (fstat(fd, &file)) return 0;
    if (at < 0) at = fcntl(fd, F_GETFL) & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    off64_t room = (file.st_size + BLOCK - 1) / BLOCK * BLOCK - at;
    if (room <= 0) errno = ENOSPC;
    else if ((size_t)room < *count) *count = room;
    return room <= 0;
}

static int path_fails(const char *path, int level) {
    if (!is_data(path)) return 0;
    refresh();
    while (mode == ALL_HANGS || (mode == SYNCS_HANG && level == SYNCS_FAIL)) {
        usleep(20000);
        refresh();
    }
    if (mode < level || mode > ALL_FAILS) return 0;
    errno = EIO;
    return 1;
}

static int fails(int fd, int level) {
    char path[4200] = {0};
    refresh();
    return mode != WELL && read_path(fd, path) && path_fails(path, level);
}

int fsync(int fd) { return fails(fd, SYNCS_FAIL) ? -1 : syscall(SYS_fsync, fd); }

int fdatasync(int fd) { return fails(fd, SYNCS_FAIL) ? -1 : syscall(SYS_fdatasync, fd); }

ssize_t write(int fd, const void *bytes, size_t count) {
    if (fails(fd, WRITES_FAIL) || lacks_room(fd, &count, -1)) return -1;
    return syscall(SYS_write, fd, bytes, count);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (fails(fd, WRITES_FAIL) || lacks_room(fd, &count, at)) return -1;
    ssize_t written = syscall(SYS_pwrite64, fd, bytes, count, at);
    return mode != WELL && (fcntl(fd, F_GETFL) & O_DSYNC) && fails(fd, SYNCS_FAIL) ? -1 : written;
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    return pwrite64(fd, bytes, count, at);
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int permissions = va_arg(rest, int);
    va_end(rest);
    if (path_fails(path, flags & O_CREAT ? WRITES_FAIL : ALL_FAILS)) return -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, permissions);
}
