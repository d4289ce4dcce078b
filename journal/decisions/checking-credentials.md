# Checking credentials
<!-- index: Hostile tenants and strangers | operators fail closed, certificates fail to the old ones -->

The security folder was reloaded whole or not at all. So any unusable file kept a revoked operator's password working, while
an expired, foreign or wrong-host certificate counted as usable. Any certificate from the authority could claim any node id.

**The two kinds of file fail in opposite ways.** Keeping an old certificate is safe, and dropping it is an outage. Keeping an
old password is a hole, and dropping one only inconveniences an operator who can edit the file. So operators are read alone,
line by line, and whatever can't be understood admits nobody. A certificate is checked first, and the old one is kept if it fails.
A new `ca.pem` is tried alone too, since removing an authority is a revocation.

**A certificate names a host, not a node id.** An id in the certificate would tell nodes on one host apart, but every operator's
authority would have to issue it. The host is there already, so a greeting is held to the host at which its id is known. The
price is that moving an id to another host takes a certificate for both.

**A coming expiry is a warning, not a loss of health.** Scripts wait for `HEALTHY` between restarts, and certificates that last
a week would never let them go on.

**Resumed sessions.** Turning resumption off would make every reconnection a full handshake. Instead each certificate has two
TLS contexts, and the second, which knows none of the first's sessions, takes over at the expiry.

## The rules in 0.4.0

**What a certificate admits.** On the peer port, it must name the host that the caller gives as its own. If the caller's
node id is already known, from `--controllers` or because it has joined before, it must name that node's host too. On the
quorum port it must name the host of the node that the caller claims to be, and only controllers and seeds are believed about who votes. Nodes that share a host, or a wildcard
certificate, can therefore pass for each other. To move a node id to another host, give it a certificate that names both
hosts. A node that has been admitted is trusted completely. On the HTTP port, a certificate for a known node's host may
read [what nodes ask each other](../../docs/reference/http.md), and nothing else.

An address gets 2 failures a second against one login and 20 in all, on each node; an IPv6 /64 counts as one address.
Beyond that its attempts are closed unexamined, so clients that share an address with a guesser suffer with it. Run
nodes where they see clients' own addresses, as they do [behind a front door](../../docs/operate/security.md#behind-a-front-door). An unknown login gets a made-up salt and the same refusal as a wrong
password. Those salts change with the first operator's password, which somebody watching at the time could notice.
A login that a tenant has made shows the salt and iterations that its client chose. The made-up ones imitate only the Java client's
defaults, so a stranger who guesses the name of any other such login can tell that it exists.
A node says that a password is wrong, or a tenant suspended, only once a controller has confirmed that its copy of the logins is current. Otherwise it hangs up, and clients try again.
A new login or password works at once on any node that reaches a controller. For that, every SCRAM login waits for such a confirmation before its challenge, for 2 s at most.

A handshake and a password check cost a node [3 to 4 ms of CPU](../experiments/cost-of-security.md), on threads of their own, so a storm of them delays only other new connections.
