package change

import (
	"fmt"
	"strings"
	"time"
)

// maxLaps bounds the profile of a job whose steps are repeated.
const maxLaps = 24

// laps notes how long each step of a job took under one owner. Only the job's
// run uses it.
type laps struct {
	last  time.Time
	parts []string
}

// end names the time since the last lap, failed tries included.
func (l *laps) end(name string, details ...string) {
	now := time.Now()
	if len(l.parts) < maxLaps {
		l.parts = append(l.parts, strings.Join(append([]string{fmt.Sprintf("%s %.2fs", name, now.Sub(l.last).Seconds())}, details...), " "))
	}
	l.last = now
}

// after returns the laps on one line, following those of the profile so far.
func (l *laps) after(profile string) string {
	return strings.TrimPrefix(strings.Join(append([]string{profile}, l.parts...), ", "), ", ")
}
