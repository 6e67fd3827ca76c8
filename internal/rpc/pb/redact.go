package pb

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Anybody is the uid of a reader who isn't known. No user has it.
const Anybody = math.MaxUint32

// Redact returns a copy of a report without the names of files that a user may have
// no right to know: other users' subtrees and paths, and all that the source mentions.
// Root gets the report itself.
func Redact[M proto.Message](report M, uid uint32) M {
	if uid == 0 {
		return report
	}
	report = proto.CloneOf(report)
	// Range visits a message before those within it.
	_ = protorange.Range(report.ProtoReflect(), func(path protopath.Values) error {
		if m, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok {
			redactOne(m.Interface(), uid)
		}
		return nil
	})
	return report
}

func redactOne(message proto.Message, uid uint32) {
	switch m := message.(type) {
	case *Pin:
		if len(m.Subtree) > 0 && m.Owner.GetUid() != uid {
			m.Subtree, m.SubtreeHidden = nil, true
		}
	case *ViewUse:
		if m.Owner.GetUid() != uid {
			m.Path = nil
		}
	case *PlanReport:
		asks := slices.Contains(m.Users, uid)
		if !asks {
			m.Path = nil
		}
		if !asks || !m.OneUser { // They are sums of the sizes of files that only some askers may read.
			m.AskedBytes, m.LandedBytes, m.WireBytes = -1, -1, -1
		}
	case *InputReport:
		if m.Input != nil && m.Input.Uid != uid {
			m.ColdBytes, m.Problem, m.Input.Name = -1, nil, nil
		}
	case *ReplicaReport: // It repeats the source's problems.
		for _, p := range m.Problems {
			if p.Public != "" || slices.ContainsFunc(m.Source.GetProblems(), func(q *Problem) bool { return proto.Equal(p, q) }) {
				p.redact()
			}
		}
	case *SourceReport:
		m.Omissions = nil
		for _, p := range m.Problems {
			p.redact()
		}
		for i, note := range m.Notes {
			m.Notes[i] = withoutNames(note)
		}
	}
}

// redact takes a problem without public words to name files only in quotes, or within
// the error that follows "can't TASK: ".
func (p *Problem) redact() {
	p.What, p.Remedy = withoutNames(p.What), withoutNames(p.Remedy)
	if task, _, failed := strings.Cut(p.What, ": "); p.Public != "" {
		p.What = p.Public
	} else if failed && strings.HasPrefix(task, "can't ") {
		p.What = task + "; root can see why"
	}
}

// quotation matches what %q writes, also if it has been cut short.
var quotation = regexp.MustCompile(`"(?:[^"\\]|\\.)*"?`)

func withoutNames(text string) string { return quotation.ReplaceAllLiteralString(text, "(hidden)") }
