# A crowd displaced hellos that had not been answered
<!-- index: Security and isolation | hellos now wait in borrowed places, and the latest new address goes first -->

**Seen.** In the first second of `bin/neighbours hello-crowd`, honest logins from new addresses were cut off: 2 of 400 on an idle machine, and 19 failed on an overloaded one.

**Cause.** A new address's hello got TLS state and a place at once, and then queued for a worker. The crowd came faster than handshakes were done, so callers lost their places before their turns. Until a hello has been answered, nothing tells an honest one from the rest.

| option | verdict |
|---|---|
| Stop accepting while many wait | Not built. Addresses that have logged in would wait in the kernel too. |
| More places with TLS state | Not built. Each takes tens of kilobytes. |
| Handshakes on several loops | Not built. Strangers could take several cores. |
| **Wait without TLS state, on open files that clients aren't using; the latest address first** | 2 of 400 still timed out on the overloaded machine, since the crowd came back as failures and took half the turns. |
| **The same, and failures take an eighth of their turns meanwhile** | None failed in four runs on an idle machine, on 8 or 16 cores. The p99 was 156 to 247 ms, against 926 before. |

**Left.** The few logins that come in the crowd's midst took up to 2.7 to 4.5 s. A crowd too large for the borrowed places displaces hellos as before.
