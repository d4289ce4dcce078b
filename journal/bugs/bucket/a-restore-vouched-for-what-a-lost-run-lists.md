# A restore vouched for the objects that a lost run lists
<!-- index: Storage | a run of the map that was lost was passed over, and so were all the objects that it listed -->

**Found by** an independent test of the operator's tools.

**How it showed.** A region was lost between the second and third steps of the runbook's copying. The copy had the newest manifests, but neither their runs nor the objects that those list.
The restore named nothing, exited with 0, and stated a time after the last write. None of 800 messages could be read.

**Cause.** The check asked whether the objects that it met existed. It passed over a lost run, since a restored journal makes its map anew, and so met none of that run's objects.
A map that had been made anew with a gap passed in the same way, and `quire tier verify` said nothing of a lost manifest.

**Fix.** [A restore proves what it vouches for](../../decisions/a-restore-proves-what-it-vouches-for.md). `ManifestProof` starts from each piece's offsets, and whatever no object is shown to have is a gap.

**Test.** `RestoreProofTest`. With the bug put back (`vouch-for-what-a-lost-run-lists`), 18 of its first 300 seeds fail, and 7 of the first 100. `BackupCopiesTest.verificationNamesLostBackups…` covers the command.

**Cost.** With a run lost, the plan reads the directory of every object of that journal. `quire tier verify` lists each journal's folder and reads its map once more.
