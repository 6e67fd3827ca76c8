# Mounts that outlive the agent

A FUSE mount dies with the last descriptor of its device. The design study kept it in a supervisor, replayed
INIT into go-fuse's server through a socket pair, and leaked three EIOs in 235 kills.

**A keeper, not a supervisor.** The process that an operator starts and kills is the one that serves. It
starts a keeper beside itself, which only holds descriptors. The keeper sends NOTIFY_RESEND as soon as the
agent's connection closes, not when the next agent starts: a request that a dead agent had read leaves its
process unkillable until it is queued again.

**Our own read loop** around go-fuse's `ProtocolServer` needs no replay, since nothing that we answer depends
on INIT. It also lets us own the buffers. Our guess at the leaked EIOs is that a thread being killed takes a
request and then can't fault in a fresh buffer, so the kernel fails the request. We touch each buffer first.
400 kills under six readers (396,000 direct reads and as many lookups, on a shared machine) gave no error.
We didn't run it without the touch, so the guess is unconfirmed.

**Interrupts.** Answering every interrupt with EINTR would fail reads in any program that has a timer, and
raise SIGBUS in mappings. So an interrupted request looks in `/proc` for a signal that will kill its thread,
and goes on looking, since the kernel reports only the first signal. At first we looked only for SIGKILL and
the signals that dump core. A test then sent SIGUSR1 and SIGTERM: with one signal pending, the kernel doesn't
turn the next into SIGKILL. Now every uncaught fatal signal counts. A process that waits for a page in that
state needs SIGKILL, as on any file system.
