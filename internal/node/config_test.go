package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestBadConfigurationsAreExplained(t *testing.T) {
	for want, cfg := range map[string]Config{
		"on 0.0.0.0:1, beyond loopback":  {Listen: "0.0.0.0:1"},
		"on :1, beyond loopback":         {Listen: ":1"},
		"--listen":                       {Listen: "5433"},
		"--memory must be at least":      {Memory: 1 << 20},
		"--shards must be":               {Shards: -1},
		"lease period must be":           {LeasePeriod: time.Millisecond},
		`--join: "a" is not of the form`: {Join: []string{"a"}},
		"a:1 is listed twice":            {Join: []string{"a:1", "a:1"}},
		`--etcd: "https://a:1" is not`:   {Etcd: []string{"https://a:1"}},
	} {
		cfg.Dir = "unused"
		if _, err := cfg.complete(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestNodeOnAllInterfacesAdvertisesItsHostName(t *testing.T) {
	host, _ := os.Hostname()
	cfg, err := Config{Dir: "unused", Listen: ":7", Insecure: true}.complete()
	if err != nil || cfg.Advertise != host+":7" {
		t.Errorf("got %q, %v", cfg.Advertise, err)
	}
}

func TestDirectoryIsOnlyTakenIfFreeAndOurs(t *testing.T) {
	dir := t.TempDir()
	lock, err := lockDirectory(dir, "")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := lockDirectory(dir, ""); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("while locked: %v", err)
	}
	lock.Close()
	if lock, err = lockDirectory(dir, ""); err != nil {
		t.Fatalf("afterwards: %v", err)
	}
	lock.Close()

	foreign := t.TempDir()
	os.Mkdir(filepath.Join(foreign, "etcd"), 0o700)
	if _, err := lockDirectory(foreign, ""); err == nil || !strings.Contains(err.Error(), "not a node's") {
		t.Errorf("someone else's: %v", err)
	}
}
