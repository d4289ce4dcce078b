# A crowd's large questions kept a quiet tenant from its metadata
<!-- index: Security and isolation | every open-ended request was too large for what a tenant is sure of -->

Found by `AdmissionTest`, in its first run.

**How it showed.** 600 tenants sent the largest requests of every API, and read no replies. With heaps of 256 MiB, a quiet tenant's Metadata request for one topic had no answer for over two minutes. The node served three requests a second.

**Cause.** Every tenant is sure of 48 KiB. But a request whose reply may be large is charged 128 KiB more, to limit how many one tenant has under way. So once the pool was full, it waited for an overdraft behind 300 large requests,
each of which kept its overdraft until a reply that nobody read had timed out.

**Fix.** One small request of each tenant at a time goes without that margin.

**Tests.** `RequestMemoryTest`, `AdmissionTest`.

**Cost.** None.
