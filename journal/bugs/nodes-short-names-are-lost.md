# A node's files with short names are lost

- **Found by** the tester of clients and connectors.
- **How it shows.** A job's two nodes write different files, `100`, `102` and so on, and then `101`, `103` and so on. The job succeeds, and `DIR` lacks 8 of the 20. One node's directories can also keep an old time.
- **Cause.** `keyOf` in `layer/history.go` gives xxh3 the aspect as its seed. For short inputs a small seed only flips a few of their bits, so one path's mark is another's of another aspect.
  That joins paths of 3 bytes that differ in the last, of 7 that differ in the fourth, and a few of 8 and 16 that differ in two. A file then yields to a later change "below" it.
- **Test.** `e2e/bugs/layers/nodes-short-names-are-lost.sh`.

Open.
