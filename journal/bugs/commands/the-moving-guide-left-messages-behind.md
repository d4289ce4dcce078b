# The guide to moving from Kafka left messages behind
<!-- index: Commands and deployment | it never compared the two clusters -->

**Found by** an independent test of clients and connectors.

**How it showed.** A message of 2 MB stopped MirrorMaker's copy, and the guide's check passed with 100 of 201 messages copied. A group also skipped the new messages of a partition whose old ones had all expired.

**Cause.** The check was a lag of 0 in Quire, which is measured against what has arrived, and has no row for a partition without a translated offset. The settings left MirrorMaker's producer at 1 MiB.

**Fix.** The guide raises that limit, compares each partition's last message in both clusters, and sets the offsets that only Kafka lists to the start.
Counting messages wouldn't do, since markers, compaction, retention and repeats all make the counts differ. The comparison looks at a partition's last 1,000 offsets.

**Test.** `bin/acceptance mirror-maker` runs the guide's own blocks, with a message of 2 MB and an idle partition.
