# A late time wrapped around

- **Found by** the tester who worked as a researcher.
- **How it showed.** 2300 became 1901.
- **Cause.** `os.Chtimes` counts nanoseconds in 64 bits.
- **Fix.** `utimensat` gets the time as it is.
- **Test.** `TestOnlyChangesAreKept` and `e2e/bugs/layers/kept-time-wraps-around.sh`.
- **Cost.** None.
