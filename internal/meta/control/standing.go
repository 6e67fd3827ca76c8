package control

import (
	"slices"

	"farsnap/internal/rpc/pb"
)

// standing is what the leader knows of a store's copy.
type standing struct {
	heard     bool        // the state has taken it in
	answered  bool        // the state is taking it in
	intact    bool        // it is this site's, and the last that the store synced
	restored  bool        // it came from a backup
	kept      bool        // it is the last that the store synced, whichever site's
	outdated  bool        // it runs a release without this protocol
	estranged bool        // it follows other catalog nodes
	failing   bool        // the last call failed, or is slow
	lost      bool        // it has been failing for replaceAfter
	brief     bool        // it has only the header
	foreign   *pb.Custody // of a brief copy that was another site's
	has       int64       // the revision of the last record that this leader wrote to it whole
}

type standings map[string]standing

func (s standings) heard(name string) bool    { return s[name].heard }
func (s standings) intact(name string) bool   { return s[name].intact }
func (s standings) kept(name string) bool     { return s[name].kept }
func (s standings) restored(name string) bool { return s[name].restored }

// well takes a store that is yet to be asked for well, so that a new leader doesn't change the voters.
func (s standings) well(name string) bool { return !s[name].failing }

// whole reports that a store has an intact copy of the pins, and not only of the header.
func (s standings) whole(name string) bool { return s[name].intact && !s[name].brief }

// strangers returns the witnesses that brief copies of another site name. If this
// state was wiped along with the source, that site may be this one.
func (s standings) strangers() (sets [][]string) {
	for _, store := range s {
		if store.foreign != nil {
			sets = append(sets, store.foreign.Voters)
		}
	}
	return sets
}

// mostOf reports whether most of the listed stores pass a test, and most of each set of strangers too.
func (s standings) mostOf(listed []string, test func(string) bool) bool {
	return !slices.ContainsFunc(append(s.strangers(), listed), func(set []string) bool { return tally(set, test) <= 0 })
}
