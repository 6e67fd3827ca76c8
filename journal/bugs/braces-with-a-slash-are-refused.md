# Braces with a slash are refused

**Found by** a tester of the clients. `warm '{envs/torch,data/train}'` said that the snapshot has no `{envs`. That breaks WARM5.

**Cause.** A path is split at slashes before its braces are read.

**Script.** `e2e/bugs/clients/braces-with-a-slash-are-refused.sh`.

**Fix.** If a name that doesn't exist leaves braces open, `matchChoices` reads on to their end, and matches each choice.

**Test.** `warm.TestGlobsGoThroughALinkAndBracesMayHaveSlashes`.
