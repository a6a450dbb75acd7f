# Planning waits for a sample that was pausing

Status: current.

## How it showed

On busy cores under the race detector, `TestStatistics` failed once. Just after three index builds, the first statement on another node was planned for a million rows, and not 20,000. The next was right.

## The cause

A build makes each node sample the table in the background, with pauses of up to 12 s in all. A statement that needs the sample ends the pauses, and waits for it for a moment.
But that moment was counted from the start of the sample, so it could be over already. We found this by reading, and it fits the timing of the failure; we did not reproduce that on a cluster.

## The fix

It is counted from when the first statement began to wait. `TestPlanningWaitsOnceForASampleThatItHurries` shows it.
The cost is that such a statement can wait up to 0.5 s, or 3 s for a table's first sample, as it would have with no sample under way.
