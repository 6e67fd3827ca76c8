package driver

import "time"

// Age says which instant of the file system a snapshot shows. It can be compared with that of
// another driver's snapshot. A driver fills in what it knows.
type Age struct {
	// Live says that the driver took the snapshot of the live tree itself, so that nothing
	// published before it can be newer, whatever the clock says.
	Live bool `json:"live,omitempty"`
	// Time is when the snapshot was taken or, if that isn't known, when it was last written to.
	Time time.Time `json:"time,omitzero"`

	// Transaction is the one in which the snapshot was taken, as counted by FileSystem, which is
	// an id such as a pool's. Between two snapshots of one file system, it alone decides.
	FileSystem  string `json:"file_system,omitempty"`
	Transaction uint64 `json:"transaction,omitempty"`
	// Forked says that the file system may not have been through the transaction of the snapshot that
	// was last published, as after its disk was put back from an image. Then only the time decides.
	Forked bool `json:"-"`

	// Rank sorts, as text, in the order that the site gives to the snapshots of one Series, as by
	// the dates in their names. It can show a snapshot to be older, but not newer.
	Series string `json:"series,omitempty"`
	Rank   string `json:"rank,omitempty"`
}

// Before reports whether publishing a after b would go backwards.
func (a Age) Before(b Age) bool {
	switch {
	case a.Live:
		return false
	case a.Forked:
	case a.FileSystem != "" && a.FileSystem == b.FileSystem:
		return a.Transaction < b.Transaction
	case a.Series != "" && a.Series == b.Series && a.Rank < b.Rank:
		return true
	}
	return !a.Time.IsZero() && a.Time.Before(b.Time)
}
