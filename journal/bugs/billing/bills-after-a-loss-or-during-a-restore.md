# Bills after a loss, and during a restore
<!-- index: Bills and quotas | usage after an accepted loss vanished, and an unfinished restore gave empty bills -->

Found by an independent test of the operator's tools.

**How it showed.** After a journal's loss was accepted, a period that began before it had 4,000 of the 28,000 bytes that were written afterwards. While a restore had stopped short, totals were empty. Both exited 0.

**Cause.** A ledger that goes back uses its hours' serials again, and the archive's repeats were told by serial alone. Nothing that gave bills looked at whether a restore was under way.

**Fix.** An hour is known by its serial and its time, so archives that are written already come out right too. Bills are refused during a restore.

**Rejected.** Making serials jump after a loss: it needs a new entry, and mends no archive.

**Tests.** `UsageLedgerTest.hoursOnBothSidesOfALoss…`. Only the finder's script covers the refusal.

**Cost.** Adding up takes a bit for each payer and archived hour. The archive doesn't record the end of lost messages, so stored bytes before a loss are too low by at most their size.
