# `--record` named yesterday's links

The tester of everyday use found it. A job listed two linked copies, and read today's.

[record-names-another-link](record-names-another-link.md) has the cause, the fix and the test.
