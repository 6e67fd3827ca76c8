# A store without the link hung its share of cold reads

Found by a tester of the operator's tools. Script: `e2e/bugs/operator/store-without-link-hangs-cold-reads.sh`.

One of three stores had the source's old address. Its share waited for good, and `status` had no problem until a read had waited for 30 s.

**Cause.** A store looked at its link only through waiting reads, and stayed the owner.

**Fix.** Each store pings the source when idle, and tells the others in its heartbeats. One that is cut off alone refuses cold blocks after 5 s, has others fetch what it must keep, and reports after 20 s.

**Shown by** `store.TestOthersFetchForAStoreThatCannotReachTheSource`.
