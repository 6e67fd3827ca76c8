# A second `keep --from /dev/fd/N` of another file silently replaces the first list's rule

**Found by** the tester of the clients. Both rules were named `list:/dev/fd/3`, and the first list's file was then evicted. With `/dev/stdin` both stay.

**Promise.** A list's rule is named after its file, and kept files stay until their rule goes.

**Cause.** `listName` in `cmd/farsnap/keep.go` excepts only `/dev/stdin`, and not `/dev/fd` or `/proc/self/fd`.

**Script.** `e2e/bugs/keep/second-list-by-descriptor-drops-the-first.sh`.

Open.
