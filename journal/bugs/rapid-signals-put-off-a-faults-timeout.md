# Rapid signals put off a fault's timeout

**Shown by** a tester of page faults. With the link cut and a timeout of 1 s, six of twelve jobs with a signal every 0.1 or 0.2 ms had no `SIGBUS` after 25 s, on a busy machine. Nor had a lone job at 0.1 ms. One at 0.5 ms got it in 2.2 s. That breaks MOUNT7.

**Cause**, by reading. A fault ends only if two tries fit between signals. Even those that [the agent refuses at once](frequent-signals-keep-a-lost-mapping-waiting.md) take a request and several reads in `/proc`.

**Script.** `e2e/bugs/mounts/rapid-signals-put-off-a-faults-timeout.sh`.

Fixed since, by [the rule for failed reads](../failed-reads.md).
