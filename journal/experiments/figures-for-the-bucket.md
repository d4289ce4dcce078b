# Figures for the bucket
<!-- index: Measurements | uploads, rebuilds, reads and a soak on real nodes, and the counts of a simulated week -->

These were measured on builds between 0.2.0 and 0.4.0.

## Real nodes

Three nodes on a machine with 32 AMD EPYC cores, with the disks in memory. The first two rows are from MinIO over HTTPS, and the others from S3Proxy over HTTP.
[`benchmarks/service`](../../benchmarks/README.md#the-service) shows what a bucket costs at a given rate.

| | |
|---|---|
| `benchmarks/service` at 150,000 messages a second a node; medians of three runs | A bucket takes 9% more CPU, and raises the quiet p99 from 21 to 40 ms. [One of the runs fell behind](../decisions/the-buckets-last-costs.md#together) |
| `benchmarks/bucket-speed`: four cores a node, a heap of 1 GiB, and 30 ms and 100 MB/s for each request; one run each | A node uploads 370 MB/s, and rewrites 121 MB/s. Under load, [the budget for background work](../../docs/internals/load-control.md) may allow less. An emptied node is in sync after 10 s, with 2.7 GB or 21 GB local. 3,000 sparse partitions that are read at once all have records within 3.3 s |
| `benchmarks/bucket-history`: 3.1 GB in the bucket, and 50 ms for each GET | One consumer reads 308 MB/s. A killed node is in sync 3.8 s after its start, and an emptied one 5.0 s |
| `bin/bucket-soak DIR 9092 600 20000`, on six busy cores: 150,000 partitions, a week's retention, one minute local | From the third minute on, the first node had 2,509 to 2,559 MB of disk and 347 to 374 open files, and its old heap fell back to about 250 MB throughout. All 12,350,611 messages were read back |

## Simulated

These are simulated, so they show counts and not speed. `TieringAtScaleTest` runs one leader with the default times, and the others run whole clusters.

| | result | test |
|---|---|---|
| PUTs of a journal with 5,000 partitions, and with 33, for the same traffic | 53 and 53; none when idle | `TieringAtScaleTest`, `UploadTest` |
| A hot journal's week: 86,400 objects, 5.8 TB | A map of 5.2 MB in at most 5 runs; 1 KB of state | `TieringAtScaleTest` |
| A sparse partition's evicted extents | At most 94 in a week, and 95 in three | `TieringAtScaleTest` |
| Bucket bytes over live bytes, at worst, when half of each object expires early | 1.24, without backups | `ObjectUpkeepTest` |
| The same with backups, for a week's retention | 1.11 in a hot journal, and 1.22 in a quiet one; 1.34 if half of each object is kept for two days | `TieringAtScaleTest` |
| The same if 70% of the bytes are kept for an hour, 25% for a day and 5% for a week | 1.05 | `TieringAtScaleTest` |
| A deleted topic's messages leave the bucket, backups included | Within a day | `BackupTest` |
| Half an hour without the bucket, under load | No write refused; made up in 571 s | `BucketOutageTest` |
| What an emptied node copies of tiered messages | Under 1% | `UploadTest` |
