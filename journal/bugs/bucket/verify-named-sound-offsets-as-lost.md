# `quire tier verify` named sound offsets as lost
<!-- index: Storage | a lost map was blamed for what is still on the disks -->

**Found by** an independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** The bucket lost a journal's objects and its map. The command named offsets 0 to 199, though 100 to 199 were written afterwards and could be read. The pages say to delete up to the last that it names.

**Cause.** A failed look-up in the map was reported for all of the piece that had been uploaded.

**Fix.** Only what has left the disks is named. A fault in messages that are all still there says that consumers get them.

**Test.** `VerifiedOffsetsTest`.

**Cost.** None.
