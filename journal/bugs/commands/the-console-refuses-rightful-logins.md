# The console refused rightful logins
<!-- index: Commands and deployment | one with only a SHA-512 password, and a consumer that looked at its topic's partitions -->

Found by an independent test of tenants.

**How it showed.** A login with only a SCRAM-SHA-512 password got lists, but "Wrong login or password" for any topic, each time with a false line in the audit log. A login with Read on a topic got 403 for its partitions.

**Cause.** The node's own client always used SHA-256. The topic's page always asked for the settings too, which take DescribeConfigs.

**Fix.** The client uses the mechanism that the password was checked by. Settings that the login may not see are left out, and the page says so. A preview of a reset takes the same right as the reset.

**Tests.** `TenantConsoleTest.aLoginWithOnlyASha512PasswordBrowsesMessages` and `.aConsumerSeesItsTopicsPartitionsButNotItsSettings`. The fixes cost nothing.
