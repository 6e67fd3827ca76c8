# The taker's death strands the head

Found by the tester of the source. Reads of the head's changed files waited, though both readers were up.

**Cause.** The offer waited for no reader.

**Fix.** A snapshot that replaces a head is offered once one reader has it, or none is following without a problem.

**Test.** The script, and less surely `TestTheHeadAndTheLimitsOutlastTheTaker`.

**Cost.** Each snapshot of such a source comes later, by a reader's copying and up to half a second.
