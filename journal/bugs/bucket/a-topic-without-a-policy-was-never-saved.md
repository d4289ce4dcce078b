# A topic without a policy was kept, and never saved
<!-- index: Storage | three places worked out how long a topic is kept, each in its own way -->

**Found by** an independent test of the operator's tools.

**How it showed.** A topic with an empty `cleanup.policy` and a short `retention.ms` keeps everything. Nothing of it was uploaded, and a restore vouched for it with none of its 100 messages.

**Cause.** Tiering took `retention.ms` at its word, and leaves out topics that keep little. Retention heeded the policy, and so did the restore, but that ignored the operator's cap.

**Fix.** All three ask `Tenants.keptMillis`.

**Test.** `BackupAgeTest.aTopicWithoutAPolicy…`.

**Cost.** None.
