package publish

import (
	"cmp"
	"errors"
	"fmt"

	"farsnap/internal/base/printable"
	"farsnap/internal/catalog"
	"farsnap/internal/model/tree"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/source/driver"
)

// maxOmittedNames bounds the search for files with omitted xattrs.
const maxOmittedNames = 100_000

// marked has paths in the newest snapshot that give jobs errors: of each kind, one more than a message names.
type marked struct{ omitted, unlisted, gaps []string }

// Review finds the paths for Problems.
func (p *Publisher) Review() error {
	omitted, err := p.findMarked((*catalog.Reader).Omitted)
	unlisted, failed := p.findMarked((*catalog.Reader).Unlisted)
	gaps, gapsErr := p.findMarked((*catalog.Reader).Gaps)
	if err = errors.Join(err, failed, gapsErr); err == nil {
		p.marked.Store(&marked{omitted, unlisted, gaps})
	}
	return err
}

func (p *Publisher) findMarked(each func(*catalog.Reader, func(tree.Entry) bool) error) ([]string, error) {
	newest := p.catalog.Newest()
	if newest.Number == 0 {
		return nil, nil
	}
	r, err := p.catalog.At(newest.Version())
	if err != nil {
		return nil, err
	}
	var links []tree.Link
	seen, names := map[tree.Ino]bool{}, 0
	err = each(r, func(e tree.Entry) bool {
		if !seen[e.Ino] {
			seen[e.Ino], links = true, append(links, e.Link)
		}
		names++
		return len(links) <= printable.NamedPaths && names < maxOmittedNames
	})
	r.Close()
	return p.catalog.Paths(newest, links), err
}

// Problems names what the newest snapshot lacks.
func (p *Publisher) Problems() (problems []*pb.Problem) {
	b := cmp.Or(p.marked.Load(), &marked{})
	if len(b.omitted) > 0 {
		const what = "some files' extended attributes can't be read or are too large to replicate, so asking for them gives an error"
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("%s: %s", what, printable.Paths(b.omitted)),
			Public: what,
			Remedy: "at the source, remove attributes that getfattr can't read, or some attributes or hard links: a file may have 4 KiB, and 3 MiB more shared among its names",
		})
	}
	if len(b.unlisted) > 0 {
		const what = "the source can't read some directories of its newest snapshot, so jobs get errors in them"
		problems = append(problems, &pb.Problem{
			What:   fmt.Sprintf("%s: %s", what, printable.Paths(b.unlisted)),
			Public: what,
			Remedy: "at the source, repair or restore them, or let the source read them; each new snapshot tries them again",
		})
	}
	if len(b.gaps) > 0 {
		problems = append(problems, &pb.Problem{What: driver.GapProblem + ": " + printable.Paths(b.gaps), Public: driver.GapProblem, Remedy: driver.GapRemedy})
	}
	return problems
}
