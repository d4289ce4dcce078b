# Unread metrics took most of a node's buffers
<!-- index: Security and isolation | HTTP answers had no limit, and were in nobody's share -->

Found by an independent test of tenants.

**How it showed.** A tenant's 8,600 share groups with long names made `/api/metrics` 82 MB. Six unread answers held 600 MiB of direct memory, and in other runs the node reached 1,022 of its 1,024.

**Cause.** The answer had no limit, six could be built at once for each tenant, and nothing counted it until its connection's 60 s were over.

**Fix.** Its size is worked out first. Beyond a 32nd of the heap, which is the limit of Kafka's replies too, it is refused by name. A node builds one large one at a time.
Every answer to a tenant is held against a share of the HTTP port's own pool, by the classes that the client port uses.

**Rejected.** Leaving series out and setting `quire_own_complete` to 0: a tenant would wait for it to become 1. Using the client port's pool: one slow Prometheus would hold up its tenant's consumers.

**Tests.** `TenantMetricsTest`, `UnsentAnswersTest`.

**Cost.** With 1 GiB of heap, a tenant's second scrape of over about 1,000 groups or 400 queues gets 429 while its first is being built on that node.
