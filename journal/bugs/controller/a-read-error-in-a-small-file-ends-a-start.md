# A read error in a small file ended a start
<!-- index: The controller | the checks for an upgrade threw whatever their reads did -->

Found by an independent test of the operator's tools.

**How it showed.** Reads of `controller/` or of `cluster.version` failed for the first 6 s of a start. The node exited with only "Input/output error".

**Cause.** Two checks for an upgrade come before everything else. Both passed over a damaged file, but not an unreadable one. The readers of the folder's other small files passed over both.

**Fix.** An unreadable `cluster.version` counts as damaged, with a warning that names it. The controllers still refuse a build that is too old.
An unreadable `controller/voter` is left for the voter, which tries again each second while the rest of the node runs.

**Left.** If that file then turns out to be in controller format 2, the voter says so, and only the next start converts it.

**Test.** `ControllerUpgradeTest.aFileThatCannotBeReadKeepsNoNodeFromStarting`.

**Cost.** None.
