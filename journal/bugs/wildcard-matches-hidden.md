# A wildcard matched a hidden name above the last

Found by a tester of the source's holds. With `*/data`, a copy was adopted under `.new`, and lost at its rename. The cause, the fix and the test are those of [wildcard-matches-link](wildcard-matches-link.md).
The rename of that outer directory counts as proof that the copy is whole.

Script: `e2e/bugs/source-holds/wildcard-matches-hidden.sh`.
