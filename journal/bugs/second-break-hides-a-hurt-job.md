# A second break hides a hurt job

**Found by** the tester of the operator's tools. Script: `e2e/bugs/operator/second-break-hides-a-hurt-job.sh`.

A job whose hold was broken read its unchanged files from the next. `holds break --dry-run` of that one didn't name it.

**Cause.** Only a hold's own pins were named.

**Fix.** A break, by hand or for the floor, also names the pins that have lost their hold and rely on this one.

**Test.** `TestABreakNamesTheJobsThatAnEarlierOneLeftOnThatHold`.
