# A killed copy changes directories' times

- **Found by** the second tester of the [order of changes](../order-of-changes.md).
- **How it showed.** Directories above a copied file get the time of the copy.
- **Cause.** Their times are set back only at a copy's end, and the next copy kept the times that it found.
- **Fix.** A copy that finds its own layer's marker gives them the layer's times, unless another layer has put something below them.
- **Test.** `TestACopyAfterAKilledOneSetsTheDirectoriesTimes` and `e2e/bugs/layers/killed-copy-changes-directories-times.sh`.
- **Cost.** None.
