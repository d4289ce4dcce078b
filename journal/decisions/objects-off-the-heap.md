# Objects off the heap, and a client on Netty
<!-- index: Storage | pooled buffers from the log to the socket and back, BoringSSL and CRC32C, and passes that read ahead -->

**Problem.** Three four-core nodes sustained about 440,000 messages a second without a bucket, and missed the quiet p99 at 100,000 with one.

| what a profile of 0.3.0 showed, at 50,000 messages a second on a node | |
|---|---|
| Garbage | 350 of the node's 645 MB/s: the answers to GETs, objects' slabs, and three copies of each batch |
| Marking cycles | One every 1 to 3 s. Slabs and GETs were humongous arrays, and each cycle cost two pauses |
| CPU | 0.54 cores in the HTTP client, of which MD5 was 0.09, and 0.08 in filling objects: 12 µs a KB |

With the compiler of a two-core node, the JDK's TLS made that 125 µs. At S3's latency a node uploaded at most 118 MB/s, and rewrote 17.

**Roofline.** A KB that is read back once needs a read from the page cache, two copies, four CRCs, an encryption, a decryption, a send and a receive: about 1.5 µs.

## Memory

| option | verdict |
|---|---|
| Stream the object from the log into the PUT, with no buffer | Not built. A repeated PUT must have the same bytes, and a trim or a rewrite of the log can come between two tries |
| Read each record straight into the object | Not built. The record's header would overwrite the batch before it, and it saves only a copy out of the processor's cache, guessed at 0.03 µs |
| Check a download as it streams, with no buffer | Not built. Only the table at an extent's end says where its blocks end |
| Netty's allocator | The core may not depend on Netty, and a use after release would be a crash and not a failed checksum |
| One size of buffer | 64 small downloads would hold 256 MiB |
| **Direct buffers in powers of two, from a pool that never blocks** | Chosen. Each kind of work already bounds itself. A buffer that is forgotten goes to the collector |

[An earlier entry](cheap-uploads.md) rejected reuse, since a PUT past its deadline could send other bytes under an object's name. Counting references would solve that. We changed the contract instead:
**a PUT completes only once nothing reads its bytes.** The client closes the socket before it fails a call, and `RetryingBucket` reports a late PUT at once but waits for its try to end.
Each try of a GET takes its own buffer, so the slower of two may still write. With assertions on, a buffer is overwritten as it goes back, and the simulated bucket compares a PUT's bytes at its start and its end.

Uploads are counted and not weighed: as many of the largest as fit into a quarter of the heap's size. Weighing them would admit a fifth more, for another kind of slot.
The pool keeps twice that. With less, a backlog's uploads and read-backs would keep displacing each other's sizes, and displaced buffers are freed only by a marking cycle (read in the code).

**Alone:** the bucket's threads allocate 18 MB/s at 75 MB/s of uploads, and no array of an object's bytes.

## The client

The SDK only signs. Listings, deletions and errors are about 100 lines of ours, as in the earlier entry, whose trial for CRC32C is kept too. Each call still has a virtual thread, which signs, checksums and checks, so the one loop only moves bytes.

One JVM sent objects of 64 MiB to MinIO over HTTPS, and read them back in GETs of 4 MiB. Figures are µs a KB in the client's threads, in the rounds after the first 1 GB each way, on a busy machine.

| | PUT | GET | wake-ups for each MB read |
|---|---|---|---|
| Netty and BoringSSL | 0.62 to 0.64 | 1.27 to 1.31 | 11 to 14 |
| The same with the quick compiler only | 0.84 to 0.88 | 1.41 to 1.58 | |
| **With `SO_RCVLOWAT` of 256 KiB while much is to come** | 0.62 to 0.73 | 0.84 to 1.35 | 4 to 5 |
| That with the quick compiler only | 0.61 to 0.79 | 0.95 to 1.27 | |

The gain of the low-water mark in CPU is within the noise. It is kept for the wake-ups, each of which may preempt a thread that serves writes.
Of a GET, the kernel's receive and the decryption take about a quarter each. Signing took 0.6 ms a request while it was still interpreted, which is a tenth.

What the old client did without being asked had to be found in its bytecode, and kept:

- It took a proxy from `http.proxyHost` or `HTTP_PROXY`, even for HTTPS, and otherwise from the JDK. It ignored `HTTPS_PROXY`, and so do we, or an upgrade would move traffic.
- It signed by the server's clock once that had refused it, and showed a client certificate from the JDK's properties.
- It took servers' keys of any kind. BoringSSL refuses P-521, so a failed handshake is tried once more with the JDK.
- It gave up after two minutes of silence. Our first version had only the deadline, which for 64 MiB is 18 minutes.

It also asked before it sent a large body. We read while we write instead, which saves a round trip. A write that fails must then not close the socket, or the server's reason is lost.

## Reading the log

A quiet journal's upload has one read for each batch, of log that has left the page cache. A step of 1 MiB now announces all its reads, in the order of their addresses, before the first.
With the same system calls from a script, 1,000 cold reads of 1 KB took 11, 11 and 25 ms, against 80, 116 and 130 ms when each was announced just before it. That is one virtual disk, and it wasn't measured in a node.

## Rewriting

A pass read through a window for each object, one GET at a time, and stopped for each upload. A hot partition's extents are in different objects, so reading ahead within an object wouldn't help.
`ExtentPrefetch` plans by the map's order instead: half an object's worth, 32 GETs at once. It judges nothing. Whatever fails is asked for again alone, by the old path, which decides what is lost.

A map's rebuild reads 32 directories at once, through the same `AtOnce`. Only a test has counted that.

## Together

These are before uploads were [proven outside their slots](../../docs/internals/tiering.md#proof), so each object was still compared whole. They are single runs, on four busy cores a node, with 1 GiB of heap.
The figures of 0.3.0 are from a like script over HTTP, on fewer cores.

| `benchmarks/bucket-speed` | 0.3.0 | now | the bucket's threads, µs a KB, from cold |
|---|--:|--:|--:|
| `upload` | 116, 118 MB/s | 296 MB/s | 4.9 |
| `rewrite` | 17 MB/s | 143 MB/s | 4.5 |

In `benchmarks/service`, with two read-backs still, the bucket's threads took 0.35 cores for 75 MB/s, or 4.6 µs a KB, in a run in which the generator fell behind.
By its profile, filling was 0.7, sending 1.1, and each read-back 1.4.

With one read-back, at 6633dbd0 on an idle machine, `benchmarks/service --rate 140000 --warmup 42 --seconds 15` ran three times each way, alternately.

| | carried of 420,000 | µs a message | quiet p99, ms | the bucket's threads, cores a node |
|---|---|---|---|---|
| No bucket | all, all, all | 21.3, 21.9, 21.9 | 23, 30, 36 | |
| Bucket | 359,000; 395,000; 401,000 | 27.9, 25.9, 26.2 | **255, 159, 97** | 0.39, 0.44, 0.49 |

So a bucket still costs a fifth more CPU, of which 3.4 µs a KB are in its own threads, and nodes this young fall behind at that rate. The storage and flusher threads also took more.
The compiler was still busy, and the runs with a bucket touch more fresh memory. Neither was ruled out as the cause.

## Left undone

- A download is copied three times: out of the kernel, into BoringSSL, and out of Netty's buffer. Decrypting into the lent buffer would save about 0.15 µs a KB (guessed).
- The object's CRC32C for the server is a second pass over cold memory, of 0.1 µs a KB. It could be derived from the frames'.
- The client has met S3Proxy and MinIO, with and without versions, but not AWS, Ceph or a SOCKS proxy.

## The way of the bytes in 0.4.0

`BufferPool` lends direct buffers for objects' bytes, up to a quarter of the heap's size, and then buffers on the heap. Each kind of work bounds how many it takes.

| step | how |
|---|---|
| From the log | `ReplicaView.scan` looks up 4 MiB of batches, announces them to the disk in the order of their addresses, and then reads and checks each. `Envelope` copies it into the object |
| To the bucket | `HttpCall` encrypts and sends the object from where it lies, 256 KiB at a time. A PUT ends only once its connection can no longer read the buffers, so they can go back to the pool |
| From the bucket | A GET of up to 8 MiB fills a buffer that is lent until the read has ended (`Loan`). Checks and rewrites work on it in place, and only consumers' batches are copied out |
| A proof | One GET brings the whole object through a buffer of about a block, and each block is checked as it arrives (`ObjectScan`) |

A node keeps objects off the heap. That takes up to a quarter of the heap's size, and beyond that they go on the heap. Objects have a 32nd of the heap's size, and 64 MiB at most.
It has six uploads under way at most with a heap of up to 2 GiB, and 16 with 8 GiB. On S3 each carries about 80 MB/s.
