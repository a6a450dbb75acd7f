package crash

/*
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

extern char **environ;

static int report = -1, dumps_core, parent_death_signal;
static char *program, **arguments;
static struct timespec earliest_restart;

// failed_in_etcd looks at the first stack of the report, which is that of the goroutine that failed.
static int failed_in_etcd(void) {
	static char text[64 << 10];
	if (pread(report, text, sizeof text - 1, 0) <= 0) {
		return 0;
	}
	char *stack = strstr(text, "\ngoroutine ");
	if (stack == NULL || strncmp(text, "SIGQUIT", 7) == 0 || strncmp(text, "SIGABRT", 7) == 0) {
		return 0;
	}
	char *end = strstr(stack, "\n\n");
	if (end != NULL) {
		*end = 0;
	}
	return strstr(stack, "\ngo.etcd.io/bbolt") != NULL || strstr(stack, "\ngo.etcd.io/etcd/server/") != NULL;
}

// If on_abort returns, the runtime raises the signal again, with its default action.
static void on_abort(int number) {
	static const char message[] = "starting again after a crash in the embedded etcd\n";
	if (report < 0) {
		return;
	}
	if (failed_in_etcd()) {
		sigset_t none;
		sigemptyset(&none);
		ssize_t ignored = write(STDERR_FILENO, message, sizeof message - 1);
		(void)ignored;
		signal(SIGTERM, SIG_DFL); // the runtime can no longer act on these
		signal(SIGINT, SIG_DFL);
		clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &earliest_restart, NULL);
		prctl(PR_SET_PDEATHSIG, parent_death_signal); // only the first thread has it, and exec keeps only this one
		sigprocmask(SIG_SETMASK, &none, NULL);
		execve(program, arguments, environ);
	}
	if (!dumps_core) {
		_exit(2);
	}
}

// The runtime passes its last signal on only to a handler that was there before it started.
__attribute__((constructor)) static void install(void) {
	struct sigaction action = {.sa_handler = on_abort, .sa_flags = SA_ONSTACK};
	sigaction(SIGABRT, &action, NULL);
	prctl(PR_GET_PDEATHSIG, &parent_death_signal);
	clock_gettime(CLOCK_MONOTONIC, &earliest_restart);
	earliest_restart.tv_sec++; // as with any restart of a node
}

static void arm(int file, char *path, char **argv, int core) {
	program = path, arguments = argv, dumps_core = core, report = file;
}

static char **new_vector(int length) { return calloc(length + 1, sizeof(char *)); }
*/
import "C"

import (
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// report is kept, so that its finalizer does not close it.
var report *os.File

// RestartAfterEtcd has a crash inside etcd replace this process by a new one, with the same ID and arguments.
func RestartAfterEtcd() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	file, err := unix.MemfdCreate("crash", unix.MFD_CLOEXEC) // the disk may be full
	if err != nil {
		return err
	}
	report = os.NewFile(uintptr(file), "crash")
	if err := debug.SetCrashOutput(report, debug.CrashOptions{}); err != nil {
		return err
	}
	vector := C.new_vector(C.int(len(os.Args)))
	for i, argument := range os.Args {
		unsafe.Slice(vector, len(os.Args))[i] = C.CString(argument)
	}
	var core C.int
	if os.Getenv("GOTRACEBACK") == "crash" {
		core = 1
	}
	C.arm(C.int(file), C.CString(program), vector, core)
	debug.SetTraceback("crash")
	return nil
}
