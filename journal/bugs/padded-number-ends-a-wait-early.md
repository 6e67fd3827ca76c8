# A padded number ends a wait early

**Found by** a tester of the clients. `wait --snapshot 010` succeeded at snapshot 8. That breaks TREE13.

**Cause.** The flag library reads a leading zero as octal.

**Script.** `e2e/bugs/clients/padded-number-ends-a-wait-early.sh`.

**Fix.** The flag is read as a decimal number. No other verb outside `lab` has a flag of that type. The script is the test. The same tester saw `pins >/dev/full` succeed, so a report that can't be written now fails, as JSON did.

**Cost.** None.
