# A restarted agent overwrote a newer result

- **Found by** the tester of jobs that write.
- **How it showed.** A killed job's older file replaced that of its second run.
- **Cause.** The last copy won, whenever its job had ended.
- **Fix.** `DIR` has a history of who changed each path, and when that job ended. A late copy leaves newer files alone, and its layer stays unsaved.
- **Test.** `TestTheLifeOfALayer` and `e2e/bugs/layers/restarted-agent-overwrites-a-newer-result.sh`.
- **Cost.** Each copy rewrites the history. Format 2.
