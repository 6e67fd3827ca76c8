# A `directory` source forgets a retirement that no caller has heard of

What is left of [the lost retirement](lost-state-forgets-a-retirement.md), found while fixing that. Script: `e2e/bugs/remaining/lost-state-forgets-an-unheard-retirement.sh`.

A site is retired while it is away, and then `source.dir` is lost. The site returns and is served, until a destination that had heard of the retirement calls. That is against HOLD14.

**The cause.** This driver has the list of destinations only in `source.dir`, and in the copies that the destinations keep.

No fix was tried. Without another record, such a source can't be told from one that retired nobody, which must recover unasked. A file beside the site's snapshots could be that record
where the folder is writable. Meanwhile, run `holds retire` again, or revoke the site's certificates.

Open.
