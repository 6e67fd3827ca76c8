# Where the burst's time goes in this release

## The questions for many machines

1. What are the full storm's p99, and that of workers with their own machines, beside e58bbfc4's, three runs each in turn?
2. Faults, Rack and Checkpoint have never run on separate machines with loaders and plans. Is every answer right, and what do they cost?
3. Does Similar gain from [fewer racers, and data that yields](starts-before-data.md)? One machine says yes, and the simulator no.

Similar then failed to end. A second sitting asks whether b2be9bfb does so too on such machines, and if not, which change is the cause.
