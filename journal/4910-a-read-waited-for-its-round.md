# On 250 machines a read waited for its round, and only then began

Status: current.
Subject: Time.

## The questions for borrowed VMs

1. **The slice, 18 machines.** Do the two changes below shorten a request, each by itself, and does the slice meet its marks? Both act on the tail of real round trips, which one machine does not have. It also rehearses the faults.
2. **The whole, once.** Is the index readable within 10 s now that slow tasks are handed on sooner? Do a duplicate, a pause and a power cut leave every answer right at that size? The tail is set by the slowest of hundreds of machines, and no fault has been tried on them.
