# A paused agent let a `chmod` undo a result

- **Found by** the tester of the [order of changes](../order-of-changes.md).
- **How it showed.** A draft came back after a stall of half a second.
- **Cause.** An event that was up to a second late counted from its arrival.
- **Fix.** That bound is 50 ms.
- **Test.** `TestAStalledWitnessGuessesNoOrder` and `e2e/bugs/layers/paused-agent-lets-a-chmod-undo-a-result.sh`.
- **Cost.** Such a job fails. The agent looks for events every 10 ms.
