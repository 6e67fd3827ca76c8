# One file's rewrites deafened the witness

- **Found by** the tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A job failed that had replaced one file 110,000 times. It was never released.
- **Cause.** Names that had gone filled the witness, and all that it heard afterwards was dropped too.
- **Fix.** Those go first, and later events always count.
- **Test.** `TestAWitnessKeepsWhatMattersAmongNamesThatHaveGone` and `e2e/bugs/layers/one-files-rewrites-deafen-the-witness.sh`.
- **Cost.** None.
