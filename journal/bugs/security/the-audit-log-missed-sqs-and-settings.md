# The audit log missed SQS's logins and refusals, and all settings
<!-- index: Security and isolation | a stolen key left no trace, and a change of retention looked like any other -->

Found by an independent test of tenants. That settings were left out was known from a [review](../../experiments/hostile-tenant-review.md).

**How it showed.** A key that read messages from a new address left no line. Nor did a CreateQueue that a quota refused, or a purge that was answered 503 and took effect. A line named a request's topics, but not what it did to them.

**Cause.** SQS recorded only successes and refusals about access, and had no notion of a login.

**Fix.** A connection's first right signature is a login, with the same limits on repeats as a password's. Every administrative action that has begun is recorded with its outcome, and a 503 as `unconfirmed`.
Lines have the attributes, settings, counts of partitions and offsets that were asked for. Brokers' settings are left out, since a tool for Kafka may send passwords in them.

**Tests.** `SqsAdmissionTest.loginsAndRefusedChanges…`, `AuditTrailTest.aChangeIsRecorded…`.

**Cost.** Topics with different settings take a line each, of a tenant's 32 KiB a second.
