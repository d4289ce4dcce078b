# A disk that was full of its own copies
<!-- index: Storage | a rewrite on a nearly full disk had quiet tenants refused, sometimes for good -->

**Seen.** Beside `bin/neighbours filling-disks`, 982 of a quiet tenant's 2,000 writes were once refused. In another run ten were, beside `full-quota-writes`, while files were being rewritten.

**Cause.** A rewrite holds its output beside its inputs, which go only after a checkpoint. That can take all the room that is kept for quiet tenants. A full store resumes only with a quarter more
than its margin, so it could then stay full. `SpaceTest` reproduces that. The first run's data wasn't kept, so this is its probable cause.

**Fix.** Retired files and an unfinished rewrite count as free when writes are judged, up to three quarters of the margin, which is there for them.
