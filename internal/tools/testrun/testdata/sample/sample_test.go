package sample

import (
	"os"
	"syscall"
	"testing"
)

func TestPasses(t *testing.T)   {}
func TestSkips(t *testing.T)    { t.Skip() }
func TestFails(t *testing.T)    { t.Run("case", func(t *testing.T) { t.Fail() }) }
func TestPanics(t *testing.T)   { panic("planted") }
func TestExits(t *testing.T)    { syscall.Exit(0) }
func TestIsKilled(t *testing.T) { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL); select {} }
