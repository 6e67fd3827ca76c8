# While 384 MiB of a user's kept files wait for the link, their new rule for hydrated files stays `fetching`, and protects nothing

**Found by** the tester of the clients. With the link cut, such a rule was still `fetching` after 20 s, and `evict` dropped its files.

**Promise.** A rule's files are never evicted. Hydrated contents never wait behind cold ones.

**Cause.** Blocks are marked only by the call that also fetches them. `flush` in `internal/meta/keep/fetch.go` needs one of the user's 48 turns, and cold batches hold them all.

**Script.** `e2e/bugs/keep/cold-rule-leaves-a-hydrated-one-unprotected.sh`.

Open.
