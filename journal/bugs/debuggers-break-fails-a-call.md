# Ctrl-C in a debugger failed a waiting call

Found by a tester of the software that farsnap builds on. A program under gdb waited for a paused catalog node, and after Ctrl-C and `continue` its call failed with
`EINTR`. The agent took a pending signal with no handler for the thread's death, but a tracer sees it first and may drop it.

For a traced thread only SIGKILL counts now. `TestASignalThatADebuggerMayDropEndsNoWait` shows it. The cost is that a traced program takes no other signal until its call
is answered.

Script: `e2e/bugs/clients/debuggers-break-fails-a-call.sh`.
