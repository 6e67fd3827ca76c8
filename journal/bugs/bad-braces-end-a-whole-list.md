# Bad braces end a whole list

**Found by** a tester of the last fixes. Script: `e2e/bugs/clients/bad-braces-end-a-whole-list.sh`.

One line of `warm --from` is `*/{,sub}/shard`. The command ends with that line's error, and the good lines around it stay cold. That breaks WARM6: a bad line is reported and left out.

**Cause.** Since the fix of [glob-hides-bad-braces](glob-hides-bad-braces.md), `badPattern` (`internal/worker/warm/match.go`) gives a plain error after a glob. A list passes over a line only if its error is a `deadEnd`.

**Fix.** The refusal has a type of its own, which a glob doesn't pass over, and which becomes that one path's dead end. That costs nothing. The script is the test.
