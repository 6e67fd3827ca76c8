# The checker could hide faults (T1 to T4)

**Found by** reading the checker's history.

| | What it hid | Now |
|---|---|---|
| T1 | An evacuation that never ended counted as a fault without effect, and only a subtree without large files was evacuated | That fails `recovers`, unless `status` says that the stores' share is full. `evacuation` takes the whole tree of a real source, on roomy stores. The synthetic one keeps its subtree: its whole tree was tried, and in one run of three didn't fit the share |
| T2 | Any failed read was excused while a store's disk was full | The excuse is gone |
| T3 | CI ran `retire` and `outage` only on the synthetic source | It runs them on all three. `bad-parents` and `wrong-lists` judge by the clock, so they stay out of CI, and the run stays outside the race detector |
| T4 | It lacked the faults behind many known bugs | Four are new, below. It still has no mirror, second destination, takeover or Slurm; scripts in `e2e/bugs` have those |

- `read-errors`: every read of every store's segments gives `EIO` for 3 s, while a job reads evacuated files. Its first run failed `true-status`, since `status` rightly advises `verify`
  after such errors. Healing now follows that advice, as it does after flipped bits.
- `unmount`: a `directory` source's snapshots vanish for up to 10 s, as a pin is due for evacuation.
- `slow-way`: what workers send to one catalog node arrives up to 4 s late.
- `restore-site`: the catalog nodes and the stores go back to one backup, and start with the link cut. The clients are paused in between, since nothing could remember their pins.

One run in CI then failed `enough-load`: no library client without look-ahead had taken a file's feed. The feed was sound: with bursts alone, such clients took 125 MB by it. But a
file's first eight readers take no feed, and on a busy machine all four library clients can be among them. The last one now streams only once twelve others have finished. No limit changed.

The first version waited only until they had begun. A tester found it as strict, and said that the failure was still possible; it came again on a busy machine, with look-ahead.
A build that printed each member's counters bore out the cause: in three of seven crowds, the three library clients that don't wait took no feed, and in all seven the one that waits took it.
A second tester found this wait as strict too: it changes no limit or verdict, and every other member ends it, even one whose view failed.
