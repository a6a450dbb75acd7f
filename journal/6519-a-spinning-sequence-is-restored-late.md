# A sequence that spins is restored in its next lap

Status: current.
Subject: Backups, restores and undo (bug).

A reading of the code showed that B8 does not hold for a sequence with `CYCLE` that has used up its 1,024 records ([4250](4250-a-restore-has-the-definitions-of-its-moment.md)). A moment then gets the position of up to half a second later. If the sequence has wrapped in between, it repeats values of the lap that the restored rows have. The source gave those same values within that half second.

This stays open. Only a position between the moment's and the end of its lap is right, so the last values of each lap need a record each. We worked through three ways, and built none. To record every reservation, even packed into a few bytes, puts over 100 MB a day into etcd for one sequence at 500 draws a second. To slow the draws down to the rate of the records harms the traffic for the sake of a backup. To refuse such moments leaves a cluster with one spinning sequence almost none to restore.

Test: `TestKnownBugASequenceThatSpinsIsRestoredInItsNextLap`.
