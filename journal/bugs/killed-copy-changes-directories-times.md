# A killed copy changes directories' times

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it shows.** Directories above a copied file get the time of the copy.
- **Cause.** Their times are set back only at a copy's end, and the next copy keeps the times that it finds.
- **Test.** `e2e/bugs/layers/killed-copy-changes-directories-times.sh`.

Open, and no fix was tried.
