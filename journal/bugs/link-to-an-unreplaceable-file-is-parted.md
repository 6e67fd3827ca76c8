# A link to a file that can't be replaced was parted

- **Found by** the tester of clients and connectors.
- **How it showed.** The next job had two files.
- **Cause.** The copy in fills such a file in place, and ignored its other names.
- **Fix.** They are linked to it.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/link-to-an-unreplaceable-file-is-parted.sh`.
- **Cost.** None.
