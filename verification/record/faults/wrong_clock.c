/* Preloaded into a lab. Adds to a process's wall clock the seconds in LOG.clock, where LOG is the
   file that takes the process's stderr. Its other clocks stay right. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static volatile long error_s, checked_tick;

static long read_error(void) {
    char path[4200] = {0}, text[32] = {0};
    if (readlink("/proc/self/fd/2", path, 4096) < 0 || !strstr(path, "/lab/logs/")) return 0;
    strcat(path, ".clock");
    int fd = open(path, O_RDONLY | O_CLOEXEC);
    if (fd < 0) return 0;
    read(fd, text, 31);
    close(fd);
    return atol(text);
}

/* Reads the error at most 20 times a second. */
int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int failure = true_clock(clock, now);
    if (failure || (clock != CLOCK_REALTIME && clock != CLOCK_REALTIME_COARSE)) return failure;
    long tick = now->tv_sec * 20 + now->tv_nsec / 50000000;
    if (tick != checked_tick) {
        int former_errno = errno;
        checked_tick = tick;
        error_s = read_error();
        errno = former_errno;
    }
    now->tv_sec += error_s;
    return 0;
}

time_t time(time_t *result) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    if (result) *result = now.tv_sec;
    return now.tv_sec;
}
