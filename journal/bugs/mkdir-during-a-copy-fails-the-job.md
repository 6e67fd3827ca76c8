# A `mkdir` during a copy failed the job

- **Found by** the tester of the [order of changes](../order-of-changes.md), which caused it. It was never released.
- **How it showed.** A later write on another node had no order.
- **Cause.** The event had no time, so it was forgotten with those that the copy had dated.
- **Fix.** It has its time.
- **Test.** `TestChangesDuringACopyKeepTheirOrder` and `e2e/bugs/layers/mkdir-during-a-copy-fails-the-job.sh`.
- **Cost.** None.
