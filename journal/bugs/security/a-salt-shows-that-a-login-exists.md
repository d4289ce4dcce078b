# A salt can show that a login exists
<!-- index: Security and isolation | open: SCRAM gives a stranger the salt and iterations that a tenant's client chose -->

Found by a [review of tenants' access](../../experiments/review-of-tenants-access.md).

**How it shows.** SCRAM's first reply has the login's salt and iterations, before the caller has proved anything. An unknown login gets made-up ones, shaped like an operator's or the Java client's. A stranger who guesses
the name of a login with any other shape, such as 8,192 iterations, knows that it exists. It learns nothing else.

**Why there is no fix.** AlterUserScramCredentials brings a salt, a count and the salted password, never the password. So the node can't salt it again, and must send just that salt and count, or the rightful client computes
the wrong proof. A client may choose any salt, even one that it could later recognise, and no made-up salt can imitate all of them. A salt that changes with a password shows too.

**Rejected.** Refusing other shapes would break every client that uses one, and Kafka takes them all. More shapes among the made-up salts would only weaken the hint, and would change every made-up salt
at the upgrade, while the real ones stayed.

**Test.** `DecoySaltTest`, which is expected to fail.
