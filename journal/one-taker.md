# One taker

Testers found three ways to two takers, and five to none. [Source machines](source-machines.md) has the first design.

## The place's identity

The reigns' directory was named by a hash of the CA and `follow`, so a change of either made a second one.

| Option | Verdict |
|---|---|
| One fixed name in `catalog_copy` | Several sources may share that directory |
| Find the place whose taker has a known address | A new deployment on the same machines would take the old one's |
| **Each machine records the name, and the taker leaves an alias for new machines** | Chosen. A machine of ca881442 finds it by the hash once, so upgrade before changing either |

No file helps a machine with another `catalog_copy`. So machines also tell each other their reigns. A taker yields to a later one, `handover` is refused beside a taker that the place doesn't show,
and a new reign's number passes every one that its machine has heard of. With the taker unreachable, `--first` is still the operator's word.

## Late releases

The token barred the snapshot whose release was under way. That was the wrong thing to bar, since the command goes by name, and a bar had no end. A mark for each release replaces it:

- While the release may run, nobody holds that name.
- A rotation can still bring a held snapshot under it. Holding that name again once [was too little](bugs/dead-takers-release-is-never-mended.md), so the taker keeps renewing all holds until an hour after the mark has ended.
- A deposed taker no longer kills its command. That only hid the end of work behind `ssh`.

The driver does the same after a release of its own that failed or was cut short. Work that outlives that hour isn't covered.

## Offers

An offer waits for one reader. The wait is part of the round, since a reader that is always one snapshot behind would otherwise stop all offers. The first snapshot doesn't wait: there is no head to lose.
