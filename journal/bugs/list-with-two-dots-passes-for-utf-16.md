# `--from` refuses a NUL-separated list that has `.` twice, or beside other names, as UTF-16

**Found by** the tester of the clients. The list came from `find . -name '*.tar' -printf '%h\0'`.

**Promise.** `--from` takes a list by lines or NULs.

**Cause.** `hasStrayTop` in `internal/worker/warm/list.go` allows a later `.` only if all paths before it begin with `./`.

**Script.** `e2e/bugs/reads/list-with-two-dots-passes-for-utf-16.sh`.

**Fix.** A list is not taken for UTF-16 while each name is `.`, or plain text of over one byte.

**Test.** `TestUTF16WithoutAMarkIsNotTakenForTheWholeTree`.

**Cost.** Nothing.
