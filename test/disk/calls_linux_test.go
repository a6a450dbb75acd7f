package disk

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"ledgerline/internal/tools/testcluster"
)

// This file makes one system call of a test's own node fail. The switches of package fault cannot: they reach
// neither etcd's files nor the identity. The node runs under a seccomp filter that asks the test about each call.

// fileCalls are the calls on files, by number. The path of one that is byName is its second argument.
// Any other has a descriptor as its first.
var fileCalls = map[int32]struct {
	name   string
	byName bool
}{
	unix.SYS_OPENAT: {"open", true}, unix.SYS_NEWFSTATAT: {"stat", true}, unix.SYS_RENAMEAT: {"rename", true},
	unix.SYS_UNLINKAT: {"unlink", true}, unix.SYS_MKDIRAT: {"mkdir", true}, unix.SYS_LINKAT: {"link", true},
	unix.SYS_READ: {name: "read"}, unix.SYS_PREAD64: {name: "pread"}, unix.SYS_GETDENTS64: {name: "list"},
	unix.SYS_FSTAT: {name: "fstat"}, unix.SYS_LSEEK: {name: "seek"}, unix.SYS_FLOCK: {name: "flock"},
	unix.SYS_WRITE: {name: "write"}, unix.SYS_PWRITE64: {name: "pwrite"}, unix.SYS_FTRUNCATE: {name: "truncate"},
	unix.SYS_FALLOCATE: {name: "allocate"}, unix.SYS_FSYNC: {name: "fsync"}, unix.SYS_FDATASYNC: {name: "fdatasync"},
}

// A call is the nth of its name on one kind of file, in one start of a node.
type call struct {
	name string
	file string // in the node's directory, with N for each number
	nth  int
}

func (c call) String() string {
	return fmt.Sprint(c.name, " ", c.nth, " of ", strings.ReplaceAll(c.file, "/", ":"))
}

var fileNumber = regexp.MustCompile(`[0-9a-f]{6,}`)

// filteredCommand, as the first argument, has the test binary install the filter and become the node.
const filteredCommand = "filter-calls"

func init() {
	if len(os.Args) > 3 && os.Args[1] == filteredCommand {
		panic(execFiltered(os.Args[2], os.Args[3:]))
	}
}

// execFiltered hands the filter's descriptor to the test at a socket, and runs a command.
func execFiltered(socket string, argv []string) error {
	test, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: socket})
	if err != nil {
		return err
	}
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // the call's number
	for number := range fileCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ, K: uint32(number), Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW})
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return errno
	}
	if _, _, err := test.WriteMsgUnix([]byte{0}, unix.UnixRights(int(fd)), nil); err != nil {
		return err
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}

// startFailing starts a node in which one call fails. The result kills the node, and returns the calls that it has made.
func startFailing(t *testing.T, n *testcluster.Node, failing call, errno syscall.Errno) (end func() []call) {
	t.Helper()
	listener, err := net.ListenUnix("unix", &net.UnixAddr{}) // the kernel picks a name
	must(t, err)
	defer listener.Close()
	self, err := os.Executable()
	must(t, err)
	plain := n.Argv
	n.Argv = append([]string{self, filteredCommand, listener.Addr().String()}, plain...)
	n.Start()
	n.Argv = plain

	conn, err := listener.AcceptUnix()
	must(t, err)
	defer conn.Close()
	rights := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err = conn.ReadMsgUnix(make([]byte, 1), rights)
	must(t, err)
	messages, err := unix.ParseSocketControlMessage(rights)
	must(t, err)
	fds, err := unix.ParseUnixRights(&messages[0])
	must(t, err)
	made := make(chan []call, 1)
	go func() { made <- answerCalls(fds[0], n.Dir, failing, errno) }()
	return func() []call {
		n.Kill()
		return <-made
	}
}

// A question and an answer are the kernel's seccomp_notif and seccomp_notif_resp.
type question struct {
	id        uint64
	thread, _ uint32
	number, _ int32
	_         uint64
	arguments [6]uint64
}

type answer struct {
	id, _ uint64
	error int32
	flags uint32
}

// answerCalls serves a filter until its processes have ended, and returns their calls on the files in dir.
func answerCalls(fd int, dir string, failing call, errno syscall.Errno) (made []call) {
	defer unix.Close(fd)
	ioctl := func(request uintptr, argument unsafe.Pointer) bool {
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument))
		return errno == 0 // a signal may withdraw a question
	}
	for counts := map[call]int{}; ; {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		if _, err := unix.Poll(polled, -1); err == nil && polled[0].Revents&unix.POLLHUP != 0 {
			return made
		}
		var q question
		if polled[0].Revents&unix.POLLIN == 0 || !ioctl(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&q)) {
			continue
		}
		file, inDir := strings.CutPrefix(q.path()+"/", dir+"/")
		kind := call{name: fileCalls[q.number].name, file: fileNumber.ReplaceAllString(strings.TrimSuffix(file, "/"), "N")}
		c, a := call{kind.name, kind.file, counts[kind] + 1}, answer{id: q.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		if inDir && c == failing {
			a.error, a.flags = -int32(errno), 0
		}
		if ioctl(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&a)) && inDir {
			counts[kind], made = c.nth, append(made, c)
		}
	}
}

// path returns the file that a call is about, or "" if its process has gone.
func (q question) path() string {
	if !fileCalls[q.number].byName {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", q.thread, q.arguments[0]))
		return path
	}
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", q.thread))
	if err != nil {
		return ""
	}
	defer memory.Close()
	path := make([]byte, unix.PathMax)
	_, _ = memory.ReadAt(path, int64(q.arguments[1])) // it may end sooner, with its mapping
	path, _, _ = bytes.Cut(path, []byte{0})
	return string(path)
}
