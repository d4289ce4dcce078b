# The speed work that followed 0.2.0
<!-- index: Measurements | it failed its tests, so only its fixes are in the product; the rest is a patch -->

A further build was made from `4ecd9dfd`, mostly for speed. Two tests failed on it: one of uploads, which it had outdated, and [a simulated schedule](../bugs/reads/an-empty-read-after-a-copied-state.md) that showed an older bug.
Its fixes of bugs were brought over one by one. Its changes for speed were not, since several had no gain measured by themselves, and correctness came first.

[The patch](speed-work-after-0.2.0.patch) has that build's code, and applies to `4ecd9dfd`. These entries tell of it, and their commits aren't in this history:

| change | entry |
|---|---|
| One checksum, and the S3 SDK's signer without its client | [Cheap uploads](../decisions/cheap-uploads.md) |
| Threads' priorities, and giving the clients' loops back | [A starved engine goes first](../decisions/a-starved-engine-goes-first.md), [starved nodes and rounds](../decisions/starved-nodes-and-rounds.md), [each loop on and off](each-pacing-loop-on-and-off.md) |
| Kept buffers, sliced replies and spaced writes | [Messages of 8 MiB](../decisions/messages-of-8-mib.md#tracing-it), [beside a full quota](../decisions/beside-a-full-quota.md) |
| Fewer surveys of files | [Millions of partitions](../decisions/millions-of-partitions.md#what-a-million-partitions-cost-thirty-nodes) |
| The test runner's last two changes | [Tests side by side](../decisions/tests-side-by-side.md) |
| Its measurements | [Thirty machines](the-whole-service-on-thirty-machines.md), [its rivals](the-release-beside-its-rivals.md), [operations](operations-on-thirty-nodes.md), [a bucket's cost](what-a-bucket-costs.md) |
