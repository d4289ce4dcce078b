# A quiet reader was taken for a heavy one
<!-- index: Fetches and metadata | old reads sat out the pace's rests after one of them met a pause -->

**Seen.** In `bin/neighbours`, old reads now and then took 140 to 1,000 ms, even with no attack. The slow ones all ended together, on a tick.

**Causes.** A tenant is light while it has been charged under 20 ms lately.

1. The allowance for a batch was so large that 100 reads of 32 KiB a second could come to 34 ms. We fixed that first, and the stalls stayed.
2. A log of the charges then showed jumps of over 30 ms, which no fetch of an open piece can make. Reads of a moved partition's earlier pieces were still charged by the clock.

**Fix.** The allowance is less than half of what it was, and it holds for both kinds of read. Searches by time are still charged by the clock.
