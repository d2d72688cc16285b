/* Preloaded into a lab. Delays each sync of a machine's data by the number in its file `sync-ms`. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void dawdle(int fd) {
    char link[64], path[4200] = {0}, *data;
    int ms;
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 4096) < 0) return;
    if (!(data = strstr(path, "/machines/")) || !(data = strstr(data, "/data"))) return;
    strcpy(data, "/sync-ms");
    FILE *setting = fopen(path, "r");
    if (!setting) return;
    if (fscanf(setting, "%d", &ms) == 1) usleep(ms * 1000);
    fclose(setting);
}

int fsync(int fd) {
    dawdle(fd);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    dawdle(fd);
    return syscall(SYS_fdatasync, fd);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
    if (fcntl(fd, F_GETFL) & O_DSYNC) dawdle(fd);
    return syscall(SYS_pwrite64, fd, bytes, count, at);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
    return pwrite64(fd, bytes, count, at);
}
