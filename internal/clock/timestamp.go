package clock

// A Timestamp is an instant of cluster time, in nanoseconds.
type Timestamp int64
