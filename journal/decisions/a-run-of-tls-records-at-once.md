# A run of TLS records at once
<!-- index: Threads and CPU | after a login, records are decrypted where they were read and encrypted from where they lie -->

**Problem.** TLS's wrappers cost several times what the cipher does. Netty's handler copied each read behind the last one's unfinished record, took a buffer and a trip along the pipeline
for every 16 KiB, and gathered writes into another buffer before encrypting them. A request of two records was then copied together again.

| option | verdict |
|---|---|
| Netty's engines for its own handler, which take many records in a call | No. `RecordBudget` and `TinyRecordGate` must see each record, after a login too |
| Our own record layer, or the kernel's | Not built. We don't write TLS, and the library doesn't hand over its keys |
| **Keep the engine, one record to a call, and replace only the buffers around it** | Built (`RecordDecrypter`, `RecordEncrypter`), for BoringSSL and known callers. Handshakes, goodbyes, strangers and the JDK's TLS still go through Netty |

A record of under 1 KiB ends a run, so the gate still counts tiny ones.

**Its gain** comes from profiles of one node of `benchmarks/service` with TLS and tenants, before and after. Figures are percent of the node's CPU. The loads differed, at 100,000 and about 105,000 msgs/s with groups, so this is rough. It wasn't timed alone.

| | before | after |
|---|--:|--:|
| Copying reads behind an unfinished record | 2.3 | under 0.3 |
| Decrypting, with buffers and BoringSSL | 6.9 | 6.0 |
| Encrypting, with gathering and BoringSSL | 7.8 | 6.3 |

**What is left** is BoringSSL's own: it copies each record in and out of a buffer that it allocates, and its state is cold on a connection that is seldom used. The cipher is about a quarter.
A reply is one system call, and those are 8% of the node. The rest of the front end is flat: no method of ours reaches 1% by itself.

**A trap.** For a record that fails its check, BoringSSL's engine reports success, asks to send an alert, and throws only afterwards. The first version left such a connection open until its next record. A test caught it.
