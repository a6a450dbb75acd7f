# A snapshot's sender gives up on a receiver that hangs

Status: current.

**How it showed.** A replica was being copied to a node whose disk then hung. The drain never ended, though another node was free.

**The cause.** Only the receiver had a deadline. The sender waited for ever, and the time of sending counts as the move's progress, so the balancer never looked elsewhere.

**The fix.** Once an offer is accepted, each write and the wait for the installation have 20 s, and more under a low `--move-rate`. After such a timeout no sending counts as progress, and the balancer's minute begins.
An offer may wait for a slot at the receiver for any time, but only while the snapshots that have the slots are being read.

**The test.** `TestASnapshotForAHungDiskIsGivenUp`.

**The cost.** An installation that takes over 20 s is offered a second time, and declined.
