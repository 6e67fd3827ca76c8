# A read that was tried again failed at once (K38)

Found by a tester of the clients. A program with a timer signal read a cold file three times under `--read-timeout 2s`, and the later reads failed in 2 ms. [The short
cut](../read-timeout.md) for page faults, which a signal restarts, was also given to system calls, which it doesn't.

Only faults have it now. `TestAReadThatIsTriedAgainAfterSignalsHasItsOwnTimeout` shows it.

Script: `e2e/bugs/clients/read-timeout-fails-a-retry-at-once.sh`.
