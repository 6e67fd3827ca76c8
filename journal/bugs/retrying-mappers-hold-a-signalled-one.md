# Retrying mappers hold a signalled one

**Shown by** a tester of page faults. With the link cut and a timeout of 1 s, two processes touched a cold page again after each `SIGBUS`. A third, with a signal every 100 ms, had no `SIGBUS` after 20 s. Not every such job is held, so the script tries six. With no retries, 16 such jobs that came 0.7 s apart waited up to 12 s. That breaks MOUNT7.

**Cause**, by reading. A signal restarts the fault, and its next try sleeps on the page behind another reader's whole timeout. The next signal is then pending, so the fault starts afresh again.

**Script.** `e2e/bugs/mounts/retrying-mappers-hold-a-signalled-one.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
