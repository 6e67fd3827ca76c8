# Why is nobody through before second 15?

## The question for many machines

In [the full storm](where-the-time-goes-with-turns.md) the link idles from second 6 to 16, and then 73 workers finish the shared files within half a second. So sharp an edge means that they all wait for one thing.
Is it the front, the feeds or the cores? One machine has no tunnels and no crowd of 128, so the quarter storm is asked, with a trace of every view. Its link is capped, so the p99 moves with the second at which that fills.
