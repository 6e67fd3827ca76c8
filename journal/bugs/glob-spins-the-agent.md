# A glob took one of the agent's cores for good

**Found by** a tester of Slurm and warming. A name with 40 groups in braces never finished matching, and kept its pin.

**Cause.** The library backtracks over braces, and takes no context.

**Fix.** Braces are expanded first, to 4,096 choices at most, and the context is checked between choices. Counting the choices alone wouldn't do: `*{a}*{a}...` has one, and the
library takes exponential time on it too. A name with more choices is now refused.

**Test.** `TestNoGlobTakesExponentialTime`, `TestBracesMatchAsTheLibraryHasThem`, and `e2e/bugs/slurm/glob-spins-the-agent.sh`.
