package cgroup

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestLimitsAreFoundInEveryLayout(t *testing.T) {
	const unified = "30 24 0:26 / /sys/fs/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
	for name, c := range map[string]struct {
		files  map[string]string
		memory int64
		cores  float64
		used   time.Duration
	}{
		"none": {},
		"a container with its own namespace": {map[string]string{
			"proc/self/cgroup": "0::/\n", "proc/self/mountinfo": unified,
			"sys/fs/cgroup/memory.max": "1000\n", "sys/fs/cgroup/cpu.max": "150000 100000\n", "sys/fs/cgroup/cpu.stat": "usage_usec 7\nuser_usec 5\n",
		}, 1000, 1.5, 7 * time.Microsecond},
		"a unit in a slice that has the quota": {map[string]string{
			"proc/self/cgroup": "0::/db.slice/a.service\n", "proc/self/mountinfo": unified,
			"sys/fs/cgroup/db.slice/a.service/memory.max": "max\n", "sys/fs/cgroup/db.slice/a.service/memory.high": "600\n",
			"sys/fs/cgroup/db.slice/a.service/cpu.max": "max 100000\n", "sys/fs/cgroup/db.slice/a.service/cpu.stat": "usage_usec 1\n",
			"sys/fs/cgroup/db.slice/memory.max": "900\n", "sys/fs/cgroup/db.slice/cpu.max": "200000 100000\n",
			"sys/fs/cgroup/db.slice/cpu.stat": "usage_usec 9\n",
		}, 600, 2, 9 * time.Microsecond},
		"a container that sees the paths of version 1": {map[string]string{
			"proc/self/cgroup": "5:cpuset:/docker/ab\n4:memory:/docker/ab\n2:cpu,cpuacct:/docker/ab\n0::/\n",
			"proc/self/mountinfo": "1 0 0:1 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw\n" +
				"2 0 0:2 /docker/ab /sys/fs/cgroup/cpuset ro - cgroup cgroup rw,cpuset\n" +
				"3 0 0:3 /docker/a /other ro - cgroup cgroup rw,cpu,cpuacct\n" +
				"4 0 0:3 /docker/ab /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n" +
				"5 0 0:4 /docker/ab /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "500\n", "sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us": "50000\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us": "100000\n", "sys/fs/cgroup/cpu,cpuacct/cpu.stat": "nr_periods 3\n",
			"sys/fs/cgroup/cpu,cpuacct/cpuacct.usage": "42\n",
		}, 500, 0.5, 42},
		"version 1 with no quota": {map[string]string{
			"proc/self/cgroup": "1:cpu:/\n", "proc/self/mountinfo": "1 0 0:1 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, 0, 0, 0},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		g := find(root)
		if cores, used := g.CPUQuota(); g.MemoryLimit() != c.memory || cores != c.cores || used != c.used {
			t.Errorf("%s: %d bytes, and %v cores of which %v are used", name, g.MemoryLimit(), cores, used)
		}
	}
}
