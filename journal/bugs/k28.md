# K28: overloaded stores and packs that are given up

Tried by a tester of the remaining bugs, and not shown. `lab burst --variant mixed --look-ahead` ran 100 library clients on a million files, once with the three stores free, and once with them
on one core beside two busy loops. The two runs had different seeds.

| Stores | Last job ready | Bytes read | Stores served | Their CPU | Lists' bytes unread |
|---|---|---|---|---|---|
| Free | 25 s | 18 GB | 19.4 GB | 101 s | 4.5 GB |
| Overloaded | 109 s | 16 GB | 18.2 GB | 102 s | 10 GB |

Gathering packs many times should have shown in the stores' bytes or CPU. No worker failed, and no read took over 11 s. No counter shows packs that are given up, and the simulator's crowd was
larger and passed packs on, so this doesn't rule it out.
