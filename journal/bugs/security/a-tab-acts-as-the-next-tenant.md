# A tab acted as the next tenant
<!-- index: Security and isolation | after a log-out, another tab kept its screen and took up the next session -->

Found by an independent test of the console, in a browser.

**How it showed.** After a log-out in one tab, another still showed the tenant's messages. After a second tenant's log-in, a reset in that tab moved the second tenant's group, under the first one's name.

**Cause.** Each request read the token from the browser's shared storage, and nothing watched that.

**Fix.** A page keeps the token that it was drawn for. It clears itself and loads again when the stored one changes, or has changed while it was in the browser's history.

**Rejected.** A session for each tab: every link that is opened in a new tab would ask for the password, and a log-out would leave the other tabs logged in.

**Tests.** `TenantConsoleTest.everyTabClearsWhenOneLogsOut` and `.aTabThatHasMissedAnothersLoginDoesNotActAsThatTenant`. The fix costs nothing.
