# Commands wait through an agent's crash loop, and a second agent takes the socket

**A crash loop.** A restarting agent opens its socket first, and removes it if taking up its views fails. A later failure or a crash leaves it. With `agent.peer_listen` in use and a restart every 2 s, as
systemd makes them, `run`, `mount` and `pin` met a new agent each time, and were still waiting after 50 s. With b2be9bfb they failed within 11 s.
A call now gives up after 30 agents, which it tells apart by their sockets. That covers every way of dying. Repeats for a silent destination don't count.

**A second agent** with another `agent.dir`, the same `agent.socket` and no port in common replaced the first one's socket. Once it had ended, commands said that no agent was running.
An agent that has locked its directory now refuses to start if another answers at its socket. One that is dying can't answer, so no restart is refused.

**Tests.** `agent.TestACallOutlastsRestartsButNotACrashLoop` and `agent.TestAnAgentWithAnotherDirectoryLeavesTheSocketToTheFirst`.
