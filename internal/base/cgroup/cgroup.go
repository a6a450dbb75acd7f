// Package cgroup reads the limits that Linux's control groups put on this process, as a container or a systemd
// unit sets them. It follows /proc/self/cgroup through both versions of the hierarchy, and up through every ancestor
// that is mounted, since the limit of any of them applies. Where there are no control groups, there are no limits.
package cgroup

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

// Groups are the directories of a process's control groups and their ancestors.
type Groups struct {
	root        fs.FS
	cpu, memory []string
	accounts    []string // version 1 may count CPU time in a hierarchy of its own
}

// Own returns the groups that this process is in now.
func Own() Groups { return find(os.DirFS("/")) }

func find(root fs.FS) Groups {
	g := Groups{root: root}
	g.cpu, g.memory, g.accounts = g.directories("cpu"), g.directories("memory"), g.directories("cpuacct")
	return g
}

func (g Groups) read(elements ...string) string {
	text, _ := fs.ReadFile(g.root, path.Join(elements...)) // a file that is missing sets no limit
	return string(text)
}

// number returns 0 unless the file begins with one. So "max" gives 0.
func (g Groups) number(dir, name string) (n int64) {
	_, _ = fmt.Sscan(g.read(dir, name), &n)
	return n
}

// directories lists the process's own group first. A controller that has no hierarchy of version 1 is in that of version 2.
func (g Groups) directories(controller string) (dirs []string) {
	lists := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	var first, second string
	for line := range strings.Lines(g.read("proc/self/cgroup")) {
		if fields := strings.SplitN(strings.TrimSpace(line), ":", 3); len(fields) == 3 && lists(fields[1]) {
			first = fields[2]
		} else if len(fields) == 3 && fields[1] == "" {
			second = fields[2]
		}
	}
	for line := range strings.Lines(g.read("proc/self/mountinfo")) {
		before, after, _ := strings.Cut(line, " - ")
		mount, system := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(system) < 3 || !(first != "" && system[0] == "cgroup" && lists(system[2]) || first == "" && system[0] == "cgroup2") {
			continue
		}
		// A container mounts only its own part of the hierarchy.
		below, isBelow := strings.CutPrefix(cmp.Or(first, second)+"/", strings.TrimSuffix(mount[3], "/")+"/")
		if !isBelow || strings.HasPrefix(below, "../") {
			continue
		}
		for below = path.Join(".", below); ; below = path.Dir(below) {
			dirs = append(dirs, path.Join(".", mount[4], below))
			if below == "." {
				return dirs
			}
		}
	}
	return nil
}

// MemoryLimit returns how many bytes the process's groups may use before the kernel throttles or kills them, or 0.
func (g Groups) MemoryLimit() (least int64) {
	for _, dir := range g.memory {
		for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			if limit := g.number(dir, name); limit > 0 && (least == 0 || limit < least) {
				least = limit
			}
		}
	}
	return least
}

// CPUQuota returns the smallest quota in cores, or 0, and the CPU time that all who share it have had so far.
// That time is 0 if it is not counted.
func (g Groups) CPUQuota() (cores float64, used time.Duration) {
	level := 0
	for i, dir := range g.cpu {
		var quota, period int64
		if _, err := fmt.Sscan(g.read(dir, "cpu.max"), &quota, &period); err != nil {
			quota, period = g.number(dir, "cpu.cfs_quota_us"), g.number(dir, "cpu.cfs_period_us")
		}
		// Of equal quotas the outer one has more users.
		if own := float64(quota) / float64(period); quota > 0 && period > 0 && (cores == 0 || own <= cores) {
			cores, level = own, i
		}
	}
	if cores == 0 {
		return 0, 0
	}
	var microseconds int64
	if _, err := fmt.Sscanf(g.read(g.cpu[level], "cpu.stat"), "usage_usec %d", &microseconds); err == nil {
		return cores, time.Duration(microseconds) * time.Microsecond
	}
	if len(g.accounts) == len(g.cpu) {
		used = time.Duration(g.number(g.accounts[level], "cpuacct.usage"))
	}
	return cores, used
}
