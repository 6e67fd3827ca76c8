# A busy script failed a step's copy

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** A directory that changed during the copy passed for one that may have been renamed.
- **Cause.** The witness was asked before the survey.
- **Fix.** It is asked after it.
- **Test.** `TestChangesDuringACopyKeepTheirOrder` and `e2e/bugs/layers/busy-script-fails-a-steps-copy.sh`.
- **Cost.** None.
