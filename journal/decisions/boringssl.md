# BoringSSL
<!-- index: Clients, groups and tenants | a faster TLS library, which made logins cheaper and messages hardly at all -->

TLS added 21% to the nodes' CPU at the standard workload, and the target was 12%. In a microbenchmark BoringSSL encrypted three
times as fast as the JDK, so we expected that changing the library would be enough. **It wasn't.** It made logins cheaper, and
messages hardly at all.

## Messages

Three nodes with their data in memory, and the generator, on 16 cores of a machine that other work was using (load average 11 to 25).
`quire bench --partitions 15000 --threads 8 --warmup 20s --duration 15s --hot-partitions 30 --zipf 0.5 --rate 150000`, with one
build, alternately. The generator used the JDK's TLS throughout. Every message was verified. The second open and BoringSSL runs were profiled.

| | the nodes' cores | added, by the means | quiet ack p99, ms |
|---|---|---|---|
| open | 3.30, 3.61, 3.52 | | 12, 12, 11 |
| BoringSSL | 4.05, 4.40, 4.11 | 20% | 22, 16, 20 |
| the JDK | 4.27, 4.06, 4.47 | 23% | 5, 10, 7 |

The difference in CPU between the libraries is within the noise. **The p99 was worse with BoringSSL**, because more seconds had a
spike of 20 to 50 ms, as they did without TLS. A fourth run gave 4.14 cores and 7 ms. The cause is not known.

As shares of the open run's CPU, the profile put the extra at 8% in BoringSSL itself, 4% in the C library (copies and allocation),
8% in Netty's buffers, pipeline and TLS handler, and most of the rest in our own and the JDK's code. So the cipher alone rules out 5%. Beyond it, each
16 KiB record gets a buffer and a trip through the pipeline of its own, where an open connection is read 256 KiB or more at a time. Decrypting a
whole read into one buffer is the next thing to try. The limits on records would then have to count them by their headers.

## Connections

10,000 clients logged in to one node with PLAIN, one after another, on busy cores.

| | CPU for each | live heap for each | other memory for each |
|---|---|---|---|
| BoringSSL, two rounds | 3.0 and 2.2 ms | 3.5 KB | up to 8 KB |
| the JDK, one round | 7.3 ms | 7 KB | up to 2.5 KB |

Once they had left, no engine of theirs remained, and the second round peaked within 2 MB of the first.

## Keeping the limits

- Netty's own handlers let BoringSSL take many records in a call. Ours take one, as with the JDK, so `RecordBudget` is unchanged.
- For BoringSSL, Netty keeps each read's whole buffer until a record is complete. A record sent a byte at a time would hold 32 KiB for each
  byte, so `TlsHandler` merges reads instead.
- BoringSSL's tasks only choose and check certificates, and the arithmetic follows on the accepting loop. A worker therefore waits for the loop,
  so that turns stay fair. Signing on the workers would have meant signing with the JDK, and was not tried.
- A connection that its serving loop couldn't take never had its handlers removed. That was harmless while their memory was on the heap.
- The tests' bare TLS client gave up at the compatibility record that BoringSSL sends. Two tests failed, but the floods built on it passed without
  attacking. It now skips that record.
- A node with a P-521 or EdDSA key and one with BoringSSL failed to link, in both directions. So a node keeps the library that it started with,
  and one with BoringSSL refuses a renewal to such a key.

`bin/neighbours` ran once with BoringSSL, for its seven cases of strangers and key updates, and missed no limit. The quiet tenant's writes had a p99 of
4 ms or less. Its logins had 202 ms beside silent strangers, 312 ms beside the silent crowd and 479 ms beside the crowd of hellos, where
[an earlier run with the JDK](../experiments/a-quiet-tenant-beside-each-attack.md) had 134, 235 and 341 ms. That was with P-256 keys; an RSA key would keep the accepting loop busier.

## The rules in 0.4.0

**The TLS library.** A node encrypts with BoringSSL, which comes with it for Linux and macOS on x86-64 and ARM.
It uses the JDK's TLS instead if that [native library](../../docs/runbooks/native-libraries.md) won't load,
if `node.key` is not an RSA, P-256 or P-384 key, or if `security.tls` is `jdk`. A line in the log that begins `TLS is by`
says which, and why. The JDK checks certificates in both cases, the [limits on strangers](../../docs/internals/isolation.md#unauthenticated-connections) are the same, and nodes
that use different libraries work together. The exception is a node with an EdDSA or P-521 key, which can't link with one that uses
BoringSSL. So set `security.tls=jdk` on every node while a cluster mixes those keys with others; a node that uses BoringSSL refuses a renewal to
such a key. BoringSSL is updated with Quire, not with the JDK, and `java.security` doesn't choose its ciphers. They are AES-GCM and
ChaCha20, with X25519, P-256 or P-384.
