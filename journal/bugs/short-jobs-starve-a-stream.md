# Short jobs starved a stream

The tester under stress found it. A stream got no byte in a minute beside its user's array of short jobs.

**Cause.** Each new job starts a credit behind the queue's clock, which moves only when an older one is served. Only the share of streams had a longest wait, and the start of each file is in another.

**Fix.** In every other share, a user or job that newcomers have passed for four seconds gets in line with them. A longest wait in bytes wouldn't do there: a short one ends the order of arrival in a burst, and a long one takes minutes on a slow link.

**Test.** `TestNewcomersWithoutEndStarveNoJobOrUser`.

**Cost.** In a burst that lasts longer than that, older jobs take turns among the starting ones.
