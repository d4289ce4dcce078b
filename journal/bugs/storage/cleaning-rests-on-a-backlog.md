# Cleaning rested on a backlog of keys
<!-- index: Storage | a pass that ran out of room for keys waited a second before the next -->

**How it showed.** In schedule 42675, an idle cluster was still writing a minute after the faults had ended. Its table held 14 keys, and it had made 50 passes in that minute.

**Cause.** Every pass was followed by a second's rest, which is meant to let new messages gather.

**Fix.** A pass that ended for a full table has no rest. The tenant's quota still paces it. `CompactionTest.aBacklogOfMoreKeys…` took 51 s for 43 passes before.
