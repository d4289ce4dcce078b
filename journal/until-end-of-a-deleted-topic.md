# `consume --until-end` waited for ever for a topic that was gone

**How it showed.** Found by a tester of the operator's tools, who deleted the topic during the read, or stopped the cluster.

**Cause.** The command looked up the ends once, and a consumer retries for ever.

**Fix.** After five seconds without a message it looks them up again. It fails if the topic is gone, an end has fallen, or the cluster doesn't answer.

**Test.** `TopicCommandsTest.readingUntilTheEndFails…`. **Cost.** It now gives up on a partition that has had no leader for about 35 s, and exits 3.
