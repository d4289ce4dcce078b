# HTTP requests were taken in part
<!-- index: Commands and deployment | a sign-up's password, and any other field or parameter that a route didn't know, was ignored -->

**Found** by an independent trial as a new operator. `POST /api/tenants` with a `password` answered with success, and made a tenant that nobody could log in to.

**Cause.** One JSON reader served requests and nodes' reports, and reports must tolerate a newer node's fields. Reading on showed worse of the same kind:
nothing looked at unknown parameters, so `seek?dryrun` did the seek, and so did `{"dry-run": true}` in the body. Of two `name`s, the second was dropped.

**Fix.** Each route declares its parameters, and whether it takes a body (`RouteTable`). Anything else is refused before the handler runs. Bodies have a strict reader, which also refuses repeated fields and trailing text.
Its errors name the field or the place and quote no value, since that may be a password.

A sign-up now takes a `password` too. Refusing it would have been enough for the bug, but a caller would have had to make SCRAM keys by hand, and the same port takes passwords to log in.

**Left lenient:** `/health`, `/metrics` and the console's files. They change nothing, and a probe that adds a parameter must not take a node out of service.

**Not chosen.** Noting which parameters a handler has read, and complaining of the rest, needs no declarations. But the complaint would come after the deed.

Tests: `StrictRequestsTest`, and `TenantConsoleTest.aSignUpWithAPassword…`.
