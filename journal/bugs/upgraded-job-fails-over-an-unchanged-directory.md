# An upgraded job failed over an unchanged directory

- **Found by** the tester of the layers' last fixes.
- **How it showed.** With a setgid `DIR`, the second of two jobs that wrote in a directory of a foreign group failed, though nobody ran `chmod`.
- **Cause.** The trial copy that compares styles inherited another group than the real one. Plain jobs met it only since [an earlier fix](upgraded-jobs-chmod-is-lost.md), which was never released.
- **Fix.** Groups aren't compared if the original's can't be kept. The copy's group then gets no rights of its own.
- **Test.** `e2e/bugs/layers/upgraded-job-fails-over-an-unchanged-directory.sh`.
- **Cost.** None.
