# A long line ended the list

**Found by** a tester of Slurm and warming. One line of 20 KB ended a `warm`, and the good lines around it stayed cold.

**Cause.** The scanner's limit was taken for the end of the list.

**Fix.** Such a line is read in pieces, and reported as one bad line. The same tester's lead was mended too: with over 8,192 arguments, a bad one was found only after the first
were warmed. All arguments are now checked first.

**Test.** `TestALongLineCostsOnlyItself`, `TestTheVerbs`, and `e2e/bugs/slurm/long-line-ends-the-list.sh`.
