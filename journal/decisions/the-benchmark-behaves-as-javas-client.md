# The benchmark behaves as Java's client
<!-- index: Testing and measuring | so that its batches take the path that most tenants' do; BoringSSL makes it 7% cheaper -->

**Problem.** A review of the code found that nodes classed `quire bench` as an unknown client. It greeted once, under its own name, and not on the connections that carried its load.
So each of its batches got a digest of its messages and a second journal entry, which Java's and librdkafka's don't. Every figure so far had measured a path that few tenants take.

| option | verdict |
|---|---|
| Teach nodes the benchmark's name | No. Release 0.3.0 wouldn't know it, so no comparison would be fair, and the server would have a case for its own benchmark |
| Use the stock client throughout | No. It [can't carry the load](load-generator.md) |
| **Greet as Java's client on every connection, and keep to what that name promises** | Chosen |

The name promises more than it seemed to, and the generator broke two of those promises:

- **A retry is the very same batch.** It read the clock each time that it built one, so a retry had new timestamps. That is just what the digests are for. A batch now keeps its first.
- **It sends nothing for as long as a reply's throttle time says.** It ignored that time.

It still differs in ways that no path depends on: it doesn't greet before its login as well, and it has a fixed version of each request.

## What each change gained

Three nodes of 0.3.0 with everything on, on a 32-core AMD EPYC virtual machine. The generators took turns, three times each. Every message was verified.

```
benchmarks/service --quire RELEASE/bin/quire --generator LAUNCHER --rate 70000 --warmup 30 --seconds 12
```

| generator | nodes' µs a message | generator's cores | quiet ack p99, ms |
|---|---|---|---|
| 0.3.0's | 40.6, 39.0, 38.6 | 3.22, 3.15, 3.25 | 514, 322, 395 |
| As Java's, with the JDK's TLS (`-Dio.netty.handler.ssl.noOpenSsl=true`) | 39.7, 37.1, 37.3 | 3.19, 3.27, 3.19 | 447, 422, 508 |
| **As Java's, with BoringSSL** | 36.4, 37.4, 37.9 | 3.02, 2.98, 2.97 | 404, 350, 352 |

That rate, 210,000 a second, turned out to be more than those nodes sustain, so the delays say little.

- The unknown client's path cost the nodes about 4%, though the ranges overlap.
- BoringSSL saves the generator 7%. We had expected several times that. It offers AES-128 first where the JDK offers AES-256, which made no difference to the nodes that these runs can show.
- The generator's busiest thread was a quarter busy, so it is far from being the limit. The rest of its cost wasn't profiled. By reading, much of it doesn't depend on the rate:
  each of 13 threads wakes 2,000 times a second, and 6,000 consumers poll twice a second.
