# A starting node's HTTP port called a right password wrong
<!-- index: Security and isolation | it judged by a catalog that it didn't have yet -->

**Found by** an independent test of logins and the console.

**How it showed.** After a clean restart, and until the node had its catalog, a tenant's right password got 401, in 3 restarts of 3. An old password was never accepted.

**Cause.** `HttpAuthenticator` read "not in my catalog" as "no such login". The Kafka port already asked a controller first.

**Fix.** So does the HTTP port. If no controller answers, or the login has changed meanwhile, the answer is 503. Operators' logins are in a file, so theirs needs no controller.

**Cost.** A wrong password takes a round trip to the controller, which concurrent requests share.

**Test.** `StaleLoginsTest`.
