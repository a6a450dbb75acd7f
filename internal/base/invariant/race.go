//go:build race

package invariant

// UnderRaceDetector says that the binary was built with -race.
const UnderRaceDetector = true
