# Sizes of a moving partition

**Seen.** DescribeLogDirs and `tenant usage` left out a partition whose move took over 300 ms, and gave no error.

**Cause.** After a short wait, both answered with what they had.

**Fix.** DescribeLogDirs waits three times, and is then refused like any other incomplete listing. An error on its one folder was the other choice, but clients don't retry that, and
easily overlook it. Usage must still give the traffic, so it counts `unsizedPartitions`, and `quire tenant usage` then exits 1. So it does if a journal has no leader.

**Tests.** `MovingPartitionTest.aListingOfSizesIsRefused…` and `.usageSaysHowMany…`.

**Cost.** A node lists no sizes of a topic while one of its partitions is stuck on its way there. A sum over nodes is still not of one moment.
