package node

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/kv/placement"
	"ledgerline/internal/sql/settings"
)

const (
	// DefaultListen keeps clear of a PostgreSQL on the same machine.
	DefaultListen = "127.0.0.1:5433"

	// DefaultMaxShardBytes keeps the move of one replica to a few minutes, at DefaultMoveRate.
	DefaultMaxShardBytes = 8 << 30
	// minLeasePeriod leaves time to renew a lease across one of etcd's elections.
	minLeasePeriod = time.Second

	// defaultDeadAfter outlasts a machine's restart.
	defaultDeadAfter = 5 * time.Minute
	// DefaultMoveRate is a quarter of a gigabit link. Below minMoveRate, the two
	// ends of a snapshot would take each other for dead.
	DefaultMoveRate, minMoveRate = 32 << 20, 1 << 20
)

// Config is what an operator says about a node. Only Dir is required.
type Config struct {
	Dir string
	// Listen is the node's one port: SQL, HTTP, its peers and etcd all share it.
	Listen string
	// Advertise is the address at which other nodes reach it, and by which they
	// know it. The default is Listen, with the host's name if that has no host.
	Advertise string
	// Join lists the founders, in the same order on each of them. For any other
	// node it lists some nodes of the cluster.
	Join []string
	// FoundUnasked lets an empty directory begin a new database without "ledgerline init". It is
	// for a node that no other machine can reach.
	FoundUnasked bool
	Zone         string
	// Etcd lists the members of the operator's etcd, if it is not to be embedded.
	Etcd []string
	// Memory is the budget of the whole process, in bytes.
	Memory int64
	// Certs is the directory of the node's certificates. With them it speaks only TLS, and clients must log in.
	Certs string
	// Insecure allows listening beyond loopback, without passwords or TLS.
	Insecure bool
	// TrustDisk lets the embedded etcd start on a bare majority of its members,
	// on the operator's word that none of their disks is an old copy.
	TrustDisk bool
	// DeadAfter is how long a node may be down before this one, as the balancer,
	// has its replicas rebuilt.
	DeadAfter time.Duration
	// MoveRate bounds the bytes a second of the replicas that move to or from
	// this node. With 0 they are not throttled in any way.
	MoveRate int64
	// MaxShardBytes is the size beyond which this node, as the owner of the jobs, has a shard split. With 0 it has none split.
	MaxShardBytes int64
	// Settings are those with which sessions begin. Nil stands for the defaults.
	Settings *settings.Values
	// WorkerCommand is the arguments with which this binary becomes a backfill's worker process.
	// Without them that work runs on goroutines of the node.
	WorkerCommand []string
	// Started, if set, is called once the node serves.
	Started func()

	// Command is what started the node, for the advice of "ledgerline status".
	Command []string

	// These are fixed when the cluster is founded.
	Shards      int
	LeasePeriod time.Duration
	Retention   time.Duration
}

// complete checks a configuration and fills in its defaults.
func (c Config) complete() (Config, error) {
	c.Listen = cmp.Or(c.Listen, DefaultListen)
	c.Memory = cmp.Or(c.Memory, defaultMemory())
	c.DeadAfter = cmp.Or(c.DeadAfter, defaultDeadAfter)
	c.Etcd = slices.Clone(c.Etcd)
	scheme := "http://"
	if c.Certs != "" {
		scheme = "https://"
	}
	for i, endpoint := range c.Etcd {
		c.Etcd[i] = strings.TrimSuffix(strings.TrimPrefix(endpoint, scheme), "/")
	}
	switch {
	case c.Dir == "":
		return c, errors.New("--dir is required")
	case c.Certs != "" && c.Insecure:
		return c, errors.New("--certs and --insecure exclude each other")
	case c.Memory < minMemory:
		return c, fmt.Errorf("--memory must be at least %d MB", minMemory/1_000_000)
	case c.Shards < 0 || c.Shards > placement.MaxShards:
		return c, fmt.Errorf("--shards must be from 1 to %d", placement.MaxShards)
	case c.LeasePeriod != 0 && c.LeasePeriod < minLeasePeriod:
		return c, fmt.Errorf("the lease period must be at least %v", minLeasePeriod)
	case c.DeadAfter < 0:
		return c, errors.New("--dead-after must not be negative")
	case c.MoveRate != 0 && c.MoveRate < minMoveRate:
		return c, errors.New("--move-rate must be at least 1MB, or 0 for no limit")
	case c.Retention < 0:
		return c, errors.New("the retention must not be negative")
	}
	var err error
	if c.Advertise, err = c.advertised(); err != nil {
		return c, err
	}
	return c, errors.Join(checkAddresses("--advertise", c.Advertise), checkAddresses("--join", c.Join...), checkAddresses("--etcd", c.Etcd...))
}

// advertised checks Listen, and returns the address that stands for it.
func (c Config) advertised() (string, error) {
	listen, err := net.ResolveTCPAddr("tcp", c.Listen)
	if err != nil {
		return "", fmt.Errorf("--listen: %w", err)
	}
	if !listen.IP.IsLoopback() && !c.Insecure && c.Certs == "" {
		return "", fmt.Errorf("refusing to listen on %s, beyond loopback: anyone who can reach it could read and change everything. Pass --certs, or --insecure if the network is trusted", c.Listen)
	}
	if c.Advertise != "" || listen.IP != nil && !listen.IP.IsUnspecified() {
		return cmp.Or(c.Advertise, c.Listen), nil
	}
	host, err := os.Hostname()
	return net.JoinHostPort(host, fmt.Sprint(listen.Port)), err
}

func checkAddresses(flag string, addresses ...string) error {
	for i, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if number, _ := net.LookupPort("tcp", port); err != nil || host == "" || number == 0 {
			return fmt.Errorf("%s: %q is not of the form HOST:PORT", flag, address)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("%s: %s is listed twice", flag, address)
		}
	}
	return nil
}
