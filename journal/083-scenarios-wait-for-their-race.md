# Make each safeguard's scenario wait for its race instead of sleeping

Status: current.

## The problem

The test of each missing safeguard had been given ten runs in place of two. One run of it
under the race detector showed why: the delete-only state took four runs to be noticed, the
deadline with the fence three, and the commit wait two.

The scenarios slept for fixed times, and hoped that random traffic would meet a random index
change meanwhile. A slow machine sends less traffic in that time. And a build that is held up
for 8 s is cancelled by its own client, which takes the evidence away.

## Options

1. **More runs, or longer ones.** It costs time, and hides a checker that is going blind.
2. **A scenario that judges by itself.** It would be reliable, and prove nothing about the checker.
3. **Hold the window open, and count what goes through it.** This is what we did. The others were not built.

A scenario can now ask for traffic: a build that nothing cancels, writes or reads through one
node, writers that compete for a unique value. All of it goes into the same history, for the same checks. The
build is of an index in which every write moves an entry, so no later write repairs the damage.

| Without | What was left to chance | Now |
|---|---|---|
| the delete-only state | that a node lagged at that very state | The job is held until the node has it. Sixty writes then go through that node. |
| the deadline, the fence | that one of three held writes met no conflict, and a build ended in 4 s | Ten writes to quiet rows are held, until the lease or the build has ended. |
| the pin | that garbage was collected in 4 s | It counts collections. |
| the commit wait | that a commit took under 30 ms | The clock's uncertainty interval is widened by 500 ms. |
| the leader's lease | that an election, writes and a read fitted into the 6 s for which a node keeps the cluster's time | Its replicas are frozen, so it goes on believing that it leads for as long as it takes. |
| the lock on a value | that three writers were idle, and in step | Each inserts the value, and waits for the others before it commits. |

## What failed

- Freezing the leader alone stopped all writes, since the other gateways went on asking it. It is cut off first.
- Competing writers that merely started together missed in one of the first three runs.
- Ten held writes at first made the deadline go unnoticed in every run. They did commit late. But
  the scenario now waited for their timestamps, which a node without a lease cannot tell. They ask again afterwards.
  Those histories also showed many of them refused with 72000, so these two scenarios retain versions for longer.

## Measured

Under the race detector, on 20 shared cores with a load average of 250 to 570, each scenario in its final form ran
4 to 13 times. All 87 runs were caught at the first attempt. So few runs of each bound its rate of misses only loosely.
With the safeguards on, all eleven passed, once each.

The package took 147 s and 839 s of CPU under the race detector, where it had taken 221 s and 1,166 s. Each is one run,
with the build. The newer had a lighter load, and only four tests at a time.

A machine can still be too slow. With four clusters on less than two cores' worth of time, nodes lost the cluster's time
again and again, and a run of the leader's lease missed. It has had a longer schema lease since.

Seed 12 failed once at that load, before its first fault: a node was without a lease for two seconds, though no
renewal had failed. The check stays as it is. [107](107-wait-for-a-lease-renewal.md) has the cause and the fix.

## Leaks

Every run waits for pins, locks and temporary files to go again. A leak now also fails the test, which it did not at
first. The three scenarios in which replicas can diverge are exempt from that check. Without the old-disk check a few
kilobytes of temporary data did stay, in three runs of the three that we looked at, and once without the leader's
lease. We did not find out whose they were. With the safeguards on, nothing stayed.

## Kept failures

A seed draws different faults as soon as a new kind of fault is added. So each run now writes its plan, which names the
cluster's shape and each fault, and a failure is kept as that file. Keeping the old probabilities of each fault would
have left dead code behind at each change.

The plans were recovered by running the code that draws the faults of three older commits. Seeds 2 to 5 and 7 had
failed under two drawings, and have both plans. As a check, each plan that once failed on a full disk has a full disk
in it, and each that failed on a corrupt file has a corruption. A plan does not fix the timing, who holds a role, or
which byte is changed.
