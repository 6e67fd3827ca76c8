# `--from` refuses a line in single quotes, as `ls` shows a name with a space

**Found by** the tester of the clients. `'run 1.csv'` was reported as missing, and left out.

**Promise.** A line that names nothing is tried again without its outer spaces or quotes.

**Cause.** `unquote` in `internal/worker/warm/list.go` knows only double quotes.

**Script.** `e2e/bugs/reads/list-keeps-single-quotes.sh`.

**Fix.** `unquote` knows a shell's single quotes.

**Test.** `TestListsAsPeopleSaveThem`.

**Cost.** Nothing.
