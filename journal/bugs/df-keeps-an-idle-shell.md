# `df` kept an idle shell's view

Found by a tester of the clients. Monitoring that ran `df` kept a forgotten shell's pin alive, as every request counted as use.

`STATFS`, `FORGET` and requests for the root of the agent's own mount no longer do. `TestWaitingIsUseAndDiskToolsAreNot` shows it.

Script: `e2e/bugs/clients/df-keeps-an-idle-shell.sh`.
