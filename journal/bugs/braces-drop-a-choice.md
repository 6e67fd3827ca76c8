# Braces drop a choice in silence

**Found by** a tester of the workers' fixes. `warm` took one file of two and exited 0 for `'{/tank/env,sets/val}'`, `'runs/{lr=1\,bs=8/a.tar,base/a.tar}'` and `'sets/{val,**}/a.tar'`. That breaks WARM1 and WARM5. The first two were refused until [braces could have slashes](braces-with-a-slash-are-refused.md).

**Cause.** `matchChoices` (`internal/worker/warm/match.go`) takes an absolute choice from the tree's top, and looks a name up with its backslashes. Braces without a slash match one name, so `**` there is `*`.

**Script.** `e2e/bugs/clients/braces-drop-a-choice.sh`.

**Fix.** An absolute choice is refused, and backslashes are dropped. Braces with `**`, `.` or `..` as a choice are matched as paths too.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
