# A closed log pipe killed every daemon

**Found by** a tester of the source's holds. When the reader of stderr went away, each daemon died of SIGPIPE at its next line, which systemd counts as a clean exit.

**Cause.** Go ends a process that writes to a broken descriptor 1 or 2 unless it has asked for SIGPIPE.

**Fix.** `daemon.IgnoreHangUps`, which the three daemons and Slurm's sweep call, asks for it. Lines that nobody reads are lost.

**Test.** `TestDaemonOutlivesTheReaderOfItsLog`, and `e2e/bugs/source-holds/sigpipe-kills-daemons.sh`.
