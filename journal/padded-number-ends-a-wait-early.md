# A padded number ends a wait early

**Found by** a tester of the clients. `wait --snapshot 010` succeeded at snapshot 8. That breaks TREE13.

**Cause.** The flag library reads a leading zero as octal.

**Script.** `e2e/bugs/clients/padded-number-ends-a-wait-early.sh`.

Open.
