package keep

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

// Report is some rules, and the room that all have.
type Report struct {
	Rules    []Rule `json:"rules"`
	Snapshot uint64 `json:"snapshot"`
	// RoomBytes is what the stores have for all users' rules, and TakenBytes what those take.
	RoomBytes  int64 `json:"room_bytes"`
	TakenBytes int64 `json:"taken_bytes"`
	// These are as in a warm's report.
	BadLines      int64    `json:"bad_lines"`
	FirstBadLines []string `json:"first_bad_lines,omitzero"`
}

// Rule is how one rule stands.
type Rule struct {
	Name string `json:"name"`
	// NameBytes is the name if that isn't UTF-8, which JSON can't carry in a string.
	NameBytes []byte `json:"name_bytes,omitzero"`
	UID       uint32 `json:"uid"`
	User      string `json:"user"`
	State     string `json:"state"` // counting, fetching, kept, unfit or failing
	Files     int64  `json:"files"`
	Bytes     int64  `json:"bytes"`
	// DoneBytes have been fetched, or found hydrated, since it was last kept.
	DoneBytes int64  `json:"done_bytes"`
	Problem   string `json:"problem,omitzero"`
}

func (r Rule) exactName() string { return cmp.Or(string(r.NameBytes), r.Name) }

func reportOf(listed *pb.RulesReply) Report {
	report := Report{Rules: []Rule{}, Snapshot: listed.GetSnapshot(), RoomBytes: listed.GetRoomBytes(), TakenBytes: listed.GetTakenBytes()}
	for _, r := range listed.GetRules() {
		rule := Rule{
			Name: string(r.Rule.Name), UID: r.Rule.Owner.GetUid(), User: r.Rule.Owner.GetUser(),
			State: strings.ToLower(strings.TrimPrefix(r.State.String(), "RULE_STATE_")), Files: r.Files, Bytes: r.Bytes, DoneBytes: min(r.FetchedBytes, r.Bytes),
		}
		if !utf8.Valid(r.Rule.Name) {
			rule.NameBytes = r.Rule.Name
		}
		if r.Problem != nil {
			rule.Problem = r.Problem.What + "; " + r.Problem.Remedy
		}
		report.Rules = append(report.Rules, rule)
	}
	return report
}

// Line says how far a wait has come.
func (r Report) Line() string {
	var sum Rule
	for _, rule := range r.Rules {
		if rule.State == "counting" || rule.State == "fetching" {
			sum = Rule{State: rule.State, Files: sum.Files + rule.Files, Bytes: sum.Bytes + rule.Bytes, DoneBytes: sum.DoneBytes + rule.DoneBytes}
		}
	}
	if sum.State == "" {
		return "waiting for the catalog nodes"
	}
	return fmt.Sprintf("%s: %s files, %v; %v done", sum.State, humanize.Comma(sum.Files), config.Size(sum.Bytes), config.Size(sum.DoneBytes))
}

// Print writes the rules for people.
func (r Report) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tOWNER\tFILES\tSIZE\tSTATE")
	for _, rule := range r.Rules {
		fmt.Fprintf(table, "%q\t%q\t%s\t%v\t%s\n", rule.exactName(), rule.User, humanize.Comma(rule.Files), config.Size(rule.Bytes), rule.State)
	}
	_ = table.Flush()
	fmt.Fprintf(w, "\nAll users' rules take %v of the %v that the stores have for them.\n", config.Size(r.TakenBytes), config.Size(r.RoomBytes))
	for _, rule := range r.Rules {
		if rule.Problem != "" {
			fmt.Fprintln(w, rule.Problem)
		}
	}
}

// PrintRemoved writes the result of a removal.
func (r Report) PrintRemoved(w io.Writer) {
	for _, rule := range r.Rules {
		fmt.Fprintf(w, "removed %q\n", rule.exactName())
	}
}
