package spool

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// openFiles asks the kernel about the files that this process has open in a directory.
func openFiles(t *testing.T, dir string) (count int, length, allocated int64) {
	t.Helper()
	dir, err := filepath.EvalSymlinks(dir)
	if err != nil {
		t.Fatal(err)
	}
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		var stat syscall.Stat_t
		if target, _ := os.Readlink(link); strings.HasPrefix(target, dir+"/") && syscall.Stat(link, &stat) == nil {
			count, length, allocated = count+1, length+stat.Size, allocated+512*stat.Blocks
		}
	}
	return count, length, allocated
}

func TestManySpoolsTakeFewDescriptors(t *testing.T) {
	for _, newSpace := range []func(string, int64) *Space{NewSpace, NewJobSpace} {
		dir := t.TempDir()
		space := newSpace(dir, 0)
		spools := make([]*Spool, 200)
		for i := range spools {
			spools[i] = space.Limited(100).New()
			put(t, spools[i], []byte("row"))
		}
		if count, _, _ := openFiles(t, dir); count != MaxFiles {
			t.Errorf("%d spools have %d files", len(spools), count)
		}
		for _, s := range spools {
			s.Close()
		}
		if count, _, _ := openFiles(t, dir); count != 0 {
			t.Errorf("%d files have outlasted their spools", count)
		}
	}
}

func TestSpoolsThatShareAFileKeepTheirBlocksAndFreeTheirSpace(t *testing.T) {
	const writers, rounds, blocks = 2 * MaxFiles, 6, 3
	dir := t.TempDir()
	space := NewSpace(dir, 0)
	expect := func(s *Spool, block Block, want []byte) {
		if got, err := s.Get(block, new([]byte)); err != nil || !bytes.Equal(got, want) {
			t.Errorf("a block of %d bytes has changed: %v", len(want), err)
		}
	}
	for range MaxFiles { // these keep every file open
		s := space.New()
		defer s.Close()
		defer expect(s, put(t, s, []byte("kept")), []byte("kept"))
	}
	var group sync.WaitGroup
	for writer := range writers {
		group.Go(func() {
			random := rand.NewChaCha8([32]byte{byte(writer)})
			for range rounds {
				s, written := space.New(), map[Block][]byte{}
				for range blocks {
					data := make([]byte, 1+random.Uint64()%extentBytes)
					random.Read(data)
					block, err := s.Put(data)
					if err != nil {
						t.Error(err)
						return
					}
					written[block] = data
				}
				for block, data := range written {
					expect(s, block, data)
				}
				s.Close()
			}
		})
	}
	group.Wait()
	if _, length, allocated := openFiles(t, dir); length > (MaxFiles+writers*blocks)*extentBytes || allocated > MaxFiles*extentBytes {
		t.Errorf("the files are %d bytes long, and take %d", length, allocated)
	}
}
