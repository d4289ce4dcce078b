# A cluster never forms where each machine's own name is 127.0.1.1
<!-- index: Commands and deployment | a machine's own name isn't loopback among other machines -->

**Found by** an independent test of three machines with Debian's `/etc/hosts`.

**Cause.** `--host` resolved to a loopback address, so each node listened only there, and nothing said so.

**Fix.** `ListenAddress` takes such a name for the machine's if another controller resolves beyond loopback, or if none of them resolves to it.
The node then behaves as with any other host: it listens everywhere, and refuses to start until `auth` is set. The choice is made once, for all four ports.

| option | why not |
|---|---|
| Listen everywhere whenever `auth` is set | `--host localhost --set auth=none` would open a developer's machine to the network |
| Treat only 127.0.1.1 specially | Other systems map the name to 127.0.0.1, and local clusters use 127.0.1.1 as a plain address |
| Only name the cause | Every operator on Debian would have to set `bind` |

**What stays.** With all controllers on one machine, its name is still bound as given. Brokers and clients elsewhere then need `bind`.

**Test.** `ListenAddressTest`.
