package doctor

import (
	"slices"

	"farsnap/internal/base/config"
	"farsnap/internal/source/driver/directory"
)

// adoption checks that a directory source would start, and would adopt what the site makes. It returns the matches, the newest first.
func (r *Report) adoption(check string, d *config.Directory) []directory.Match {
	if err := d.CheckHolding(); err != nil {
		r.explained(check, Failure, err.Error())
	}
	matches, err := directory.Inspect(d.Follow)
	if err != nil {
		r.add(check, Failure, "mend its file system, or run as the source's user", "can't look at a match: %v", err)
	}
	refused := slices.DeleteFunc(slices.Clone(matches), func(m directory.Match) bool { return m.Refusal == nil })
	if len(refused) == 0 {
		return matches
	}
	verdict := Warning
	if len(refused) == len(matches) {
		verdict = Failure
	}
	r.add(check, verdict, refused[0].Remedy+"; each new match needs the same", "the source wouldn't adopt %d of the %d matches, such as %q: %v",
		len(refused), len(matches), refused[0].Path, refused[0].Refusal)
	return matches
}
