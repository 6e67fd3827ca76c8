# A fork made the agent's death fail a call

Found by a tester of the clients. After an ordinary user's `run`, a lookup that met the agent's death got `EIO` in 4 of 20 crashes. That `run` makes the agent fork, which
write-protects its heap. The kernel can't fault a page in for a dying process, and fails the request that it was copying.

The room for requests is now mapped apart, with `MADV_DONTFORK`. `TestAForkLeavesTheRoomForRequestsWritable` checks that flag; only the script shows the crash itself.

Script: `e2e/bugs/clients/eio-when-agent-dies-after-users-run.sh`.
