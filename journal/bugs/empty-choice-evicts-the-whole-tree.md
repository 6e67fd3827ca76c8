# An empty choice evicts the whole tree

**Found by** a tester of the workers' fixes. `evict '{old,}/'`, as from an unset variable, dropped every hydrated file, while `'{old,}'` drops only `old`. A last slash should only narrow a glob (WARM5). It came with [the fix for dropped choices](braces-drop-a-choice.md).

**Cause.** `matchChoices` (`internal/worker/warm/match.go`) passes over an empty choice only in a path's last name, and a last slash adds the name `.`.

**Script.** `e2e/bugs/clients/empty-choice-evicts-the-whole-tree.sh`.

**Fix.** A choice that leaves no name is refused, wherever it stands.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
