// Package torture runs the checker of internal/tools/torture: on a few seeds, where it must
// find nothing, and with each safeguard switched off, where it must find a violation.
//
// testdata keeps the plan of every seed that ever failed. A plan has the cluster's shape on its first
// line, which ends with the run's variants, such as --fleet. What those do follows from the plan's seed.
// Each further line is a fault: the time since the previous one, the kind, the role aimed at, the
// duration, a detail such as a point, and a seed for its remaining choices.
//
//	go test ./test/torture -all-seeds -timeout 1h                          every kept plan
//	go test ./test/torture -run TestABuildNeitherDelaysNorRefusesAWrite    the experiments, with little else
package torture
