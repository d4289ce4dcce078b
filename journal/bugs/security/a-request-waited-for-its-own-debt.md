# A large request waited for its own debt
<!-- index: Security and isolation | a creation of 100,000 topics got no answer in 10 s -->

**Seen.** `bin/neighbours mass-topic-creation` said that the attack hadn't taken place: six requests were sent, and none was answered. The check was right, and is unchanged.

**Causes.** Such a request takes several steps beside the loop, and each is charged for its CPU. The next step took that charge for another request's debt, and waited for up to 20 s.
And half of those threads' CPU went on rehashing the reply's table as it grew, since numbered names crowd it.

**Fix.** A request waits only for a debt beyond what its own last charge left. The reply's table starts at the size of the request's. Six requests are now refused in the 10 s, in each of two runs. The two changes weren't timed apart.
