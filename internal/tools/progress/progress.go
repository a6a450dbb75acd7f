// Package progress displays the progress of tasks: as bars on a terminal, and otherwise as an
// occasional line of text, which suits a log.
package progress

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

const (
	barWidth     = 24
	lineInterval = time.Second // the least time between two lines about one task
)

// A Board shows tasks by name. It is safe for concurrent use.
type Board struct {
	out  io.Writer
	bars *mpb.Progress // nil unless out is a terminal

	mu    sync.Mutex
	tasks map[string]*task
}

type task struct {
	bar  *mpb.Bar
	note atomic.Value // a string

	line    string // the last that was printed
	printed time.Time
}

// IsTerminal reports whether out can show a bar that moves.
func IsTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// NewBoard returns a board that draws on out, which nothing else may write to
// before Close.
func NewBoard(out io.Writer) *Board {
	b := &Board{out: out, tasks: make(map[string]*task)}
	if IsTerminal(out) {
		b.bars = mpb.New(mpb.WithOutput(out))
	}
	return b
}

// Show adds a task, or brings it up to date.
func (b *Board) Show(name string, done, total int64, note string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t := b.tasks[name]
	if t == nil {
		t = new(task)
		b.tasks[name] = t
	}
	total = max(total, done, 1)
	if b.bars == nil {
		filled := int(done * barWidth / total)
		line := fmt.Sprintf("  %s [%s%s] %3d%% %s", name, strings.Repeat("=", filled), strings.Repeat("-", barWidth-filled), done*100/total, note)
		if line != t.line && time.Since(t.printed) >= lineInterval {
			t.line, t.printed = line, time.Now()
			fmt.Fprintln(b.out, line)
		}
		return
	}
	t.note.Store(" " + note)
	if t.bar == nil {
		t.bar = b.bars.AddBar(0, mpb.BarWidth(barWidth+2),
			mpb.PrependDecorators(decor.Name("  "+name)),
			mpb.AppendDecorators(decor.Percentage(), decor.Any(func(decor.Statistics) string { return t.note.Load().(string) })))
	}
	t.bar.SetTotal(total, false)
	t.bar.SetCurrent(done)
}

// Remove takes a task off the board.
func (b *Board) Remove(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if t := b.tasks[name]; t != nil && t.bar != nil {
		t.bar.Abort(true)
	}
	delete(b.tasks, name)
}

// Close takes all tasks off the board.
func (b *Board) Close() {
	for name := range b.tasks {
		b.Remove(name)
	}
	if b.bars != nil {
		b.bars.Wait()
	}
}
