# Cheap uploads
<!-- index: Storage | one checksum that a trial shows the server to check, large writes, and the SDK's signer without its client -->

This entry is of [a build that wasn't released](../experiments/speed-work-after-0.2.0.md). Its checksum and its use of the signer came back in [objects off the heap](objects-off-the-heap.md).

**Problem.** Nodes with two cores carried [a quarter as much with a bucket](../experiments/what-a-bucket-costs.md), and the fault campaign with a bucket starved on four cores in half its runs.
There were two causes: what a byte cost, and what a request cost.

One JVM sent 200 small requests and then 24 objects of 32 MiB to S3Proxy, on a busy machine. Each cell is the whole process's CPU, compiling included: with the quick compiler only, and with both.

| | first request, ms | a small request, ms | a KB, µs |
|---|---|---|---|
| The SDK's client: SHA-256, MD5, and a write for every 8 KiB | 850; 2,290 | 7.0; 10.1 | 13.3; 3.7 |
| One CRC32C, and writes of 128 KiB (not measured apart) | 830; 2,330 | 5.8; 8.8 | 0.9; 1.1 |
| **The same, with only the SDK's signer** | 500; 810 | 3.6; 4.4 | 0.8; 0.8 |

In the campaign, the last step halved the CPU of the nodes' virtual threads, from 49 s to 22 s. It ran once after each step, and passed with longest stalls of 2.2 and 1.9 s.
Our guess that it would also cut compiling was wrong: that stayed at about 92 s.

## The checksum
| option | verdict |
|---|---|
| MD5 alone | Every server checks it, but it takes 1.4 to 2.5 µs a KB. Kept for servers that need it |
| SHA-256 alone | Takes 7.5 µs without the optimising compiler |
| Turn that compiler on for two cores | [It starves such nodes](less-inlining.md). CRC32C uses the processor's instruction without it |
| CRC32C always | **SeaweedFS stored an object whose CRC32C was wrong**, and answered 200. S3Proxy refused it |
| **CRC32C once the server has refused a wrong one, and while it confirms each right one** | Chosen. The trial uses a small object that is to be written anyway, so it leaves nothing behind and needs no setting |

The signature covers the checksum's header and not the body, as the SDK's does over TLS. Over plain HTTP a CRC stops accidents and not a forger, who could already alter what is read.

## The client
Quire makes four kinds of request. The SDK still signs them, and parses the credentials. The price is about 100 lines for listings, deletions and errors, which have met S3Proxy and SeaweedFS but not AWS.

## On an idle machine
Three pairs of `benchmarks/bucket cost --cases standard`, side by side, at bcee3acb. The uploading threads also have the batch policy now, so that they never preempt others. That wasn't measured alone.

| | CPU a message, µs | quiet p99, ms |
|---|---|---|
| No bucket | 24.7, 25.7, 22.4 | 11.0, 9.6, 9.5 |
| Bucket | 26.7, 27.6, 23.7 | 11.4, 9.9, 9.7 |

On two cores a node the ceiling was 365,000 and 348,000 with a bucket, whose uploads kept up and took 11% and 13% of the nodes' CPU. Without one it was 334,000, where an earlier machine and commit gave 579,000.
A second run without one gave no ceiling: messages expired before they were read. Its last report showed 539,000 acknowledged a second. So that ratio isn't settled.

## Left undone
The bucket's threads take 1.6 µs a KB, four fifths of it in reading the log: a read, a check and two copies. Each object's slabs also start G1's marking sooner.
Reusing them was rejected unbuilt: a PUT that outlives its deadline could then send other bytes, with their checksum, under an object's name.
