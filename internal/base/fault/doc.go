// Package fault provides failpoints. A test can stop a real process at a chosen line, emulate a
// failure, or switch off one safeguard to show that a check notices. This works only in a binary
// built with the tag "faults". In any other, the calls compile to nothing.
//
// A test steers such a binary over HTTP:
//
//	GET    /fault/points/NAME            the point's State
//	PUT    /fault/points/NAME?do=ACTION  what happens to those who reach it
//	PUT    /fault/switches/NAME          On(NAME) is true from now on
//	DELETE /fault/switches/NAME          and false again
package fault

// Variable names the environment variable that lists, with commas between
// them, the faults that are on when the process starts.
const Variable = "LEDGERLINE_FAULTS"

// An Action says what happens to a goroutine that reaches a point.
type Action string

// Every action but Hold applies once, and then gives way to Pass.
const (
	Pass     Action = "pass"      // it goes on, and so does every goroutine held there
	Hold     Action = "hold"      // it waits for Pass
	HoldNext Action = "hold-next" // it waits for Pass, and later ones do not
	Pause    Action = "pause"     // the process stops until it is sent SIGCONT
	Kill     Action = "kill"      // the process dies
)

// State is what a test may learn about a point.
type State struct {
	Hits int // how often it has been reached
	Held int // how many goroutines wait there
}
