package main

// An edit changes one file of the standard library. It replaces every occurrence of old, of which
// there must be one, and then appends to the file.
type edit struct{ file, old, new, appended string }

// after returns an edit that inserts a line after some text.
func after(file, text, line string) edit { return edit{file: file, old: text, new: text + "\n" + line} }

func (e edit) appending(text string) edit {
	e.appended = text
	return e
}

var edits = []edit{
	// Goroutines belong to processes, and scheduler.go.txt decides which one runs.
	after("runtime/runtime2.go", "\tbubble  *synctestBubble", "simProcess *SimProcess"),
	after("runtime/proc.go", "\tmain_init_done = make(chan bool)", "simBegin()"),
	after("runtime/proc.go", "\t\tnewg.bubble = callergp.bubble", "if newg.bubble != nil { newg.simProcess = callergp.simProcess }"),
	after("runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {", "if gp.simProcess != nil && gp != sim.turn.ptr() { simEnqueue(gp); return }"),
	{file: "runtime/proc.go", old: "\tif bubble != nil {\n\t\tbubble.decActive()\n\t}\n\n\tschedule()", new: "if bubble != nil { bubble.decActive() }\nsimParked(gp)\nschedule()"},
	after("runtime/proc.go", "func gdestroy(gp *g) {", "if gp == sim.turn.ptr() { sim.turn = 0 }\ngp.simProcess = nil"),
	{file: "runtime/proc.go", old: "\t// Poll network.\n", new: "if gp := simNext(); gp != nil { return gp, false, false }\n"},
	{file: "runtime/proc.go", old: "func Gosched() {", new: "func _() {"},
	after("runtime/coro.go", "\tsetMNoWB(&gnext.m, mp)", "if gnext.simProcess != nil { sim.turn.set(gnext) }"),
	after("runtime/time.go", "type timer struct {", "simProcess *SimProcess"),
	after("runtime/time.go", "\tt.timer.init(nil, nil)", "t.simProcess = getg().simProcess"),
	{file: "runtime/time.go", old: "\t\tgp.bubble = bubble\n", new: "gp.bubble, gp.simProcess = bubble, t.simProcess\n"},
	after("runtime/traceback.go", `	print("goroutine ", gp.goid)`, `if p := gp.simProcess; p != nil { print(" of ", p.Name) }`),

	// All that is random comes from the seed.
	{file: "runtime/rand.go", old: "\tglobalRand.state.Init(*seed)", new: "clear(seed[:])\nglobalRand.state.Init(*seed)"},
	{file: "runtime/rand.go", old: "mp.cheaprand = rand()", new: "mp.cheaprand = seed[0]"},
	after("runtime/rand.go", "func rand() uint64 {", "if getg().bubble != nil { return simRand() }"),
	{file: "runtime/select.go", old: "cheaprandn(", new: "randn("},
	{file: "runtime/time.go", old: "t.rand = cheaprand()", new: "t.rand = uint32(simRand())"},

	// Nothing that a program can see depends on real time, or on when garbage is collected.
	after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if getg().bubble != nil { return sim.bubble.now }"),
	{file: "runtime/time.go", old: "if gp.preemptStop {", new: "if gp.preemptStop && gp.bubble == nil {"},
	// A select would arm its timers in the order of their channels' addresses.
	after("runtime/chan.go", "\tbubble   *synctestBubble", "simNumber uintptr"),
	after("runtime/chan.go", "\t\tc.bubble = b", "sim.channels++\nc.simNumber = sim.channels"),
	after("runtime/select.go", "func (c *hchan) sortkey() uintptr {", "if c.bubble != nil { return c.simNumber }"),
	{file: "sync/pool.go", old: "runtime_registerPoolCleanup(poolCleanup)", new: "runtime_registerPoolCleanup(func() {})"},
	// The order of a map would depend on the addresses in its keys, so such keys all hash alike.
	// They then share one table, which must not need to be split.
	{file: "internal/runtime/maps/map.go", old: "typ.Hasher(", new: "simHasher(typ)(", appended: `
func simHasher(typ *abi.MapType) func(unsafe.Pointer, uintptr) uintptr {
	if holdsAddress(typ.Key) {
		return func(unsafe.Pointer, uintptr) uintptr { return 0 }
	}
	return typ.Hasher
}

func holdsAddress(t *abi.Type) bool {
	if t.Kind() == abi.Struct && t.Pointers() {
		for _, field := range t.StructType().Fields {
			if holdsAddress(field.Typ) {
				return true
			}
		}
	}
	return t.Kind() == abi.Pointer || t.Kind() == abi.Chan || t.Kind() == abi.Interface || t.Kind() == abi.UnsafePointer
}`},
	{file: "internal/runtime/maps/runtime.go", old: "typ.Hasher(", new: "simHasher(typ)("},
	{file: "internal/runtime/maps/runtime_fast64.go", old: "typ.Hasher(", new: "simHasher(typ)("},
	{file: "internal/runtime/maps/table.go", old: "typ.Hasher(", new: "simHasher(typ)("},
	{file: "internal/runtime/maps/table.go", old: "maxTableCapacity = 1024", new: "maxTableCapacity = 8192"},
	after("internal/runtime/maps/table.go", "func (t *table) split(typ *abi.MapType, m *Map) {", `if holdsAddress(typ.Key) { fatal("a simulation cannot hold over 7,168 addresses in the keys of one map") }`),

	// Thousands of goroutines take short turns all over a large heap, which is faster on huge pages.
	after("runtime/mem_linux.go", "\t// Disable huge pages if the GODEBUG for it is set.", "sysHugePageOS(v, n)"),

	// A seed that exceeds run.sh's limit on processor time ends with its stacks.
	{file: "runtime/sigtab_linux_generic.go", old: `{_SigNotify, "SIGXCPU`, new: `{_SigNotify + _SigThrow, "SIGXCPU`},

	// etcd resets a ticker to the time that some work took, which only here can be none.
	after("time/tick.go", "func (t *Ticker) Reset(d Duration) {", "if d == 0 { d = 1 }"),

	// A goroutine may lose its turn between two critical sections.
	after("sync/mutex.go", "func (m *Mutex) Lock() {", "runtime.SimPreempt()"),
	after("sync/mutex.go", "import (", `"runtime"`),

	// The simulator is the network, also for the libraries that dial by themselves.
	after("net/dial.go", "func (d *Dialer) DialContext(ctx context.Context, network, address string) (Conn, error) {", "if SimDial != nil { ctx, cancel := d.dialCtx(ctx); defer cancel(); return SimDial(ctx, address) }").
		appending("var SimDial func(context.Context, string) (Conn, error)"),

	// The simulator sees what is written to files, and when they are synced.
	after("os/file_unix.go", "\tf.pfd.SysFile = s", "if SimFiles != nil { SimFiles.Opened(r, name) }").appending(`
var SimFiles interface {
	Opened(descriptor int, name string)
	Closing(descriptor int)
	// Writing is told the offset -1 for a write at the file's position.
	Writing(descriptor int, offset int64, bytes int) error
}`),
	{file: "os/file_unix.go", old: "\tif e := file.pfd.Close()", new: "if SimFiles != nil { SimFiles.Closing(file.pfd.Sysfd) }\nif e := file.pfd.Close()"},
	after("os/file_posix.go", "func (f *File) write(b []byte) (n int, err error) {",
		"if SimFiles != nil { if err := SimFiles.Writing(f.pfd.Sysfd, -1, len(b)); err != nil { return 0, err } }"),
	after("os/file_posix.go", "func (f *File) pwrite(b []byte, off int64) (n int, err error) {",
		"if SimFiles != nil { if err := SimFiles.Writing(f.pfd.Sysfd, off, len(b)); err != nil { return 0, err } }"),
	after("os/zero_copy_linux.go", "func (f *File) readFrom(r io.Reader) (written int64, handled bool, err error) {", "if SimFiles != nil { return 0, false, nil }"),
	after("syscall/syscall_linux.go", "func Syscall(trap, a1, a2, a3 uintptr) (r1, r2 uintptr, err Errno) {", `
	if SimSync != nil && (trap == SYS_FSYNC || trap == SYS_FDATASYNC) {
		SimSync(int(a1))
		return 0, 0, 0
	}
	if SimSync != nil && trap == SYS_STATFS { // Every disk has 64 GB, all free.
		usage := (*Statfs_t)(unsafe.Pointer(a2))
		usage.Bsize, usage.Frsize, usage.Blocks, usage.Bfree, usage.Bavail = 4096, 4096, 1<<24, 1<<24, 1<<24
		return 0, 0, 0
	}`).appending("var SimSync func(descriptor int)"),
	// Space is not reserved, since the files are in memory. Callers know how to do without.
	after("syscall/syscall_linux.go", "func Syscall6(trap, a1, a2, a3, a4, a5, a6 uintptr) (r1, r2 uintptr, err Errno) {",
		"if SimSync != nil && trap == SYS_FALLOCATE { if a2 == 0 { return 0, 0, ENOTSUP }; return 0, 0, 0 }"),
}
