package change

import (
	"fmt"
	"strings"
	"time"
)

// maxTimedSteps bounds the profile of a job whose steps are repeated.
const maxTimedSteps = 24

// stepTimes records how long each step of a job took under one owner. Only the job's run uses it.
type stepTimes struct {
	last  time.Time
	parts []string
}

// end records the time since the last step ended, failed tries included, under a name.
func (l *stepTimes) end(name string, details ...string) {
	now := time.Now()
	if len(l.parts) < maxTimedSteps {
		l.parts = append(l.parts, strings.Join(append([]string{fmt.Sprintf("%s %.2fs", name, now.Sub(l.last).Seconds())}, details...), " "))
	}
	l.last = now
}

// after returns the profile so far, followed by the step times, on one line.
func (l *stepTimes) after(profile string) string {
	return strings.TrimPrefix(strings.Join(append([]string{profile}, l.parts...), ", "), ", ")
}
