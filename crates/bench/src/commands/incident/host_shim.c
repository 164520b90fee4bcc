// A library for LD_PRELOAD that makes one process behave as if it had a host of its own.
//
//   HOST_LOADAVG_PATH=FILE        The process reads FILE instead of /proc/loadavg.
//   CPU_SLOWDOWN=F                It spins for (1 - 1/F) of each 4 ms of its CPU time, like a slower core.
//   DISK_OPERATIONS_PER_SECOND=N  Reads that miss the page cache queue for a disk with N operations a second.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PERIOD_NANOS = 4000000, PREEMPTION_NANOS = 50000, BLOCKS_PER_OPERATION = 256 * 1024 / 512 };
static const long NANOS_PER_SECOND = 1000000000;

static long spin_nanos, operation_nanos;
static atomic_long disk_idle_time;
static __thread long charged_block_count;

static int (*read_clock)(clockid_t, struct timespec *);

static long read_nanos(void) {
    struct timespec now;
    read_clock(CLOCK_MONOTONIC, &now);
    return now.tv_sec * NANOS_PER_SECOND + now.tv_nsec;
}

// A gap of PREEMPTION_NANOS in the wall clock does not count as CPU time.
static void spin_on_signal(int number) {
    for (long done = 0, last = read_nanos(), now; done < spin_nanos; last = now)
        if ((now = read_nanos()) - last < PREEMPTION_NANOS) done += now - last;
}

__attribute__((constructor)) static void read_settings(void) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    const char *rate = getenv("DISK_OPERATIONS_PER_SECOND"), *factor = getenv("CPU_SLOWDOWN");
    if (rate) operation_nanos = NANOS_PER_SECOND / atof(rate);
    if (!factor || atof(factor) <= 1) return;
    spin_nanos = PERIOD_NANOS * (1 - 1 / atof(factor));
    sigaction(SIGPROF, &(struct sigaction){.sa_handler = spin_on_signal, .sa_flags = SA_RESTART}, NULL);
    timer_t timer;
    timer_create(CLOCK_PROCESS_CPUTIME_ID, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGPROF}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{0, PERIOD_NANOS}, {0, PERIOD_NANOS}}, NULL);
}

// Sleeps until the disk would have delivered the blocks that this thread has fetched since its last call, by any
// system call or page fault. Returns `result`.
static ssize_t wait_for_disk(ssize_t result) {
    struct rusage usage;
    if (!operation_nanos || result < 0 || getrusage(RUSAGE_THREAD, &usage) || usage.ru_inblock == charged_block_count)
        return result;
    long operation_count = (usage.ru_inblock - charged_block_count + BLOCKS_PER_OPERATION - 1) / BLOCKS_PER_OPERATION;
    charged_block_count = usage.ru_inblock;
    long now = read_nanos(), idle_time = disk_idle_time, end;
    do end = (idle_time > now ? idle_time : now) + operation_count * operation_nanos;
    while (!atomic_compare_exchange_weak(&disk_idle_time, &idle_time, end));
    struct timespec deadline = {end / NANOS_PER_SECOND, end % NANOS_PER_SECOND};
    // The parent of vfork(2) is in the state D, as after a real read. The agent's scheduler tells that from a sleep.
    pid_t child = vfork();
    if (child <= 0) while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == EINTR) {}
    if (child == 0) _exit(0);
    if (child > 0) waitpid(child, NULL, 0);
    return result;
}

// The agent also reads by raw system calls and through mappings, and looks at the clock after each piece of work.
int clock_gettime(clockid_t clock, struct timespec *time) {
    wait_for_disk(0);
    return read_clock ? read_clock(clock, time) : syscall(SYS_clock_gettime, clock, time);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return wait_for_disk(syscall(SYS_pread64, descriptor, buffer, length, offset));
}

ssize_t read(int descriptor, void *buffer, size_t length) {
    return wait_for_disk(syscall(SYS_read, descriptor, buffer, length));
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    const char *replacement = strcmp(path, "/proc/loadavg") ? NULL : getenv("HOST_LOADAVG_PATH");
    return syscall(SYS_openat, AT_FDCWD, replacement ? replacement : path, flags, mode);
}
