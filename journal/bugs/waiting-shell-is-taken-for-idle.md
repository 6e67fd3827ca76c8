# A shell that waited was taken for idle

Found by a tester of the clients. With `idle_limit` at 8 s and the link cut, a shell's read ended in `ENOTCONN`. Only requests that arrived counted as use.

`FS.Activity` now counts a waiting call too. `TestWaitingIsUseAndDiskToolsAreNot` shows it.

Script: `e2e/bugs/clients/waiting-shell-is-taken-for-idle.sh`.
