package workload

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"ledgerline/internal/tools/nodehttp"
	"ledgerline/internal/tools/scrape"
	"ledgerline/internal/tools/workload/report"
)

// scrapeTimeout bounds the wait for the metrics of a node that is paused.
const scrapeTimeout = 2 * time.Second

// monitorInterval is how often a monitoring system would read the metrics, which costs the nodes something.
const monitorInterval = 15 * time.Second

const megabyte = 1 << 20

// A sample is what a client's machine, and the nodes that it watches, had spent
// at the edge of a phase. Each client takes its own, so no machine reads them all.
type sample struct {
	at      time.Duration
	seconds map[string]float64 // of CPU so far, under the names of their rates
	levels  map[string]float64
	nodes   []nodeSample
}

type nodeSample struct {
	address string
	at      time.Duration
	metrics map[string]float64 // nil if it gave none
}

// A NodeUse is what a node did in a phase.
type NodeUse struct {
	report.Machine
	CPUSeconds float64
	Counters   map[string]float64 // those that rose, and by how much
}

// startSample takes a sample in the background, and returns a way to wait for it.
func startSample(ctx context.Context, dsn string, addresses []string) func() sample {
	s := sample{at: now(), seconds: map[string]float64{}, levels: map[string]float64{}, nodes: make([]nodeSample, len(addresses))}
	var taking sync.WaitGroup
	taking.Go(s.readHost)
	for i, address := range addresses {
		taking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
			defer cancel()
			metrics, _ := scrape.MetricsOf(ctx, nodehttp.Node{DSN: dsn, Address: address})
			s.nodes[i] = nodeSample{address, now(), metrics}
		})
	}
	return func() sample {
		taking.Wait()
		return s
	}
}

// monitor reads the metrics of the nodes that the client watches, while it sends traffic.
func (c *client) monitor() {
	for pause := rand.N(monitorInterval); sleep(c.ctx, pause) == nil; pause = monitorInterval {
		c.mu.Lock()
		if c.current != nil && !c.current.ended.Load() {
			startSample(c.ctx, c.dsns[0], c.watched)
		}
		c.mu.Unlock()
	}
}

// readHost leaves out what it cannot read: all of it, unless this is Linux.
func (s sample) readHost() {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	s.levels[report.Cores] = float64(runtime.NumCPU())
	if stat, err := proc.Stat(); err == nil {
		cpu := stat.CPUTotal
		s.seconds[report.BusyCores], s.seconds[report.StolenCores] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil && memory.MemAvailableBytes != nil {
		s.levels[report.MachineMB] = float64((*memory.MemTotalBytes - *memory.MemAvailableBytes) / megabyte)
	}
	if self, err := proc.Self(); err == nil {
		if stat, err := self.Stat(); err == nil {
			s.seconds[report.ClientCores], s.levels[report.ClientMB] = stat.CPUTime(), float64(stat.ResidentMemory()/megabyte)
		}
	}
}

// since returns what happened between two samples.
func (s sample) since(earlier sample) (host map[string]float64, nodes []NodeUse) {
	host = make(map[string]float64)
	for name, level := range s.levels {
		host[name] = level
	}
	for name, seconds := range s.seconds {
		host[name] = (seconds - earlier.seconds[name]) / (s.at - earlier.at).Seconds()
	}
	for i, node := range s.nodes[:min(len(s.nodes), len(earlier.nodes))] {
		// A node that has restarted counts from zero again.
		const cpu, workerCPU = "process_cpu_seconds_total", "ledgerline_backfill_worker_cpu_seconds_total"
		if before := earlier.nodes[i]; node.metrics != nil && before.metrics != nil && node.metrics[cpu] >= before.metrics[cpu] {
			nodes = append(nodes, node.since(before, node.metrics[cpu]-before.metrics[cpu]+node.metrics[workerCPU]-before.metrics[workerCPU]))
		}
	}
	return host, nodes
}

func (n nodeSample) since(earlier nodeSample, cpuSeconds float64) NodeUse {
	use := NodeUse{Machine: report.Machine{Address: n.address}, CPUSeconds: cpuSeconds, Counters: make(map[string]float64)}
	for full, value := range n.metrics {
		name, ours := strings.CutPrefix(full, "ledgerline_")
		role, isRole := strings.CutPrefix(name, `role{role="`)
		switch rise := value - earlier.metrics[full]; {
		case isRole && value > 0:
			use.Holds = append(use.Holds, strings.TrimSuffix(role, `"}`))
		case ours && rise > 0 && (strings.Contains(name, "_total") || isCountedHistogram(name)):
			use.Counters[name] = rise
		}
	}
	slices.Sort(use.Holds)
	seconds, spent := (n.at - earlier.at).Seconds(), usageOf(use.Counters, cpuSeconds)
	use.Measures = map[string]float64{
		report.ServerCores:     cpuSeconds / seconds,
		report.MessagesPerSec:  spent.Messages / seconds,
		report.MegabytesPerSec: spent.Bytes / megabyte / seconds,
		report.ServerMB:        n.metrics["process_resident_memory_bytes"] / megabyte,
		report.TemporaryMB:     n.metrics["ledgerline_temporary_bytes"] / megabyte,
	}
	return use
}

func isCountedHistogram(name string) bool {
	return name == "raftlog_sync_seconds" || strings.HasPrefix(name, "sql_statement_seconds") || strings.HasPrefix(name, "stage_seconds")
}

func usageOf(counters map[string]float64, cpuSeconds float64) *report.Usage {
	return &report.Usage{
		CPUSeconds: cpuSeconds,
		Bytes:      counters["transport_sent_bytes_total"],
		Messages:   counters["transport_sent_messages_total"] + counters["transport_sent_replies_total"],
		Statements: counters["sql_statement_seconds"],
		Commits:    counters["txn_commits_total"],
		Fsyncs:     counters["raftlog_sync_seconds"],
	}
}
